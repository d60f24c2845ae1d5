package org.trixel.piece.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trixel.piece.codec.bitmap.BitPlanes;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.BitmapLoops;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.bitmap.VectorBitmapLoops;
import org.trixel.piece.codec.value.FrameEncoder;
import org.trixel.piece.codec.value.FrameReader;
import org.trixel.piece.codec.value.ValueLoops;
import org.trixel.piece.codec.value.VectorValueLoops;
import org.trixel.piece.cut.RandomValues;
import org.trixel.piece.simd.VectorModule;

/** The vector loops against their scalar fallbacks, which the tests of layers hold to the values. */
class VectorLoopsTest {
    private static final int TRIALS = 1_500;

    @BeforeEach
    void needVectors() {
        assumeTrue(VectorModule.isUsable(), "The Vector API is not at hand");
    }

    @Test
    void bitmapsAreTheSame() {
        for (int seed = 0; seed < TRIALS; seed++) {
            assertThat(read(new VectorBitmapLoops(), seed))
                    .as("seed %d", seed)
                    .isDeepEqualTo(read(new BitmapLoops(), seed));
        }
    }

    @Test
    void valuesAreTheSame() {
        for (int seed = 0; seed < TRIALS; seed++) {
            assertThat(Arrays.deepEquals(read(new VectorValueLoops(), seed), read(new ValueLoops(), seed)))
                    .as("seed %d", seed)
                    .isTrue();
        }
    }

    private static long[][] read(BitmapLoops loops, int seed) {
        Random random = new Random(seed);
        byte[] bytes = new byte[2 * BlockBuffer.SPARE_BYTES];
        random.nextBytes(bytes);
        int mixed = random.nextInt() & (random.nextBoolean() ? -1 : random.nextInt());
        long[] decoded = bitmap(random);
        int length =
                loops.decodeEdges(bytes, random.nextInt(50), random.nextInt() & ~mixed, mixed, bitmap(random), decoded);
        int count = random.nextInt(1, BitPlanes.MAX_PLANES + 1);
        long[][] planes = new long[BitPlanes.MAX_PLANES][];
        Arrays.setAll(planes, plane -> plane < count ? bitmap(random) : new long[BitStreams.WORDS]);
        long[] kept = bitmap(random);
        loops.test(
                planes,
                count,
                random.nextInt(1 << (1 << count)),
                bitmap(random),
                -random.nextInt(2),
                bitmap(random),
                kept,
                0);
        return new long[][] {decoded, kept, {length, loops.count(kept)}};
    }

    private static Object[] read(ValueLoops loops, int seed) {
        Random random = new Random(seed);
        CellMask cells = random.nextBoolean() ? CellMask.first(CellMask.MAX_CELLS) : CellMask.of(bitmap(random));
        int[] indexes = IntStream.range(0, cells.count()).toArray();
        byte[] encoded =
                new FrameEncoder(CellMask.MAX_CELLS).encode(RandomValues.of(random, indexes.length), indexes, cells);
        FrameReader frame = new FrameReader(FrameEncoder.toBlock(List.of(encoded)), 1, cells).at(0);
        long[] kept = random.nextInt(4) == 0 ? cells.words().clone() : bitmap(random);
        long[] chosen = new long[BitStreams.WORDS];
        Arrays.setAll(chosen, word -> kept[word] & frame.nonZero()[word]);
        int[] places = new int[CellMask.MAX_CELLS];
        double[] numbers = new double[CellMask.MAX_CELLS];
        int at = Math.min(random.nextInt(20), CellMask.MAX_CELLS - BitStreams.count(chosen));
        int end = loops.pick(frame, chosen, places, numbers, at);
        if (frame.floatQuantum() > 0) {
            double limit = numbers[random.nextInt(at, Math.max(at + 1, end))];
            loops.retain(frame, random.nextBoolean() ? limit : Math.nextUp(limit), random.nextBoolean(), kept);
        }
        return new Object[] {Arrays.copyOf(places, end), Arrays.copyOf(numbers, end), kept};
    }

    private static long[] bitmap(Random random) {
        int emptyWords = random.nextInt(3) * 15;
        return random.longs(BitStreams.WORDS)
                .map(word -> random.nextInt(BitStreams.WORDS) < emptyWords ? Math.max(0, word) >>> 62 : word)
                .toArray();
    }
}
