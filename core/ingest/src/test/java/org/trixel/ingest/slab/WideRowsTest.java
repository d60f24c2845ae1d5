package org.trixel.ingest.slab;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.cells.PositionDigest;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.PointPatch;
import org.trixel.piece.cut.CutterLimits;
import org.trixel.piece.cut.PieceCutter;
import org.trixel.piece.cut.ScratchSpace;
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.Slab;
import org.trixel.testing.fixtures.ArraySource;

/** Rows that are larger than a node's memory for them give the cells that the file gives when it is cut in one go. */
class WideRowsTest {
    private static final int LAYERS = 4;
    private static final long GRID_BAND_BYTES = 320 << 10;
    private static final long ROW_BYTES = 16 << 10;
    private static final List<IngestUnit> STEPS = List.of(IngestUnit.Step.at(0), IngestUnit.Step.at(1000));

    private static final IngestReply.Accepted NODE =
            IngestReply.Accepted.newBuilder().setTakesCompactLayers(true).build();

    @TempDir
    private Path folder;

    private final List<FileChannel> files = new ArrayList<>();

    private record Stored(Tile tile, boolean isOwned, long time, int latitude, int longitude, long index, int values) {}

    private record Cut(Set<Stored> cells, List<Integer> patchSizes) {}

    @Test
    void aGridWithScratchSpaceGetsThePatchesOfALargeHeap() {
        CellSource grid = grid(70, 1000);
        Cut streamed = cutStreamed(grid, GRID_BAND_BYTES, 1 << 30);
        Cut plain = cutPlain(grid);
        assertThat(streamed.cells().equals(plain.cells())).isTrue();
        assertThat(streamed.patchSizes()).isEqualTo(plain.patchSizes());
        assertThat(files).hasSizeGreaterThanOrEqualTo(6).noneMatch(FileChannel::isOpen);
    }

    @Test
    void aBandIsNotKeptOnTheHeapIfTheDiskHasFilledUpMeanwhile() {
        SlabEncoder encoder = new SlabEncoder(grid(32, 1000), NODE);
        Queue<Slab> slabs = new ArrayDeque<>();
        encoder.forEachSlab(slabs::add);
        SlabSource streamed = new SlabSource(encoder.header(), new Limits(GRID_BAND_BYTES, 0), slabs::remove);
        assertThatThrownBy(() -> streamed.fetch(0, 0, 32, 0, 128)).hasMessageContaining("has filled up");
    }

    @Test
    void aGridWithoutScratchSpaceIsCutInPartsOfRows() {
        assertHasSameCells(grid(3, 2000));
    }

    @Test
    void soIsASwath() {
        assertHasSameCells(points(new Geometry.Swath(), List.of(new IngestUnit.Granule("g")), positions(true)));
    }

    @Test
    void soIsACurvilinearGrid() {
        PositionDigest digest = new PositionDigest();
        digest.add(positions(false));
        assertHasSameCells(points(new Geometry.CurvilinearGrid(3, 2000, digest.finish()), STEPS, positions(false)));
    }

    @Test
    void slabsOfAFewCellsGiveTheSameCells() {
        CellSource grid = grid(40, 200);
        CellSource flat = new ArraySource("memory", grid.schema(), STEPS, 40 * 200, 1, values(2, 40 * 200), null);
        Random random = new Random(1);
        Queue<Slab> slabs = new ArrayDeque<>();
        for (int unit = 0; unit < STEPS.size(); unit++) {
            for (int first = 0, cells; first < flat.rows(); first += cells) {
                cells = Math.min(flat.rows() - first, 1 + random.nextInt(300));
                List<LayerValues> layers = new ArrayList<>();
                for (int layer = 0; layer < LAYERS; layer++) {
                    layers.add(flat.read(unit, layer, first, cells));
                }
                new SlabEncoder(
                                new ArraySource(
                                        "memory", grid.schema(), STEPS.subList(0, 1), 1, cells, List.of(layers), null),
                                NODE)
                        .forEachSlab(slabs::add);
            }
        }
        Limits limits = new Limits(1 << 20, 0);
        Cut streamed = cut(new SlabSource(new SlabEncoder(grid, NODE).header(), limits, slabs::remove), limits);
        assertThat(streamed.cells().equals(cutPlain(grid).cells())).isTrue();
    }

    @Test
    void soDoesABandOfManySlabsAndStrips() {
        CellSource grid = grid(100, 1500);
        assertThat(cutStreamed(grid, 64 << 20, 0).cells().equals(cutPlain(grid).cells()))
                .isTrue();
    }

    private void assertHasSameCells(CellSource source) {
        Set<Stored> expected = cutPlain(source).cells();
        assertThat(expected).hasSizeGreaterThanOrEqualTo(6000);
        assertThat(cutStreamed(source, ROW_BYTES, 0).cells().equals(expected)).isTrue();
    }

    private Cut cutPlain(CellSource source) {
        return cut(source, new Limits(Long.MAX_VALUE, 0));
    }

