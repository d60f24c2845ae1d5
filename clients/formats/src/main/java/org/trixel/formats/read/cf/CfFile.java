package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.formats.read.reading.ShippedReading;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;

/**
 * Interprets an {@link ArrayFile} by a {@link Reading} and the CF conventions, as a dataset's schema, units (time steps
 * or a granule) and cells. The constructor does all the interpreting: it completes the reading from a sample file, or
 * holds a later file to it. Values are read later, in bands of rows, as the ingest asks for them. Not thread-safe.
 *
 * <p>In order: {@link ProductAttributes} restates other conventions as CF, {@link ProjectedPositions} adds positions to
 * projected grids, {@link VariableSelection} chooses variables that share their coordinates, {@link FileIngestUnits}
 * reads the time steps, {@link FileGeometry} tells a grid from a swath, and {@link Leftovers} asks about the rest.
 */
public final class CfFile {
    private final VariableSelection selection;
    private final CoordinateFrame frame;
    private final ChunkCache cache;
    private final FileIngestUnits fileUnits;
    /** For each of those, its index in the file. */
    private final List<Integer> stored;

    private final Experiment experiment;
    private final FileDescription description;
    private final String timeSource;
    private final Schema schema;
    private final LayerReaders layers;
    private final LevelOrder levelOrder;
    private final PositionReader positions;
    private final Optional<Reading> formerReading;

