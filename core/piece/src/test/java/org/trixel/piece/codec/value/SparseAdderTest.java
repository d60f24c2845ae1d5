package org.trixel.piece.codec.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.trixel.piece.codec.bitmap.BitStreams.WORDS;
import static org.trixel.piece.codec.value.OctetAdderTest.bitmap;
import static org.trixel.piece.codec.value.OctetAdderTest.encode;
import static org.trixel.piece.codec.value.OctetAdderTest.numbers;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.simd.VectorModule;

/** Compares the sums, bounds and counted cells of both kinds of loops with those of the values that were encoded. */
class SparseAdderTest {
    private static final int TRIALS = 200;

    @Test
    void theScalarLoopsAddExactlyTheChosenValues() {
        check(new SparseLoops());
    }

    @Test
    void soDoTheVectorLoops() {
        assumeTrue(VectorModule.isUsable(), "The Vector API is not at hand");
        check(new VectorSparseLoops());
    }

    private static void check(SparseLoops loops) {
        int stepsTaken =
                IntStream.range(0, TRIALS).map(seed -> check(loops, seed)).sum();
        assertThat(stepsTaken).isGreaterThan(2 * TRIALS);
    }

    private static int check(SparseLoops loops, int seed) {
        Random random = new Random(seed * 0x9E3779B9L);
        CellMask cells = CellMask.of(bitmap(random, 2 * random.nextInt(2)));
        int[] places = IntStream.range(0, CellMask.MAX_CELLS)
                .filter(place -> (cells.words()[place >> 6] >>> place & 1) != 0)
                .toArray();
        int steps = random.nextInt(8) == 0 ? 32 : random.nextInt(3, 7);
        double[][] numbers = numbers(random, steps, places.length);
        numbers[random.nextInt(steps)] = numbers(random, 1, places.length)[0];
        Arrays.fill(numbers[random.nextInt(steps)], random.nextBoolean() ? 0 : Double.NaN);
        StoredFrames frames = new StoredFrames(
                encode(numbers, Packing.NONE, cells, random.nextInt(8) > 0),
                IntStream.range(0, steps).toArray());

        // A threshold may be a value, or lie between that and the next float.
        double cut = numbers[0][0] + 1e-12 * random.nextInt(-1, 2);
        double least = random.nextInt(4) == 0 && !Double.isNaN(cut) ? cut : Double.NEGATIVE_INFINITY;
        double limit = random.nextInt(4) == 0 && cut > least ? cut : Double.POSITIVE_INFINITY;
        int band = random.nextInt(1, 12);
        int[] starts =
                IntStream.range(0, WORDS).map(word -> word / band * Long.SIZE).toArray();
        long[] kept = new long[steps * WORDS];
        for (int step = 0; step < steps; step++) {
            System.arraycopy(bitmap(random, random.nextInt(3)), 0, kept, step * WORDS, random.nextInt(3) * WORDS / 2);
        }
        Arrays.setAll(kept, word -> kept[word] & cells.words()[word % WORDS]);

        double[] highs = new double[CellMask.MAX_CELLS];
        double[] lows = highs.clone();
        long[] counted = new long[(steps + 1) * WORDS];
        SparseAdder adder = new SparseAdder(least, limit, highs, lows, counted, () -> loops);
        int from = random.nextInt(3);
        int declined = adder.select(frames, from, steps, kept, starts, WORDS);
        double[] bounds = new double[2];
        double quantum = adder.hasValues() ? adder.quantum(bounds) : Double.NaN;
        if (adder.hasValues()) {
            boolean fits = Math.max(-bounds[0], bounds[1]) * band * steps < quantum * 0x1p52;
            adder.add(bounds, fits && random.nextBoolean() ? 0 : 0x1.8p33);
        }

        BigDecimal[] left = new BigDecimal[highs.length];
        Arrays.setAll(left, i -> new BigDecimal(highs[i]).add(new BigDecimal(lows[i])));
        long[] taken = new long[counted.length];
        for (int step = from; step < steps; step++) {
            for (int cell = 0; (declined >>> step & 1) == 0 && cell < places.length; cell++) {
                int place = places[cell];
                double value = numbers[step][cell];
                if ((kept[step * WORDS + (place >> 6)] >>> place & 1) != 0 && value >= least && value < limit) {
                    taken[(1 + step - from) * WORDS + (place >> 6)] |= 1L << place;
                    int column = starts[place >> 6] + place % Long.SIZE;
                    left[column] = left[column].subtract(new BigDecimal(value));
                    if (value != 0 && !(value % quantum == 0 && value >= bounds[0] && value <= bounds[1])) {
                        throw new AssertionError("seed %d: %s is not as promised".formatted(seed, value));
                    }
                }
            }
        }
        assertThat(counted).as("seed %d", seed).isEqualTo(taken);
        assertThat(left).as("seed %d", seed).allMatch(rest -> rest.signum() == 0);
        return steps - from - Integer.bitCount(declined);
    }
}
