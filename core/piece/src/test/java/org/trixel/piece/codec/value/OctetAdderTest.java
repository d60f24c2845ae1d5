package org.trixel.piece.codec.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.simd.VectorModule;

/** Compares the sums and counted cells of both kinds of loops with those of the values that were encoded. */
class OctetAdderTest {
    private static final int WORDS = BitStreams.WORDS;
    private static final int STEPS = 3;

    @Test
    void theScalarLoopsAddExactlyTheChosenValues() {
        IntStream.range(0, 300).forEach(seed -> check(new OctetLoops(), seed));
    }

    @Test
    void soDoTheVectorLoops() {
        assumeTrue(VectorModule.isUsable(), "The Vector API is not at hand");
        IntStream.range(0, 600).forEach(seed -> check(new VectorOctetLoops(), seed));
    }

    private static void check(OctetLoops loops, int seed) {
        Random random = new Random(seed);
        CellMask cells = CellMask.of(random.nextInt(3) == 0 ? bitmap(random, 0) : bitmap(random, 2));
        int[] places = IntStream.range(0, CellMask.MAX_CELLS)
                .filter(place -> (cells.words()[place >> 6] >>> place & 1) != 0)
                .toArray();
        Packing packing =
                random.nextInt(3) > 0 ? Packing.NONE : new Packing(random.nextDouble(-2, 2), 3 + random.nextDouble());
        double[][] numbers = numbers(random, STEPS, places.length);
        FrameReader frames = encode(numbers, packing, cells, random.nextInt(8) > 0);
        double cut = packing.unpack(numbers[0][0]);
        double least = random.nextInt(4) == 0 && !Double.isNaN(cut) ? cut : Double.NEGATIVE_INFINITY;
        double limit = random.nextInt(4) == 0 ? random.nextInt(400) : Double.POSITIVE_INFINITY;
        int band = random.nextInt(1, 12);
        int[] starts =
                IntStream.range(0, WORDS).map(word -> word / band * Long.SIZE).toArray();
        double[] highs = new double[CellMask.MAX_CELLS + Byte.SIZE];
        double[] lows = highs.clone();
        long[] counted = new long[2 * WORDS];
        OctetAdder adder = new OctetAdder(least, limit, highs, lows, counted, () -> loops);
        // Coarse enough for the high parts to add up exactly, and fine enough for the low ones.
        double splitter = packing.equals(Packing.NONE) && random.nextBoolean() ? 0 : 0x1.8p33;
        BigDecimal[] expected = new BigDecimal[highs.length];
        Arrays.fill(expected, BigDecimal.ZERO);
        double[] bounds = new double[2];
        for (int step = 0; step < STEPS; step++) {
            long[] kept = bitmap(random, random.nextInt(4));
            Arrays.setAll(kept, word -> kept[word] & cells.words()[word]);
            double quantum = frames.at(step).quantum(bounds);
            if (adder.select(frames, kept, 0, WORDS)) {
                adder.add(frames, bounds, starts, splitter, random.nextInt(4) > 0);
            }
            long[] taken = new long[2 * WORDS];
            for (int cell = 0; cell < places.length; cell++) {
                int place = places[cell];
                double value = packing.unpack(numbers[step][cell]);
                if ((kept[place >> 6] >>> place & 1) != 0 && value >= least && value < limit) {
                    taken[WORDS + (place >> 6)] |= 1L << place;
                    int column = starts[place >> 6] + place % Long.SIZE;
                    expected[column] = expected[column].add(new BigDecimal(value));
                    if (value != 0 && Math.rint(value / quantum) != value / quantum) {
                        throw new AssertionError("seed %d: %s does not divide %s".formatted(seed, quantum, value));
                    }
                }
            }
            assertThat(counted).as("seed %d, step %d", seed, step).isEqualTo(taken);
        }
        adder.fold(starts);
        assertThat(IntStream.range(0, highs.length)
                        .filter(i -> new BigDecimal(highs[i])
                                        .add(new BigDecimal(lows[i]))
                                        .compareTo(expected[i])
                                != 0))
                .as("seed %d", seed)
                .isEmpty();
    }

    /** Full; scattered; or a run in each row, which may be empty. */
    static long[] bitmap(Random random, int kind) {
        long[] words = new long[WORDS];
        Arrays.setAll(words, word -> switch (kind) {
            case 0 -> -1;
            case 1 -> random.longs(2).reduce(-1, (first, second) -> first & second);
            default -> word > 0 && random.nextInt(6) == 0 ? 0 : -1L >>> random.nextInt(40) << random.nextInt(20);
        });
        return words;
    }

    static double[][] numbers(Random random, int steps, int count) {
        double sign = random.nextBoolean() ? 1 : -1;
        int spread = 1 << random.nextInt(17);
        DoubleSupplier number = switch (random.nextInt(7)) {
            case 0 -> () -> (float) (sign * random.nextDouble(270, 300));
            case 1 -> () -> (float) (sign * random.nextDouble(240, 270));
            case 2 -> () -> (float) ((random.nextBoolean() ? 1 : -1) * random.nextDouble(0.01, 90));
            case 3 -> () -> (float) Math.scalb(1 + random.nextDouble(), random.nextInt(-9, 9));
            case 4 -> () -> (float) (random.nextInt(-spread, spread) * 0.01);
            case 5 -> () -> random.nextInt(4);
            default -> () -> sign * 4 * random.nextInt(1, spread + 1);
        };
        double zeros = new double[] {0, 0, 0.2, 0.9}[random.nextInt(4)];
        boolean gapsMove = random.nextBoolean();
        double[][] numbers = new double[steps][count];
        for (int step = 0; step < steps; step++) {
            Random gaps = new Random(gapsMove ? step : 0);
            for (int cell = 0; cell < count; cell++) {
                double draw = gaps.nextDouble();
                numbers[step][cell] = draw < zeros / 4 ? Double.NaN : draw < zeros ? 0 : number.getAsDouble();
            }
        }
        return numbers;
    }

    static FrameReader encode(double[][] numbers, Packing packing, CellMask cells, boolean hasRoom) {
        FrameEncoder encoder = new FrameEncoder(CellMask.MAX_CELLS);
        int[] indexes = IntStream.range(0, cells.count()).toArray();
        List<byte[]> frames = new ArrayList<>();
        for (double[] step : numbers) {
            frames.add(encoder.encode(new LayerValues.Doubles(step, packing), indexes, cells));
        }
        byte[] block = FrameEncoder.toBlock(frames);
        BlockBuffer buffer = hasRoom ? new BlockBuffer() : new BlockBuffer(block);
        if (hasRoom) {
            System.arraycopy(block, 0, buffer.take(block.length), 0, block.length);
        }
        return new FrameReader(buffer, numbers.length, cells);
    }
}