    /**
     * The caller must refuse the file if this leaves doubts in the draft.
     *
     * @param variables empty for all that can be used
     * @param dataset that which the file is to join; empty for a sample file
     * @param declared completes the schema that CF gives
     */
    public CfFile(
            ArrayFile opened,
            String granule,
            List<String> variables,
            Optional<Schema> dataset,
            ReadingDraft draft,
            ChunkCache cache,
            UnaryOperator<Schema> declared)
            throws IOException {
        this.cache = cache;
        ArrayFile file = ClippedBoxes.restate(GdalRasters.restate(opened), cache);
        ArrayAttributes global = file.globalAttributes();
        ShippedReading shipped = ShippedReading.of(file.attributesSeenFrom(ArrayDirectory.groupOfAll(file.arrays())));
        boolean isSample = dataset.isEmpty();
        // A dataset from before readings has no answers, and goes on reading its files as it did.
        boolean asks = isSample || draft.settled().has(ReadingKey.READING);
        Reading given = draft.settled();
        if (isSample) {
            draft.settled()
                    .checkVariablesAreAmong(
                            file.arrays().stream().map(FileArray::name).toList());
            shipped.fillIn(draft);
        }
        CoordinateHints hints = CoordinateHints.of(draft.settled());
        PackingChoice packing = PackingChoice.of(draft.settled());
        List<FileArray> arrays = RaggedArrays.unfold(
                ForeignCoordinates.restate(FileMethods.restate(
                        FormerNames.namedAsStored(
                                ProductAttributes.restate(file, packing, cache), isSample ? List.of() : variables),
                        file)),
                variables,
                cache);
        var directory = new ArrayDirectory(ProjectedPositions.addTo(
                TextTimes.restate(HdfEosSwaths.restate(arrays, hints), hints, shipped), hints, cache));
        var finder = new CoordinateFinder(directory, hints, packing);
        selection = variables.isEmpty()
                ? VariableSelection.ofAllUsable(directory, finder)
                : VariableSelection.of(variables, directory, finder);
        List<FileArray> chosen = selection.variables();
        if (!isSample) {
            FormerReadings.check(chosen, draft);
        }
        formerReading = Optional.of(draft.settled()).filter(its -> !isSample && FormerReadings.isBefore(4, its));
        ArrayAttributes ofGroups = file.attributesSeenFrom(chosen.getFirst().group());
        if (isSample
                && variables.isEmpty()
                && chosen.stream()
                        .anyMatch(array -> directory.named(array.name()).size() > 1)) {
            // An ingest could not tell them from their namesakes in other groups.
            draft.settle(
                    ReadingKey.VARIABLES,
                    chosen.stream().map(array -> Reading.asItem(array.path())).collect(Collectors.joining(",")));
        }

        var fixed = new FixedPositions(selection.frame(), cache);
        frame = isSample
                ? fixed.settle(global, shipped, draft)
                : fixed.heldTo(dataset.get().geometry());
        var fileDate = new FileDate(directory, file.groupAttributes().get(), cache);
        Optional<TimeCoverage> coverage = draft.settled().has(ReadingKey.TIME_IN_NAME)
                ? draft.settled().get(ReadingKey.TIME_IN_NAME).map(pattern -> TimeInName.of(granule, pattern))
                : fileDate.coverageOf(selection, hints, dataset);
        FileIngestUnits dated = coverage.isPresent()
                ? FileIngestUnits.of(coverage.get())
                : FileIngestUnits.of(frame, granule, directory, cache);
        if (global.text("source").equals("Trixel")
                && dataset.filter(schema -> schema.timing() == Schema.Timing.INSTANTS)
                        .isPresent()) {
            // A series of results may have begun with one that had no bounds.
            dated = dated.withoutBounds();
        }
        if (frame.time().isPresent() && hints.time().isEmpty()) {
            new RivalTimes(directory, frame, frame.time().get(), cache).checkNone(chosen, global);
        }
        OptionalLong granuleTime = GranuleTime.of(frame, dated, global, hints);
        FileIngestUnits inFile = granuleTime.isPresent()
                ? FileIngestUnits.ofGranule(granule)
                : CoarseTimes.settle(frame, dated, asks, draft, cache);
        experiment = inFile.areTimeSteps() ? SeriesAttributes.experimentOf(ofGroups.withAsides()) : Experiment.UNKNOWN;
        timeSource = coverage.map(TimeCoverage::source).orElse(frame.timeNames());

        FileGeometry layout = FileGeometry.of(
                frame,
                inFile,
                new SpaceBounds(
                        directory,
                        draft,
                        dataset.filter(Schema::isOfEarlierReader).isEmpty(),
                        isSample,
                        global.text("history"),
                        cache),
                cache);
        Function<Reading, LayerReaders> valuesBy = reading ->
                new LayerReaders(chosen, frame, layout.plane(), inFile.units().size(), reading, cache);
        if (isSample) {
            ZarrFills.settle(chosen, valuesBy.apply(ZarrFills.allAsData(chosen)), draft);
            RangeCheck.settle(chosen, frame, valuesBy.apply(draft.settled().with(ReadingKey.VALID_RANGE, "")), draft);
            DoubtfulMarks.settle(chosen, valuesBy.apply(draft.settled().with(ReadingKey.MARKS, "")), draft);
        } else if (asks) {
            ZarrFills.keepAnswersThatFit(chosen, draft);
        } else {
            ZarrFills.settleAsBeforeReadings(chosen, file, draft);
        }
        LayerReaders toCheck = valuesBy.apply(draft.settled());
        if (asks) {
            new WrfTotals(ofGroups, shipped, given, isSample, draft).settle(chosen, inFile, frame.calendar());
            new RunningTotalsCheck(directory, frame, inFile, shipped, cache)
                    .settle(chosen, Optional.of(toCheck).filter(_ -> isSample), draft);
        }
        var everyPosition = new PositionReader(
                frame, granuleTime, layout.plane(), RepeatedCells.NONE, draft.settled(), asks, cache);
        if (isSample && inFile.isGranule()) {
            everyPosition.checkRanges();
        }
        RepeatedCells repeated = layout.isCurvilinear()
                ? RepeatFinder.settle(everyPosition, toCheck, new ListLabels(directory, frame, cache), isSample, draft)
                : RepeatedCells.NONE;
        positions = new PositionReader(frame, granuleTime, layout.plane(), repeated, draft.settled(), asks, cache);
        layers = valuesBy.apply(draft.settled());

        var endStamps = new EndStamps(directory, frame, inFile, shipped, draft, cache);
        FileIngestUnits bounded = endStamps.settle(chosen, asks);
        var describer = new VariableDescriber(directory, file, frame, bounded, draft.settled(), dataset, cache);
        List<FileArray> ofOneStepEach =
                chosen.stream().filter(each -> !describer.isRunningTotal(each)).toList();
        List<Variable> described = describer.describe(chosen);
        levelOrder = LevelOrder.of(
                isSample ? EndStamps.withDeclaredMethods(described, draft.settled()) : described, dataset);
        var steps = KeptSteps.of(chosen, levelOrder.variables(), frame, bounded, toCheck, dataset);
        stored = steps.indices();
        fileUnits = bounded.only(stored);
        schema = declared.apply(new Schema(
                layout.geometry(positions),
                fileUnits.timing(),
                frame.calendar(),
                levelOrder.variables(),
                Accumulations.lengthOf(ofOneStepEach, frame, fileUnits),
                steps.isNoleap() ? Schema.LeapDays.NONE : Schema.LeapDays.AS_IN_CALENDAR));

        description = new FileDescriber(file, directory, frame, packing, cache).describe(chosen);

        var harmless = new HarmlessNames(shipped, draft.settled());
        var constants = new SeriesConstants(directory, ofGroups.overriddenBy(global), selection, harmless, cache);
        var sources = new FoundSources(directory, selection, fileDate);
        Set<String> held;
        if (isSample) {
            sources.settle(shipped, draft);
            held = constants.settle(schema.variables(), !fileUnits.isGranule(), draft);
        } else {
            fixed.checkUnmoved(schema.geometry(), dataset.get().geometry(), granule);
            if (FormerReadings.isBefore(3, draft.settled())) {
                FormerReadings.checkGrid(schema.geometry(), dataset.get().geometry(), positions);
            }
            sources.check(draft);
            held = constants.check(dataset.get(), draft);
        }
        if (asks) {
            dataset.ifPresent(wanted -> endStamps.checkMethods(described, wanted));
            new Leftovers(directory, frame, harmless, draft, cache).ask(chosen, schema.variables(), held);
        }
    }

