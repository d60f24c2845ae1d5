package org.trixel.compute.eval;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.trixel.piece.GridPatch.MAX_CELLS;
import static org.trixel.piece.GridPatch.ROWS;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.piece.simd.VectorModule;

class RowLoopsTest {
    @Test
    void digitsCountEachCell() {
        Random random = new Random(1);
        for (int count = 4; count <= 32; count += 4) {
            long[] bitmaps = bitmaps(random, count);
            long[] digits = new long[RowBitmaps.DIGITS * ROWS];
            new RowLoops().addUp(bitmaps, count, digits);
            for (int cell = 0; cell < MAX_CELLS; cell++) {
                int place = cell;
                assertThat(IntStream.range(0, RowBitmaps.DIGITS)
                                .map(digit -> bit(digits, digit, place) << digit)
                                .sum())
                        .isEqualTo(IntStream.range(0, count)
                                .map(bitmap -> bit(bitmaps, bitmap, place))
                                .sum());
            }
        }
    }

    @Test
    void theVectorLoopsDoAsThePlainOnes() {
        assumeTrue(VectorModule.isUsable(), "The Vector API is not at hand");
        for (int seed = 0; seed < 200; seed++) {
            assertThat(useAll(new VectorRowLoops(), seed)).isDeepEqualTo(useAll(new RowLoops(), seed));
        }
    }

    private static long[][] useAll(RowLoops loops, int seed) {
        Random random = new Random(seed);
        long[][] out = new long[7][];
        Arrays.setAll(out, _ -> bitmaps(random, RowBitmaps.DIGITS));
        long[] missing = bitmaps(random, 1);
        long[] nonZero =
                Arrays.stream(missing).map(word -> ~word & random.nextLong()).toArray();
        long[] single = new long[ROWS];
        single[random.nextInt(ROWS)] = random.nextLong(2) << random.nextInt();
        out[0][0] = loops.isEmpty(single) ? 1 : 0;
        out[0][1] = loops.intersect(out[0], nonZero, out[1]);
        out[0][2] = loops.select(seed % 2 == 0 ? single : nonZero, out[0], 2 * ROWS, out[2]) ? 1 : 0;
        loops.addAll(nonZero, out[3], 0);
        loops.subtract(out[0], missing, nonZero, out[4], ROWS);
        loops.keep(missing, nonZero, -random.nextInt(2), -random.nextInt(2), -random.nextInt(2), out[5]);
        loops.addUp(bitmaps(random, 32), 4 * random.nextInt(1, 9), out[6]);
        return out;
    }

    /** Some cells are in all of them. */
    private static long[] bitmaps(Random random, int count) {
        return random.longs((long) count * ROWS).map(word -> word | 0x0F0).toArray();
    }

    private static int bit(long[] bitmaps, int bitmap, int place) {
        return (int) (bitmaps[bitmap * ROWS + place / Long.SIZE] >>> place & 1);
    }
}
