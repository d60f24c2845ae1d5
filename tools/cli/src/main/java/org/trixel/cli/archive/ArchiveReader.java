package org.trixel.cli.archive;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.client.IngestReport;
import org.trixel.formats.read.FileReaders;
import org.trixel.formats.read.reading.Reading;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.cut.SchemaCheck;

/** Opens the files of one ingest, and counts what their readers left out or made missing. Thread-safe. */
public final class ArchiveReader {
    private static final int BAND_CELLS = 1 << 20;

    private final List<Path> files;
    private final Reading given;
    private final Set<String> warnings = ConcurrentHashMap.newKeySet();
    private @Nullable DatasetId checked;

    /** By file and unit, since an ingest may read a file in parts, and a part again. */
    private final Map<Path, Map<Integer, Long>> outOfRange = new ConcurrentHashMap<>();

    private final Map<Path, Long> cellsLeftOut = new ConcurrentHashMap<>();

    /** @param given the entries that override the dataset's reading */
    public ArchiveReader(List<Path> files, Reading given) {
        this.files = files;
        this.given = given;
    }

    public CellSource open(Path file, Dataset dataset) {
        checkSeries(dataset);
        CellSource source = FileReaders.open(
                file,
                dataset,
                given,
                (unit, count) -> outOfRange
                        .computeIfAbsent(file, _ -> new ConcurrentHashMap<>())
                        .put(unit, count));
        new SchemaCheck(dataset, source).warning().ifPresent(warnings::add);
        cellsLeftOut.put(file, source.cellsLeftOut());
        return source;
    }

    /** What the dataset's reading passed over in the files that were opened. */
    public List<String> warnings() {
        return List.copyOf(warnings);
    }

    /** Refuses the files for what they show together. */
    synchronized void checkSeries(Dataset dataset) {
        if (!dataset.id().equals(checked)) {
            FileReaders.checkSeries(files, dataset, given);
            checked = dataset.id();
        }
    }

    /** Adds what only the readers of the stored files know to the nodes' report. */
    public ArchiveReport report(IngestReport ingest, Collection<Path> stored, Collection<Path> strays) {
        long leftOut = stored.stream()
                .mapToLong(file -> cellsLeftOut.getOrDefault(file, 0L))
                .sum();
        return ArchiveReport.of(
                new IngestReport(
                        ingest.version(),
                        ingest.cells(),
                        ingest.dropped() + leftOut,
                        ingest.replaced(),
                        ingest.storedBytes()),
                stored.stream().mapToLong(this::outOfRange).sum(),
                stored,
                strays);
    }

    private long outOfRange(Path file) {
        return outOfRange.getOrDefault(file, Map.of()).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    String options() {
        return given.toMap().toString();
    }

    /** Refuses a file as a node would for its header. */
    InspectedFile inspect(Path file, Optional<String> fingerprint, Dataset dataset) {
        try (CellSource source = open(file, dataset)) {
            new SchemaCheck(dataset, source).run();
            return InspectedFile.of(file, fingerprint, source);
        }
    }

    /** Reads every cell, and so refuses a file that is damaged anywhere. Returns the span of a granule's times. */
    Optional<TimeRange> verify(InspectedFile file, Dataset dataset) {
        LongSummaryStatistics times = new LongSummaryStatistics();
        try (CellSource source = file.lazily(() -> open(file.path(), dataset))) {
            int band = Math.max(1, BAND_CELLS / file.columns());
            for (int unit = 0; unit < file.units().size(); unit++) {
                for (int row = 0; row < file.rows(); row += band) {
                    TrixelException.throwIfInterrupted();
                    int rows = Math.min(band, file.rows() - row);
                    for (int layer = 0; layer < file.schema().layerCount(); layer++) {
                        source.recycle(source.read(unit, layer, row, rows));
                    }
                    if (file.schema().geometry() instanceof Geometry.Swath) {
                        CellPositions cells = source.positions(row, rows);
                        IntStream.range(0, cells.times().length)
                                .filter(cell -> cells.latitudes()[cell] != CellPositions.DROPPED)
                                .forEach(cell -> times.accept(cells.times()[cell]));
                    }
                }
            }
        }
        return times.getCount() == 0
                ? Optional.empty()
                : Optional.of(new TimeRange(times.getMin(), times.getMax() + 1));
    }
}