    public Schema schema() {
        return schema;
    }

    public List<IngestUnit> units() {
        return fileUnits.units();
    }

    /** Those of the steps that are not among the units. */
    public long cellsLeftOut() {
        return (long) (layers.units() - stored.size()) * rows() * columns();
    }

    public Experiment experiment() {
        return experiment;
    }

    public FileDescription description() {
        return description;
    }

    public int rows() {
        return layers.plane().rows();
    }

    public int columns() {
        return layers.plane().columns();
    }

    public LayerValues read(int unit, int layer, int firstRow, int rowCount) throws IOException {
        int inFile = levelOrder.fileLayers().get(layer);
        LayerValues values = layers.readSettled(stored.get(unit), inFile, firstRow, rowCount);
        formerReading.ifPresent(reading -> layers.checkUncorrected(inFile, reading));
        return values;
    }

    /** Whether the first step shows a value that release 0.3 judged otherwise. */
    public boolean showsCorrections() throws IOException {
        return layers.showsCorrections();
    }

    public long outOfRange() {
        return layers.outOfRange();
    }

    public void recycle(LayerValues values) {
        cache.spares().recycle(values);
    }

    public int chunkRows(int layer) {
        return layers.chunkRows(layer);
    }

    public CellPositions positions(int firstRow, int rowCount) throws IOException {
        return positions.read(firstRow, rowCount);
    }

    public void forEachBand(Consumer<CellPositions> action) throws IOException {
        positions.forEachBand(action);
    }

    /** For each of the schema's variables. */
    public List<ArrayAttributes> variableAttributes() {
        return selection.variables().stream().map(FileArray::attributes).toList();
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
}
