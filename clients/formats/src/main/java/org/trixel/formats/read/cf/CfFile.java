package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;

/**
 * Interprets an {@link ArrayFile} by the CF conventions, as a dataset's schema, units (time steps or a granule) and
 * cells. The constructor does all the interpreting, and refuses a file whose meaning is in doubt; values are read
 * later, in bands of rows, as the ingest asks for them. Not thread-safe.
 *
 * <p>In order: {@link ProductAttributes} restates other conventions as CF, {@link ProjectedPositions} adds positions to
 * projected grids, {@link VariableSelection} chooses variables that share their coordinates, {@link FileIngestUnits}
 * reads the time steps, {@link RivalTimes} looks for other times that may be meant, and {@link FileGeometry} tells a grid from a swath.
 */
public final class CfFile {
    private final ArrayDirectory directory;
    private final VariableSelection selection;
    private final CoordinateFrame frame;
    private final ChunkCache cache;
    private final FileGeometry fileGeometry;
    private final FileIngestUnits fileUnits;
    private final Experiment experiment;
    private final String timeSource;
    private final Schema schema;
    private final List<Layer> layers = new ArrayList<>();
    private final PositionReader positions;

    private record Layer(PlaneReader reader, List<ArrayDimension> further, int index) {}

    /** @param variables empty for all that can be used */
    public CfFile(
            ArrayFile file,
            String granule,
            CoordinateHints hints,
            PackingChoice packing,
            List<String> variables,
            ChunkCache cache)
            throws IOException {
        this.cache = cache;
        directory = new ArrayDirectory(
                ProjectedPositions.addTo(ProductAttributes.restate(file, packing, cache), hints, cache));
        var finder = new CoordinateFinder(directory, hints, packing);
        selection = variables.isEmpty()
                ? VariableSelection.ofAllUsable(directory, finder)
                : VariableSelection.of(variables, directory, finder);
        frame = selection.frame();
        var fileDate = new FileDate(granule, directory, file.groupAttributes().get(), cache);
        Optional<TimeCoverage> coverage = hints.datedByAttributes()
                ? Optional.of(fileDate.statedCoverageOf(selection))
                : frame.time().isPresent() || hints.timeless() ? Optional.empty() : fileDate.coverageOf(selection);
        FileIngestUnits dated = coverage.isPresent()
                ? FileIngestUnits.of(coverage.get())
                : FileIngestUnits.of(frame, granule, directory, cache);
        ArrayAttributes global = file.globalAttributes();
        if (frame.time().isPresent() && hints.time().isEmpty()) {
            new RivalTimes(directory, frame, frame.time().get(), cache).checkNone(selection.variables(), global);
        }
        OptionalLong granuleTime = GranuleTime.of(frame, dated, global, hints);
        fileUnits = granuleTime.isPresent() ? FileIngestUnits.ofGranule(granule) : dated;
        experiment = fileUnits.areTimeSteps() ? SeriesAttributes.experimentOf(global) : Experiment.UNKNOWN;
        timeSource = coverage.map(TimeCoverage::source).orElse(frame.timeNames());
        fileGeometry = FileGeometry.of(frame, fileUnits, cache);
        positions = new PositionReader(frame, granuleTime, fileGeometry.plane(), cache);

        Calendar calendar = frame.time().map(TimeCoordinates::calendar).orElse(Calendar.STANDARD);
        var scalars = new ScalarCoordinates(global, directory, frame, fileUnits, cache);
        var otherLevels = new OtherLevels(directory, global, frame, fileUnits.isGranule(), cache);
        Function<FileArray, TimeSampling> samplingOf = fileUnits.areTimeSteps()
                ? new SamplingFinder(global, frame, fileUnits, calendar)::of
                : _ -> TimeSampling.UNKNOWN;
        var unexplained = new UnexplainedScalars(directory, frame, cache);
        var described = new ArrayList<Variable>();
        for (FileArray variable : selection.variables()) {
            var identifying = new ArrayList<>(scalars.of(variable));
            if (!hints.ignoresLevels()) {
                identifying.addAll(otherLevels.of(variable, identifying));
                identifying.add(UnexplainedScalars.groupOf(variable));
            }
            boolean comparesNumbers = !hints.ignoresLevels() && !fileUnits.isGranule();
            if (comparesNumbers) {
                identifying.addAll(UnexplainedScalars.on(variable));
            }
            // The first variable keeps those of the whole file.
            if (described.isEmpty() && comparesNumbers) {
                identifying.addAll(unexplained.beside(selection.variables()));
            }
            if (described.isEmpty() && fileUnits.timing() == Schema.Timing.TIMELESS && !hints.timeless()) {
                identifying.addAll(
                        unexplained.dates(granule, file.groupAttributes().get(), selection.variables()));
            }
            described.add(describe(variable, identifying, samplingOf.apply(variable)));
        }
        schema = new Schema(
                fileGeometry.geometry(),
                fileUnits.timing(),
                calendar,
                List.copyOf(described),
                Accumulations.lengthOf(selection, fileUnits, calendar));
        addLayers();
    }

