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
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.Attributes;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.Dimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.model.cells.Positions;
import org.trixel.model.cells.Unit;
import org.trixel.model.cells.Values;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;

/** The cells of a file's arrays, as the CF conventions place them. Not thread-safe. */
public final class CfFile {
    private final Directory directory;
    private final Selection selection;
    private final Frame frame;
    private final ChunkCache cache;
    private final Places places;
    private final Steps steps;
    private final Experiment experiment;
    private final String timeSource;
    private final Schema schema;
    private final List<Layer> layers = new ArrayList<>();
    private final PositionReader positions;

    private record Layer(PlaneReader reader, List<Dimension> further, int index) {}

    /** @param variables empty for all that can be used */
    public CfFile(ArrayFile file, String granule, Hints hints, List<String> variables, ChunkCache cache)
            throws IOException {
        this.cache = cache;
        directory = new Directory(ProjectedPositions.addTo(ProductAttributes.restate(file), hints, cache));
        var finder = new FrameFinder(directory, hints);
        selection = variables.isEmpty()
                ? Selection.ofAllUsable(directory, finder)
                : Selection.of(variables, directory, finder);
        frame = selection.frame();
        Optional<Coverage> coverage = frame.clock().isPresent() || hints.timeless()
                ? Optional.empty()
                : new FileDate(directory, file.groupAttributes().get()).coverageOf(selection);
        Steps dated = coverage.isPresent() ? Steps.of(coverage.get()) : Steps.of(frame, granule, directory, cache);
        Attributes global = file.globalAttributes();
        OptionalLong granuleTime = GranuleTime.of(frame, dated, global, hints);
        steps = granuleTime.isPresent() ? Steps.ofGranule(granule) : dated;
        experiment = steps.areTimeSteps() ? SeriesAttributes.experimentOf(global) : Experiment.UNKNOWN;
        timeSource = coverage.map(Coverage::source).orElse(frame.timeNames());
        places = Places.of(frame, steps, cache);
        positions = new PositionReader(frame, granuleTime, places.plane(), cache);

        Calendar calendar = frame.clock().map(Clock::calendar).orElse(Calendar.STANDARD);
        var scalars = new ScalarCoordinates(global, directory, frame, steps, cache);
        Function<FileArray, TimeSampling> samplingOf = steps.areTimeSteps()
                ? new SamplingFinder(global, frame, steps, calendar)::of
                : _ -> TimeSampling.UNKNOWN;
        var described = new ArrayList<Variable>();
        for (FileArray variable : selection.variables()) {
            described.add(describe(variable, scalars, samplingOf.apply(variable)));
        }
        schema = new Schema(
                places.geometry(),
                steps.timing(),
                calendar,
                List.copyOf(described),
                Accumulations.lengthOf(selection, steps, calendar));
        addLayers();
    }

    public Schema schema() {
        return schema;
    }

    public List<Unit> units() {
        return steps.units();
    }

    public Experiment experiment() {
        return experiment;
    }

    public int rows() {
        return places.plane().rows();
    }

    public int columns() {
        return places.plane().columns();
    }

    public Values read(int unit, int layer, int firstRow, int rowCount) throws IOException {
        Layer chosen = layers.get(layer);
        var fixed = new HashMap<Dimension, Integer>();
        Plane.locate(unit, frame.stepDimensions(), fixed);
        Plane.locate(chosen.index(), chosen.further(), fixed);
        return chosen.reader().read(fixed, firstRow, rowCount);
    }

    public void recycle(Values values) {
        cache.spares().take(values);
    }

    public int chunkRows(int layer) {
        return layers.get(layer).reader().chunkRows();
    }

    public Positions positions(int firstRow, int rowCount) throws IOException {
        return positions.read(firstRow, rowCount);
    }

    public void forEachBand(Consumer<Positions> action) throws IOException {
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

    private Variable describe(FileArray variable, ScalarCoordinates scalars, TimeSampling sampling) throws IOException {
        var dimensions = new ArrayList<Variable.Dimension>();
        for (Dimension further : frame.furtherDimensionsOf(variable)) {
            Optional<FileArray> axis = directory.axisOf(variable, further).filter(FileArray::holdsNumbers);
            IntToDoubleFunction valueAt = axis.isPresent()
                    ? PlaneReader.readAll(axis.get(), Plane.oneColumn(List.of(further)), cache)::value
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
                variable.name(),
                variable.attributes().text("units"),
                List.copyOf(dimensions),
                scalars.of(variable),
                sampling);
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
            var reader = new PlaneReader(variable, places.plane(), cache);
            if (!frame.stepDimensions().isEmpty()) {
                reader.keepAtMost(frame.stepDimensions().getLast(), stepsThatFit);
            }
            List<Dimension> further = frame.furtherDimensionsOf(variable);
            IntStream.range(0, schema.variables().get(index).layerCount())
                    .forEach(layer -> layers.add(new Layer(reader, further, layer)));
        }
    }
}