    private Cut cutStreamed(CellSource source, long bandBytes, long scratchBytes) {
        SlabEncoder encoder = new SlabEncoder(source, NODE);
        Queue<Slab> slabs = new ArrayDeque<>();
        encoder.forEachSlab(slabs::add);
        Limits limits = new Limits(bandBytes, scratchBytes);
        try (SlabSource streamed = new SlabSource(encoder.header(), limits, slabs::remove)) {
            return cut(streamed, limits);
        }
    }

    private static Cut cut(CellSource source, Limits limits) {
        Dataset dataset = new Dataset("data", source.schema(), new Halo(30_000_000, 0), Map.of());
        Cut cut = new Cut(new HashSet<>(), new ArrayList<>());
        try (PieceCutter cutter = new PieceCutter(
                dataset,
                Tiling.DEFAULT,
                64 << 20,
                limits,
                batch -> batch.pieces()
                        .forEach((tile, piece) -> Piece.open(PieceBytes.of(piece))
                                .patches(dataset, _ -> true)
                                .forEach(patch -> note(tile, patch, cut))))) {
            cutter.add(source);
            cutter.finish();
        }
        cut.patchSizes().sort(null);
        return cut;
    }

    private static void note(Tile tile, Patch patch, Cut cut) {
        cut.patchSizes().add(patch.cellCount() * patch.stepCount());
        double[][] layers = new double[LAYERS][patch.cellCount()];
        for (int step = 0; step < patch.stepCount(); step++) {
            for (int layer = 0; layer < LAYERS; layer++) {
                patch.layer(layer).decode(step, layers[layer]);
            }
            for (int next = 0; next < patch.cellCount(); next++) {
                int cell = next;
                Stored stored = new Stored(
                        tile,
                        patch.isOwned(),
                        patch.time(step, cell),
                        patch.latitude(cell),
                        patch.longitude(cell),
                        patch instanceof PointPatch points ? points.indexInFile(cell) : -1,
                        Arrays.stream(layers).map(layer -> layer[cell]).toList().hashCode());
                assertThat(cut.cells().add(stored)).isTrue();
            }
        }
    }

    private static CellSource grid(int rows, int columns) {
        RectilinearGrid grid = new RectilinearGrid(axis(rows), axis(columns));
        return ArraySource.ofGrid(schema(grid), STEPS, values(STEPS.size(), rows * columns));
    }

    private static int[] axis(int length) {
        return IntStream.range(0, length)
                .map(index -> (index - length / 2) * 50_000)
                .toArray();
    }

    private static CellSource points(Geometry geometry, List<IngestUnit> units, CellPositions positions) {
        return new ArraySource("memory", schema(geometry), units, 3, 2000, values(units.size(), 6000), positions);
    }

    private static CellPositions positions(boolean hasTimes) {
        return new CellPositions(
                IntStream.range(0, 6000).map(cell -> cell / 2000 * 100_000).toArray(),
                IntStream.range(0, 6000).map(cell -> cell % 2000 * 50_000).toArray(),
                IntStream.range(0, hasTimes ? 6000 : 0).asLongStream().toArray());
    }

    private static Schema schema(Geometry geometry) {
        List<Variable> variables = IntStream.range(0, LAYERS)
                .mapToObj(layer -> new Variable("v" + layer, "K", List.of()))
                .toList();
        return new Schema(geometry, Schema.Timing.INSTANTS, Calendar.STANDARD, variables);
    }

    /** A dense, a sparse, a packed and a float64 layer. */
    private static List<List<LayerValues>> values(int units, int cells) {
        Random random = new Random(1);
        List<List<LayerValues>> values = new ArrayList<>();
        for (int unit = 0; unit < units; unit++) {
            float[][] floats = new float[3][cells];
            for (int cell = 0; cell < cells; cell++) {
                floats[0][cell] = random.nextFloat();
                floats[1][cell] = random.nextInt(9) == 0 ? random.nextFloat() : 0;
                floats[2][cell] = random.nextInt(99) == 0 ? Float.NaN : random.nextInt(-999, 999);
            }
            values.add(List.of(
                    new LayerValues.Floats(floats[0], Packing.NONE),
                    new LayerValues.Floats(floats[1], Packing.NONE),
                    new LayerValues.Floats(floats[2], new Packing(0.5, 7)),
                    new LayerValues.Doubles(random.doubles(cells).toArray(), Packing.NONE)));
        }
        return values;
    }

    private final class Limits implements CutterLimits, ScratchSpace {
        private final long bandBytes;
        private final long maxFileBytes;

        Limits(long bandBytes, long maxFileBytes) {
            this.bandBytes = bandBytes;
            this.maxFileBytes = maxFileBytes;
        }

        @Override
        public long bandBytes() {
            return bandBytes;
        }

        @Override
        public long maxFileBytes() {
            return maxFileBytes;
        }

        @Override
        public ScratchSpace scratch() {
            return this;
        }

        @Override
        public FileChannel newFile() throws IOException {
            files.add(FileChannel.open(folder.resolve("spool-" + files.size()), CREATE_NEW, READ, WRITE));
            return files.getLast();
        }

        @Override
        public <T> T compute(Supplier<T> work) {
            return work.get();
        }
    }
}
