package org.trixel.node.query.warm;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.trixel.compute.ChunkMerge;
import org.trixel.compute.ChunkScan;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.job.group.Chunk;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.node.query.warm.SampleSource.Field;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.cut.PieceCutter;
import org.trixel.protocol.ResultCompression;
import org.trixel.protocol.ResultWire;

/**
 * Everyday kinds of job on some megabytes of made-up pieces in memory, run as holders and mergers run real ones. Nothing
 * is stored or sent. For one thread.
 */
final class SampleJobs {
    private static final Halo HALO = new Halo(30_000_000, Calendar.HOUR_MILLIS);
    private static final int CUTTER_BYTES = 24 << 20;
    private static final int GROUPS_A_BLOCK = 16_384;

    private static final List<SampleSource> SOURCES = List.of(
            SampleSource.grid("sparse", Field.SPARSE, 200_000, 100_000),
            SampleSource.grid("classes", Field.CLASSES, 500_000, 0),
            SampleSource.grid("hundredths", Field.SPARSE_HUNDREDTHS, 400_000, 200_000),
            SampleSource.grid("dense", Field.DENSE, 500_000, 0),
            SampleSource.grid("packed", Field.PACKED, 500_000, 0),
            SampleSource.granule("fine", 400),
            SampleSource.granule("coarse", 160));

    private static final String BY_CELL = "classes: {match: cell, within: 30m}";
    private static final String SOME_PLACES = "region: {south: 73, north: 85, west: -23, east: 59}\n";
    private static final List<String> TEXTS = List.of(
            text("sparse", BY_CELL, "classes.v == 0", "degrees: 2, time: day"),
            text("sparse", BY_CELL, "classes.v <= 1 and sparse.v < 50", "degrees: 2"),
            text("sparse", BY_CELL, "classes.v <= 0 and sparse.v < 50", "time: hour") + SOME_PLACES,
            text("hundredths", BY_CELL, "classes.v == 0", "degrees: 1, time: day"),
            text("dense", BY_CELL, "classes.v <= 1 and dense.v < 300", "degrees: 2, time: day") + SOME_PLACES,
            text("packed", BY_CELL, "classes.v == 0", "degrees: 2"),
            text("fine", BY_CELL, "classes.v <= 1 and fine.v < 300", "degrees: 1"));

    private final Map<String, Dataset> datasets = new HashMap<>();
    private final Map<String, ListMultimap<Tile, byte[]>> pieces = new HashMap<>();
    private final Executor steps;
    private int piecesOpened;
    private int rounds;

    /** @param steps runs each step of the work, and waits for it */
    SampleJobs(Executor steps) {
        this.steps = steps;
        SOURCES.forEach(source -> steps.execute(() -> cut(source)));
    }

    private static String text(String driver, String join, String where, String group) {
        return """
                from: %1$s
                join: {%2$s}
                time: [1970-01-01, 1970-01-06]
                where: %3$s
                group: {%4$s}
                compute: {mean: mean(%1$s.v), count: count(%1$s.v)}
                """.formatted(driver, join, where, group);
    }

    private void cut(SampleSource source) {
        Dataset dataset = new Dataset(source.name(), source.schema(), HALO, Map.of());
        ListMultimap<Tile, byte[]> byTile =
                MultimapBuilder.treeKeys().arrayListValues().build();
        try (PieceCutter cutter = new PieceCutter(
                dataset, Tiling.DEFAULT, CUTTER_BYTES, batch -> batch.pieces().forEach(byTile::put))) {
            cutter.add(source);
            cutter.finish();
        }
        datasets.put(source.name(), dataset);
        pieces.put(source.name(), byTile);
    }

    /** Runs each job once, and returns how many cells each scanned. */
    List<Long> runAll() {
        // A search's matches are kept for its distance, so only a new distance has it run again.
        String nearest = "coarse: {match: nearest, km: 25.%s, within: 5m}".formatted(rounds++ / 3);
        return Stream.concat(TEXTS.stream(), Stream.of(text("fine", nearest, "coarse.v > 260", "degrees: 1")))
                .map(text -> Job.bind(JobSpec.parse(text), "", name -> Optional.ofNullable(datasets.get(name))))
                .map(job -> job.chunks(Tiling.DEFAULT).stream()
                        .mapToLong(chunk -> run(job, chunk))
                        .sum())
                .toList();
    }

    private long run(Job job, Chunk chunk) {
        ChunkMerge merge = new ChunkMerge(job, chunk);
        List<Tile> tiles =
                piecesOf(job.driver()).keySet().stream().filter(chunk::mayTouch).toList();
        for (List<Tile> ofAHolder : Lists.partition(tiles, 3)) {
            steps.execute(() -> {
                ChunkScan scan = new ChunkScan(job, chunk, merge.quantileQuery(), /* mayShareValues= */ true);
                for (Tile tile : ofAHolder) {
                    scan.add(inputOf(job, tile));
                    merge.add(scan.drain());
                }
            });
        }
        steps.execute(() -> merge.finish(GROUPS_A_BLOCK)
                .forEach(block -> ResultWire.encode(block.get(), ResultCompression.PLANES, ResultWire::decode)));
        return merge.cellsScanned();
    }

    private TileInput inputOf(Job job, Tile tile) {
        Map<String, List<Patch>> partners = new HashMap<>();
        job.joins().forEach(join -> partners.put(join.alias(), new ArrayList<>(patches(join.dataset(), tile))));
        return new TileInput(
                tile,
                patches(job.driver(), tile).stream().filter(Patch::isOwned).toList(),
                partners,
                new HashMap<>());
    }

    private List<Patch> patches(Dataset dataset, Tile tile) {
        return piecesOf(dataset).get(tile).stream()
                .flatMap(bytes -> Piece.open(inAnyKind(bytes)).patches(dataset, _ -> true).stream())
                .toList();
    }

    /**
     * The JIT would compile for the one or two kinds of bytes that it has seen, and discard all that code when the disk's
     * kind comes. With three it assumes nothing.
     */
    private PieceBytes inAnyKind(byte[] piece) {
        return switch (piecesOpened++ % 3) {
            case 0 -> PieceBytes.of(piece);
            case 1 -> new ArrayBytes(piece);
            default -> new ArrayBytes(piece) {};
        };
    }

    private static class ArrayBytes implements PieceBytes {
        private final byte[] bytes;

        ArrayBytes(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        public int length() {
            return bytes.length;
        }

        @Override
        public void read(int offset, int length, byte[] into) {
            System.arraycopy(bytes, offset, into, 0, length);
        }
    }

    private ListMultimap<Tile, byte[]> piecesOf(Dataset dataset) {
        return requireNonNull(pieces.get(dataset.name()));
    }
}