    public Schema schema() {
        return schema;
    }

    public List<IngestUnit> units() {
        return fileUnits.units();
    }

    public Experiment experiment() {
        return experiment;
    }

    public int rows() {
        return fileGeometry.plane().rows();
    }

    public int columns() {
        return fileGeometry.plane().columns();
    }

    public LayerValues read(int unit, int layer, int firstRow, int rowCount) throws IOException {
        Layer chosen = layers.get(layer);
        var fixed = new HashMap<ArrayDimension, Integer>();
        ArrayPlane.locate(unit, frame.stepDimensions(), fixed);
        ArrayPlane.locate(chosen.index(), chosen.further(), fixed);
        return chosen.reader().read(fixed, firstRow, rowCount);
    }

    public void recycle(LayerValues values) {
        cache.spares().recycle(values);
    }

    public int chunkRows(int layer) {
        return layers.get(layer).reader().chunkRows();
    }

    public CellPositions positions(int firstRow, int rowCount) throws IOException {
        return positions.read(firstRow, rowCount);
    }

    public void forEachBand(Consumer<CellPositions> action) throws IOException {
        positions.forEachBand(action);
    }

    /** Which of the file's variables were used for what. */
    public Sources sources() {
        return new Sources(
                frame.latitude().path(),
                frame.longitude().path(),
                timeSource,
                selection.variables().stream().map(CfFile::storedType).toList(),
                selection.leftOut());
    }

    /**
     * @param types how each of the schema's variables is stored
     * @param leftOut the reason for each variable that was not used
     */
    public record Sources(
            String latitude, String longitude, String time, List<String> types, Map<String, String> leftOut) {}

    private static String storedType(FileArray variable) {
        var decoder = new ValueDecoder(variable);
        return (decoder.isPacked() ? "packed " : "") + decoder.type();
    }

    private Variable describe(FileArray variable, List<Variable.ScalarCoordinate> scalars, TimeSampling sampling)
            throws IOException {
        var dimensions = new ArrayList<Variable.Dimension>();
        for (ArrayDimension further : frame.furtherDimensionsOf(variable)) {
            Optional<FileArray> axis = directory.axisOf(variable, further).filter(FileArray::holdsNumbers);
            IntToDoubleFunction valueAt = axis.isPresent()
                    ? PlaneReader.readAll(axis.get(), ArrayPlane.oneColumn(List.of(further)), cache)::value
                    : index -> index;
            dimensions.add(new Variable.Dimension(
                    further.name(),
                    IntStream.range(0, further.length())
                            .mapToDouble(valueAt)
                            .boxed()
                            .toList(),
                    DimensionMeanings.of(variable, further, directory)));
        }
        return new Variable(
                variable.name(), variable.attributes().text("units"), List.copyOf(dimensions), scalars, sampling);
    }

    private void addLayers() {
        double stepBytes = 0;
        for (int index = 0; index < schema.variables().size(); index++) {
            int numberBytes = selection.variables().get(index).numbers().type().bytes();
            stepBytes +=
                    (double) rows() * columns() * schema.variables().get(index).layerCount() * numberBytes;
        }
        // Leaves room for the cache's own overhead.
        long stepsThatFit = (long) (0.8 * cache.capacityBytes() / stepBytes);
        for (int index = 0; index < schema.variables().size(); index++) {
            FileArray variable = selection.variables().get(index);
            var reader = new PlaneReader(variable, fileGeometry.plane(), cache);
            if (!frame.stepDimensions().isEmpty()) {
                reader.keepAtMost(frame.stepDimensions().getLast(), stepsThatFit);
            }
            List<ArrayDimension> further = frame.furtherDimensionsOf(variable);
            IntStream.range(0, schema.variables().get(index).layerCount())
                    .forEach(layer -> layers.add(new Layer(reader, further, layer)));
        }
    }
}
