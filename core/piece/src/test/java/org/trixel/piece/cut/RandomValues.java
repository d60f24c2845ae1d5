package org.trixel.piece.cut;

import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;

/** Fields of every kind that the encodings treat differently. */
public final class RandomValues {
    private static final double[] AWKWARD = {
        0.0,
        -0.0,
        Double.NaN,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY,
        Double.MIN_VALUE,
        -Double.MAX_VALUE,
        Double.MAX_VALUE,
        Float.MIN_VALUE,
        -Float.MAX_VALUE,
        0x1p24 + 1,
        0x1p53,
        -0x1p53,
        0x1p63,
        -0x1p63,
        1,
        -1,
        0.1
    };

    private RandomValues() {}

    public static LayerValues of(Random random, int count) {
        return of(random, count, kind(random));
    }

    /** The steps of a field. As a rule they are of one kind and packing, and some have few values. */
    public static List<LayerValues> steps(Random random, int steps, int count) {
        long seed = random.nextLong();
        DoubleSupplier usual = kind(random);
        int others = random.nextInt(3) * random.nextInt(3);
        return IntStream.range(0, steps)
                .mapToObj(_ -> random.nextInt(8) < others
                        ? of(random, count)
                        : of(new Random(seed), count, random.nextInt(8) < others ? () -> 2 : usual))
                .toList();
    }

    private static LayerValues of(Random random, int count, DoubleSupplier next) {
        double zeros = new double[] {0, 0, 0.5, 0.87, 1}[random.nextInt(5)];
        double missing = new double[] {0, 0, 0.01, 0.5, 1}[random.nextInt(5)];
        int runLength = random.nextBoolean() ? 1 : 150;
        double[] stored = new double[count];
        double draw = 0;
        for (int cell = 0; cell < count; cell++) {
            draw = cell % runLength == 0 ? random.nextDouble() : draw;
            stored[cell] = draw < missing ? Double.NaN : 1 - draw <= zeros ? 0 : next.getAsDouble();
        }
        Packing packing = packing(random);
        if (random.nextBoolean()) {
            return new LayerValues.Doubles(stored, packing);
        }
        float[] narrow = new float[count];
        IntStream.range(0, count).forEach(cell -> narrow[cell] = (float) stored[cell]);
        return new LayerValues.Floats(narrow, packing);
    }

    private static DoubleSupplier kind(Random random) {
        int bits = random.nextInt(64);
        double divisor = Scenario.pick(random, 10, 16, 100, 1000, 10_000);
        double awkward = AWKWARD[random.nextInt(AWKWARD.length)];
        return switch (random.nextInt(12)) {
            case 0 -> () -> random.nextInt(4);
            case 9, 10 -> classes(random);
            case 1 -> () -> (double) (random.nextLong() >> bits);
            case 2 -> () -> 280 + random.nextGaussian();
            case 3 -> () -> Math.exp(5 * random.nextGaussian());
            case 4 -> () -> Double.longBitsToDouble(random.nextLong() >>> bits);
            case 5 -> () -> Float.intBitsToFloat(random.nextInt());
            case 6 -> () -> random.nextInt(-50, 300) / divisor;
            case 7 -> () -> awkward;
            case 8 -> () -> random.nextInt(-4, 4);
            default -> () -> AWKWARD[random.nextInt(AWKWARD.length)];
        };
    }

    /** In runs, as a mask has them. */
    private static DoubleSupplier classes(Random random) {
        int kinds = 2 + random.nextInt(17);
        int[] now = {0};
        return () -> now[0] = random.nextInt(12) == 0 ? random.nextInt(kinds) : now[0];
    }

    private static Packing packing(Random random) {
        return switch (random.nextInt(8)) {
            case 0 -> new Packing(0.01, 273.15);
            case 1 -> new Packing(-0.5, 1);
            case 2 -> new Packing(1e300, 0);
            default -> Packing.NONE;
        };
    }
}
