package org.trixel.piece.cut;

import java.util.ArrayList;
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

    /** Waves with some noise: as they are, packed, in hundredths, or on another grid at each step as GRIB has them. */
    public static List<LayerValues> smooth(Random random, int steps, int[] places, int columns) {
        int kind = random.nextInt(5);
        double mean = random.nextBoolean() ? 280 : 0;
        double noise = Math.pow(10, -random.nextInt(5));
        double unevenness = random.nextInt(3);
        double coast = random.nextBoolean() ? 9 : random.nextDouble();
        double drift = random.nextInt(2) * 0.1;
        List<LayerValues> values = new ArrayList<>();
        for (int step = 0; step < steps; step++) {
            float[] stored = new float[places.length];
            double origin = kind == 3 ? random.nextDouble() : 0;
            double scale = noise * Math.exp(unevenness * Math.sin(step / 3.0));
            for (int cell = 0; cell < places.length; cell++) {
                int row = places[cell] / columns;
                double wave = Math.sin(places[cell] % columns / 20.0 + drift * step) * Math.cos(row / 15.0);
                double value = mean + 5 * wave + scale * random.nextGaussian();
                stored[cell] = wave > coast
                        ? Float.NaN
                        : (float)
                                switch (kind) {
                                    case 0 -> value;
                                    case 1 -> Math.rint(value * 50) - 9000;
                                    case 2 -> Math.rint(value * 100) * 0.01 + 0.0;
                                    default -> Math.rint(value * 4096) / 4096 + origin;
                                };
            }
            values.add(new LayerValues.Floats(stored, kind == 1 ? new Packing(0.02, 180 + step / 24) : Packing.NONE));
        }
        return values;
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
