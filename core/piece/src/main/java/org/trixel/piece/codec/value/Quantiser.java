package org.trixel.piece.codec.value;

import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.rows.Coding;

/**
 * The grid that some float32 values were rounded to before they were saved: each is {@code (float) (offset + multiple *
 * step)}. Fields that came through GRIB are like that, with a step that is a power of two times a power of ten, or a
 * third in their daily means. The multiples take far fewer bits than the floats.
 */
record Quantiser(double offset, double step) {
    private static final double[] FACTORS = {1, 0.1, 0.01, 0.001, 1.0 / 3};

    /** The least gap between neighbours may be a few steps. */
    private static final int MAX_HALVINGS = 2;

    private static final int MAX_MULTIPLE = 1 << 21;

    /** Finds one that gives every number back bit for bit, with at most {@code maxSteps} across them all. */
    static @Nullable Quantiser find(float[] numbers, int count, long maxSteps, int[] multiples) {
        // As bits, magnitudes keep their order, and the loop has no branch to mispredict.
        int smallestBits = Integer.MAX_VALUE;
        int gapBits = Integer.MAX_VALUE;
        float least = numbers[0];
        float greatest = least;
        for (int i = 0; i < count; i++) {
            float number = numbers[i];
            least = Math.min(least, number);
            greatest = Math.max(greatest, number);
            smallestBits = Math.min(smallestBits, Float.floatToRawIntBits(number) & Integer.MAX_VALUE);
            int difference = Float.floatToRawIntBits(number - numbers[Math.max(0, i - 1)]);
            gapBits = Math.min(gapBits, difference - 1 & Integer.MAX_VALUE);
        }
        float smallest = numbers[0];
        for (int i = 1; Math.abs(smallest) != Float.intBitsToFloat(smallestBits); i++) {
            smallest = numbers[i];
        }
        double gap = Float.intBitsToFloat(gapBits);
        double minStep = ((double) greatest - least) / Math.min(maxSteps, MAX_MULTIPLE);
        for (int halvings = 0; halvings <= MAX_HALVINGS && gap > 0; halvings++) {
            for (double power : FACTORS) {
                double step = Math.scalb(power, Math.getExponent(gap / power * Math.sqrt(2)) - halvings);
                Quantiser found = !(step > minStep) ? null : withStep(step, smallest, numbers, count, multiples);
                if (found != null) {
                    return found;
                }
            }
        }
        return null;
    }

    /** Each number says, to within half its last place, where the offset must be. */
    private static @Nullable Quantiser withStep(double step, float near, float[] numbers, int count, int[] multiples) {
        double low = Double.NEGATIVE_INFINITY;
        double high = Double.POSITIVE_INFINITY;
        double perStep = 1 / step;
        for (int i = 0; i < count; i++) {
            double multiple = Math.rint(((double) numbers[i] - near) * perStep);
            double rest = numbers[i] - multiple * step;
            double slack = Math.ulp(numbers[i]) / 2.0;
            multiples[i] = (int) multiple;
            low = rest - slack > low ? rest - slack : low;
            high = rest + slack < high ? rest + slack : high;
            if (!(low <= high)) {
                return null;
            }
        }
        Quantiser found = new Quantiser(Math.clamp(near, low, high), step);
        if (!found.gives(numbers, count, multiples)) {
            found = new Quantiser((low + high) / 2, step);
            return found.gives(numbers, count, multiples) ? found : null;
        }
        return found;
    }

    /** Writes the numbers' multiples, and returns whether those give them all back. */
    boolean divides(float[] numbers, int count, int[] multiples) {
        double perStep = 1 / step;
        for (int i = 0; i < count; i++) {
            multiples[i] = (int) Math.rint((numbers[i] - offset) * perStep);
        }
        return gives(numbers, count, multiples);
    }

    /** Its bounds are yet to be found. */
    Coding toCoding(int slots) {
        int zero = (int) Math.rint(-offset / step);
        boolean isZero = Float.floatToRawIntBits(numberOf(zero)) == 0;
        return new Coding(slots, Coding.Kind.STEPPED, step, offset, Packing.NONE, 0, 0, 0, isZero ? zero : 0);
    }

    private boolean gives(float[] numbers, int count, int[] multiples) {
        int differing = 0;
        for (int i = 0; i < count; i++) {
            differing |= Float.floatToRawIntBits(numberOf(multiples[i])) ^ Float.floatToRawIntBits(numbers[i]);
        }
        return differing == 0;
    }

    float numberOf(int multiple) {
        return (float) (multiple * step + offset);
    }

    void write(ByteWriter out) {
        out.writeLong(Double.doubleToRawLongBits(offset));
        out.writeLong(Double.doubleToRawLongBits(step));
    }

    static Quantiser read(ByteReader in) {
        return new Quantiser(Double.longBitsToDouble(in.readLong()), Double.longBitsToDouble(in.readLong()));
    }
}
