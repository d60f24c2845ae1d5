package org.trixel.formats.read;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import com.google.common.math.IntMath;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.cf.CfFile;
import org.trixel.formats.read.cf.LongitudeLabels;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;

/**
 * The {@link CellSource} that {@link FileReaders} returns. It joins a file's raw arrays with their interpretation as
 * cells ({@link CfFile}), and runs every read through the {@link ReadErrorTranslator}. Not thread-safe.
 */
record FileSource(
        ReadErrorTranslator errors,
        FileEdition edition,
        ArrayFile arrays,
        CfFile cells,
        Optional<FileDescription> description,
        BiConsumer<Integer, Long> outOfRange)
        implements CellSource {

    private static final int DOUBTS_SHOWN = 8;

    /** For the chunks of all open files together, and half of it for one. It fills only where chunks are read in parts. */
    private static final long CACHE_BYTES = Runtime.getRuntime().maxMemory() / 5 * 2;

    private static final Set<ArrayFile> OPEN = Collections.synchronizedSet(Sets.newIdentityHashSet());

    /**
     * Refuses a file that leaves doubts, which the draft then holds.
     *
     * @param dataset that which the file is to join; empty for a sample file
     */
    static FileSource open(
            Path path, ReadingDraft draft, List<String> variables, Optional<Schema> dataset, LongSupplier cacheBytes) {
        var errors = new ReadErrorTranslator(path);
        return errors.run(() -> {
            FileEdition edition = FileEdition.of(path);
            List<String> paths = pathsOf(variables, draft.settled());
            ArrayFile arrays = FormatDetector.open(path, draft.settled(), paths);
            try {
                CfFile cells;
                FileDescription description;
                try {
                    var cache = new ChunkCache(cacheBytes);
                    Optional<ExportReading> export = ExportReading.of(arrays);
                    cells = export.isPresent()
                            ? export.get().interpret(GranuleName.of(path), paths, dataset, draft, cache)
                            : new CfFile(
                                    arrays,
                                    GranuleName.of(path),
                                    paths,
                                    dataset,
                                    draft,
                                    cache,
                                    UnaryOperator.identity());
                    description = export.isPresent()
                            ? FileDescription.ofExport(
                                    export.get().note().dataset(),
                                    export.get().note().generation(),
                                    arrays.globalAttributes().text("snapshot_id"),
                                    export.get().note().window())
                            : cells.description();
                } catch (UnreadableFile e) {
                    draft.ask(e.getMessage());
                    throw e;
                }
                checkNoDoubts(draft.doubts());
                edition.checkStillThere();
                OPEN.add(arrays);
                return new FileSource(errors, edition, arrays, cells, Optional.of(description), (_, _) -> {});
            } catch (Throwable e) {
                arrays.close();
                throw e;
            }
        });
    }

    FileSource reportingTo(BiConsumer<Integer, Long> listener) {
        Map<Integer, Long> byUnit = new HashMap<>();
        return new FileSource(
                errors,
                edition,
                arrays,
                cells,
                description,
                (unit, more) -> listener.accept(unit, byUnit.merge(unit, more, Long::sum)));
    }

    static long shareOfCache() {
        return CACHE_BYTES / IntMath.ceilingPowerOfTwo(Math.max(2, OPEN.size()));
    }

    private static void checkNoDoubts(List<String> doubts) {
        if (!doubts.isEmpty()) {
            throw new UnreadableFile(
                    "%s%s",
                    doubts.stream().limit(DOUBTS_SHOWN).collect(Collectors.joining(". Also, ")),
                    doubts.size() > DOUBTS_SHOWN
                            ? ". `trixel inspect FILE --write-reading DRAFT` lists all %d doubts"
                                    .formatted(doubts.size())
                            : "");
        }
    }

    /** A schema keeps only the last part of each variable's path, and the reading keeps the rest. */
    private static List<String> pathsOf(List<String> variables, Reading reading) {
        List<String> paths = reading.items(ReadingKey.VARIABLES);
        return variables.isEmpty()
                ? paths
                : variables.stream()
                        .map(name -> paths.stream()
                                .filter(path -> path.endsWith("/" + name))
                                .findFirst()
                                .orElse(name))
                        .toList();
    }

    @Override
    public String name() {
        return errors.file().toString();
    }

    @Override
    public Schema schema() {
        return cells.schema();
    }

    @Override
    public List<IngestUnit> units() {
        return cells.units();
    }

    @Override
    public OptionalInt firstLongitude() {
        return errors.run(() -> {
            for (FileArray array : arrays.arrays()) {
                if (array.path().equals(cells.sources().longitude())) {
                    return LongitudeLabels.convention(array);
                }
            }
            return OptionalInt.empty();
        });
    }

    @Override
    public long cellsLeftOut() {
        return cells.cellsLeftOut();
    }

    @Override
    public Experiment experiment() {
        return cells.experiment();
    }

    @Override
    public Supplier<String> presentEdition() {
        Path file = errors.file();
        return () -> FileFingerprint.of(file);
    }

    @Override
    public int rows() {
        return cells.rows();
    }

    @Override
    public int columns() {
        return cells.columns();
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        Objects.checkIndex(unit, units().size());
        Objects.checkFromIndexSize(firstRow, rowCount, rows());
        long outside = cells.outOfRange();
        LayerValues values = readUnchanged(() -> cells.read(unit, layer, firstRow, rowCount));
        if (cells.outOfRange() > outside) {
            outOfRange.accept(unit, cells.outOfRange() - outside);
        }
        return values;
    }

    @Override
    public void recycle(LayerValues values) {
        cells.recycle(values);
    }

    @Override
    public int chunkRows(int layer) {
        return cells.chunkRows(layer);
    }

    @Override
    public CellPositions positions(int firstRow, int rowCount) {
        checkState(!(schema().geometry() instanceof RectilinearGrid), "A rectilinear grid's positions are its axes");
        Objects.checkFromIndexSize(firstRow, rowCount, rows());
        return readUnchanged(() -> cells.positions(firstRow, rowCount));
    }

    @Override
    public void close() {
        OPEN.remove(arrays);
        errors.run(() -> {
            arrays.close();
            return this;
        });
    }

    private <T> T readUnchanged(ReadErrorTranslator.Attempt<T> reading) {
        return errors.run(() -> {
            T read = reading.run();
            edition.checkNotRewritten();
            return read;
        });
    }
}
