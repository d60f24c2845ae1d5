package org.trixel.piece;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.mesh.Box;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.value.ByteAlignedCodes;
import org.trixel.piece.codec.value.FrameEncoder;
import org.trixel.piece.cut.Scenario;

/** What a scan fetches of a piece, counted in the pages that a disk would read. */
class ReadPlanTest {
    private static final int PAGE_BYTES = 4096;

    private static final class CountedBytes implements PieceBytes {
        private final byte[] bytes;
        private final BitSet pages = new BitSet();
        private int prefetches;

        CountedBytes(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        public int length() {
            return bytes.length;
        }

        @Override
        public void read(int offset, int length, byte[] into) {
            pages.set(offset / PAGE_BYTES, Math.ceilDiv(offset + length, PAGE_BYTES));
            System.arraycopy(bytes, offset, into, 0, length);
        }

        @Override
        public PieceBytes prefetch(int offset, int length) {
            prefetches++;
            pages.set(offset / PAGE_BYTES, Math.ceilDiv(offset + length, PAGE_BYTES));
            return this;
        }

        long bytesFetched() {
            return (long) PAGE_BYTES * pages.cardinality();
        }
    }

    private final Random random = new Random(1);
    private final ReadPlan plan = new ReadPlan(1 << 20);

    @Test
    void oneLayerOfManyIsOneRangeOfLittleMoreThanItsSize() {
        CountedBytes piece = new CountedBytes(piece(37, 4, 8, 2, 2048));
        scan(piece, dataset(37), 20, _ -> true);

        long layerBytes = piece.length() / 37;
        assertThat(piece.bytesFetched()).isBetween(layerBytes, layerBytes * 11 / 10);
        assertThat(plan.bytesRead()).isBetween(layerBytes * 99 / 100, piece.bytesFetched());
        assertThat(piece.prefetches).as("an index and a range").isEqualTo(2);
    }

    @Test
    void theStepsOfOnePlaceLieTogether() {
        CountedBytes piece = new CountedBytes(piece(1, 6, 8, 12, 2048));
        scan(
                piece,
                dataset(1),
                0,
                patch -> ((GridPatch) patch).firstRow() == 64 && ((GridPatch) patch).firstColumn() == 64);

        assertThat(piece.bytesFetched()).isLessThan(piece.length() / 48 + 7 * PAGE_BYTES);
        assertThat(piece.prefetches)
                .as("two pages have an index and a range each")
                .isEqualTo(4);
    }

    @Test
    void aBlockThatItsBoundsRuleOutIsNotFetched() {
        CountedBytes piece = new CountedBytes(piece(2, 4, 8, 2, 2048));
        scan(piece, dataset(2), 1, patch -> patch.bounds(1).greatest() > 10_000);

        assertThat(piece.bytesFetched()).isLessThanOrEqualTo(3 * PAGE_BYTES);
    }

    @Test
    void aLayerThatWasNotAnnouncedIsStillFetchedInRanges() {
        CountedBytes piece = new CountedBytes(piece(3, 4, 8, 2, 2048));
        List<Patch> patches = Piece.open(piece).readBy(plan).patches(dataset(3), _ -> true);
        plan.fetch(patches, new int[0], _ -> true);
        patches.forEach(patch -> patch.layer(2));

        assertThat(piece.prefetches).isEqualTo(1);
        assertThat(piece.bytesFetched()).isLessThan(piece.length() * 36L / 100);
    }

    @Test
    void onlyThePagesInReachOfALongDirectoryAreRead() {
        CountedBytes piece = new CountedBytes(piece(1, 200, 100, 1, 1));
        Box places = new Box(-45_000_000, -43_000_000, -9_000_000, -5_000_000);
        Piece within = Piece.openWithin(piece, dataset(1), places);
        long fetched = piece.bytesFetched();
        Piece whole = Piece.open(piece);

        assertThat(fetched).isLessThan(piece.bytesFetched() / 10);
        assertThat(within.isWhole()).isFalse();
        assertThat(within.patches(dataset(1), _ -> true).stream().map(Patch::extent))
                .isNotEmpty()
                .containsExactlyElementsOf(whole.patches(dataset(1), _ -> true).stream()
                        .map(Patch::extent)
                        .filter(places::overlaps)
                        .toList());
    }

    private void scan(PieceBytes bytes, Dataset dataset, int layer, Predicate<Patch> isRead) {
        List<Patch> patches = Piece.open(bytes).readBy(plan).patches(dataset, _ -> true);
        plan.fetch(patches, new int[] {layer}, isRead);
        plan.await();
        patches.stream().filter(isRead).forEach(patch -> patch.layer(layer).verify(0));
    }

    private static Dataset dataset(int layers) {
        Schema schema = Scenario.schema(Scenario.globe(6400, 12_800), Schema.Timing.INSTANTS, layers);
        return new Dataset("data", schema, Halo.NONE, Map.of());
    }

    /** Rectangles of noise below 10,000, added step by step as an ingest would. */
    private byte[] piece(int layers, int rows, int columns, int steps, int cells) {
        PieceWriter writer = new PieceWriter();
        FrameEncoder encoder = new FrameEncoder(Patch.MAX_CELLS);
        for (int step = 0; step < steps; step++) {
            PatchSteps units = new PatchSteps(List.of(new PatchSteps.Entry(step, IngestUnit.Step.at(step))));
            for (int place = 0; place < rows * columns; place++) {
                long[] masks = new long[GridPatch.ROWS];
                Arrays.fill(masks, 0, Math.ceilDiv(cells, Long.SIZE), -1L >>> -cells);
                GridShape shape =
                        new GridShape(place / columns * GridPatch.ROWS, place % columns * GridPatch.COLUMNS, masks);
                List<BlockParts> blocks = new ArrayList<>();
                for (int layer = 0; layer < layers; layer++) {
                    float[] values = new float[cells];
                    IntStream.range(0, cells).forEach(cell -> values[cell] = 1 + random.nextInt(8000));
                    blocks.add(ByteAlignedCodes.toBlock(List.of(encoder.encode(values, shape.cells())), shape.cells()));
                }
                writer.add(new EncodedPatch(true, shape, units, blocks));
            }
        }
        assertThat(writer.size()).isGreaterThanOrEqualTo(writer.toBytes().length);
        return writer.toBytes();
    }
}
