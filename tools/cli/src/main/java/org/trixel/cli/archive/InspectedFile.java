package org.trixel.cli.archive;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.primitives.ImmutableLongArray;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.FileFingerprint;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.dataset.Schema;

/**
 * A file whose header has been read and fits its dataset. It keeps only that header, so that thousands fit in memory, and
 * the file is opened again only for its cells.
 *
 * @param fingerprint from before the header was read
 * @param units those to ingest, of all that are {@code inFile}
 */
record InspectedFile(
        Path path,
        Optional<String> fingerprint,
        Schema schema,
        List<IngestUnit> inFile,
        List<IngestUnit> units,
        Experiment experiment,
        int rows,
        int columns) {
    private static final long VALUES_AN_OPENING = 50_000;

    /** A grid's axes take far more room than the rest of a header, and are alike in all its files. */
    private static final Interner<Schema> SCHEMAS = Interners.newWeakInterner();

    static InspectedFile of(Path path, Optional<String> fingerprint, CellSource source) {
        return new InspectedFile(
                path,
                fingerprint,
                SCHEMAS.intern(source.schema()),
                source.units(),
                source.units(),
                source.experiment(),
                source.rows(),
                source.columns());
    }

    /** In values to send, with as many for opening the file as take about as long. */
    long work() {
        return VALUES_AN_OPENING + (long) rows * columns * units.size() * schema.layerCount();
    }

    InspectedFile only(Predicate<IngestUnit> isKept) {
        return new InspectedFile(
                path,
                fingerprint,
                schema,
                inFile,
                inFile.stream().filter(isKept).toList(),
                experiment,
                rows,
                columns);
    }

    ImmutableLongArray keys() {
        return ImmutableLongArray.copyOf(units.stream().mapToLong(IngestUnit::key));
    }

    ImmutableLongArray keysLeftToOthers() {
        Set<IngestUnit> kept = Set.copyOf(units);
        return ImmutableLongArray.copyOf(
                inFile.stream().filter(unit -> !kept.contains(unit)).mapToLong(IngestUnit::key));
    }

    /** Empty for a granule. */
    LongSummaryStatistics steps() {
        return units.stream()
                .filter(IngestUnit.Step.class::isInstance)
                .mapToLong(IngestUnit::key)
                .summaryStatistics();
    }

    /** A source that answers from the header, and opens the file when a cell is asked for. */
    CellSource lazily(Supplier<CellSource> opener) {
        return new LazySource(opener);
    }

    private final class LazySource implements CellSource {
        private final Supplier<CellSource> opener;
        private @Nullable CellSource open;
        private int[] indices = {};

        LazySource(Supplier<CellSource> opener) {
            this.opener = opener;
        }

        private CellSource opened() {
            if (open == null) {
                CellSource source = opener.get();
                if (!of(path, fingerprint, source).equals(only(_ -> true))) {
                    source.close();
                    throw CellSource.changed(name());
                }
                Set<IngestUnit> kept = Set.copyOf(units);
                indices = IntStream.range(0, inFile.size())
                        .filter(unit -> kept.contains(inFile.get(unit)))
                        .toArray();
                open = source;
            }
            return open;
        }

        @Override
        public String name() {
            return path.toString();
        }

        @Override
        public Schema schema() {
            return schema;
        }

        @Override
        public List<IngestUnit> units() {
            return units;
        }

        @Override
        public OptionalInt firstLongitude() {
            return opened().firstLongitude();
        }

        @Override
        public Experiment experiment() {
            return experiment;
        }

        @Override
        public Optional<FileDescription> description() {
            return opened().description();
        }

        @Override
        public int rows() {
            return rows;
        }

        @Override
        public int columns() {
            return columns;
        }

        @Override
        public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
            return opened().read(indices[unit], layer, firstRow, rowCount);
        }

        @Override
        public void recycle(LayerValues values) {
            opened().recycle(values);
        }

        @Override
        public int chunkRows(int layer) {
            return opened().chunkRows(layer);
        }

        @Override
        public CellPositions positions(int firstRow, int rowCount) {
            return opened().positions(firstRow, rowCount);
        }

        @Override
        public Supplier<String> presentEdition() {
            return () -> FileFingerprint.of(path);
        }

        @Override
        public void close() {
            if (open != null) {
                open.close();
            }
        }
    }
}
