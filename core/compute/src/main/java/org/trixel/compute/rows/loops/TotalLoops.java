package org.trixel.compute.rows.loops;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.simd.VectorKernels;

/**
 * The loops that add cells to totals by column. They take the codes whose bits are set in the {@code words}, or the values that are not NaN, and have
 * 64 totals for each of some {@code sets} of slots. Their callers prove that no sum rounds (see {@link Limbs}).
 */
public class TotalLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    private static final VectorKernels<TotalLoops> KERNELS =
            new VectorKernels<>(new TotalLoops(), () -> new VectorTotalLoops(), TotalLoops::warmUpTask);

    /** The factor from one limb's magic number to the next one's. */
    static final double NEXT = Math.scalb(1.0, -Limbs.BITS);

    private interface CodeAction {
        void accept(int code, int total);
    }

    private interface CellAction {
        void accept(double value, int total);
    }

    TotalLoops() {}

    public static TotalLoops best() {
        return KERNELS.best();
    }

    /** Adds codes at the live slots as float32, in two limbs. */
    public void sumFloats(
            int[] codes, int[] words, int[] live, int[] sets, int setCount, FloatScale scale, int[] highs, int[] lows) {
        int highBias = Float.floatToRawIntBits(scale.high());
        int lowBias = Float.floatToRawIntBits(scale.low());
        for (int set = 0; set < setCount; set++) {
            for (int x = 0; x < COLUMNS; x++) {
                for (int left = words[x] & live[x / LANES] & sets[set]; left != 0; left &= left - 1) {
                    float number = scale.number(codes[Sheet.index(x, Integer.numberOfTrailingZeros(left))]);
                    float high = number + scale.high();
                    highs[set * COLUMNS + x] += Float.floatToRawIntBits(high) - highBias;
                    lows[set * COLUMNS + x] +=
                            Float.floatToRawIntBits(number - (high - scale.high()) + scale.low()) - lowBias;
                }
            }
        }
    }

    /** Adds the bits of {@code code * scale + offset + lift}, less a bias, at the live slots. */
    public void sumPacked(
            int[] codes,
            int[] words,
            int[] live,
            int[] sets,
            int setCount,
            double scale,
            double offset,
            double lift,
            long bias,
            long[] sums) {
        for (int set = 0; set < setCount; set++) {
            for (int x = 0; x < COLUMNS; x++) {
                for (int left = words[x] & live[x / LANES] & sets[set]; left != 0; left &= left - 1) {
                    double value = codes[Sheet.index(x, Integer.numberOfTrailingZeros(left))] * scale + offset;
                    sums[set * COLUMNS + x] += Double.doubleToRawLongBits(value + lift) - bias;
                }
            }
        }
    }

    /**
     * Writes the words of a register's cells that are not missing. Writes two biased exponents too: one that is no less than that of
     * any value, and one that is no greater than that of any but zero, or 2,047 if all are zero.
     */
    public void survey(double[] register, int[] entries, int[] words, int[] exponents) {
        long greatest = 0;
        long least = Long.MAX_VALUE;
        Arrays.fill(words, 0);
        for (int strip = 0, at = 0; strip < STRIPS; strip++) {
            for (int left = entries[strip]; left != 0; left &= left - 1) {
                for (int lane = 0; lane < LANES; lane++, at++) {
                    if (!Double.isNaN(register[at])) {
                        long magnitude = Double.doubleToRawLongBits(register[at]) & Long.MAX_VALUE;
                        words[strip * LANES + lane] |= left & -left;
                        greatest = Math.max(greatest, magnitude);
                        least = Math.min(least, magnitude - 1 & Long.MAX_VALUE);
                    }
                }
            }
        }
        exponents[0] = (int) (greatest >>> 52);
        exponents[1] = (int) (least >>> 52);
    }

    /** Adds the squares of codes at the live slots as float32, in two limbs, of which the first has this magic number. */
    public void sumFloatSquares(
            int[] codes,
            int[] words,
            int[] live,
            int[] sets,
            int setCount,
            FloatScale scale,
            double magic,
            long[] highs,
            long[] lows) {
        forEach(codes, words, live, sets, setCount, (code, at) -> {
            double number = scale.number(code);
            Limbs.add(Limbs.add(number * number, magic, highs, at), magic * NEXT, lows, at);
        });
    }

    public void boundCodes(
            int[] codes, int[] words, int[] live, int[] sets, int setCount, int[] least, int[] greatest) {
        forEach(codes, words, live, sets, setCount, (code, at) -> {
            least[at] = Math.min(least[at], code);
            greatest[at] = Math.max(greatest[at], code);
        });
    }

    private static void forEach(int[] codes, int[] words, int[] live, int[] sets, int setCount, CodeAction action) {
        for (int set = 0; set < setCount; set++) {
            for (int x = 0; x < COLUMNS; x++) {
                for (int left = words[x] & live[x / LANES] & sets[set]; left != 0; left &= left - 1) {
                    action.accept(codes[Sheet.index(x, Integer.numberOfTrailingZeros(left))], set * COLUMNS + x);
                }
            }
        }
    }

    /** Adds a register's values in two limbs, of which the first has this magic number. */
    public void sum(double[] register, int[] entries, int[] sets, int setCount, double magic, long[][] limbs) {
        forEach(register, entries, sets, setCount, (value, at) -> {
            Limbs.add(Limbs.add(value, magic, limbs[0], at), magic * NEXT, limbs[1], at);
        });
    }

    /** Likewise their squares, unrounded, in four. */
    public void sumSquares(double[] register, int[] entries, int[] sets, int setCount, double magic, long[][] limbs) {
        forEach(register, entries, sets, setCount, (value, at) -> {
            double square = value * value;
            double error = Math.fma(value, value, -square);
            double each = magic;
            for (int limb = 0; limb < 3; limb++, each *= NEXT) {
                square = Limbs.add(square, each, limbs[limb], at);
                error = Limbs.add(error, each * NEXT, limbs[limb + 1], at);
            }
        });
    }

    public void bound(double[] register, int[] entries, int[] sets, int setCount, double[] least, double[] greatest) {
        forEach(register, entries, sets, setCount, (value, at) -> {
            least[at] = value < least[at] ? value : least[at];
            greatest[at] = value > greatest[at] ? value : greatest[at];
        });
    }

    private static void forEach(double[] register, int[] entries, int[] sets, int setCount, CellAction action) {
        for (int strip = 0, first = 0; strip < STRIPS; first += LANES * Integer.bitCount(entries[strip++])) {
            for (int set = 0; set < setCount; set++) {
                for (int left = entries[strip] & sets[set]; left != 0; left &= left - 1) {
                    for (int lane = 0, at = first + LANES * RegisterLoops.rank(left, entries[strip]);
                            lane < LANES;
                            lane++) {
                        if (!Double.isNaN(register[at + lane])) {
                            action.accept(register[at + lane], set * COLUMNS + strip * LANES + lane);
                        }
                    }
                }
            }
        }
    }

    private static Runnable warmUpTask(TotalLoops loops) {
        int[] words = new int[COLUMNS];
        int[] live = {0, 1, 0x1234, 0xff};
        int[] sets = {0xf0, 0xff0f};
        int[] codes = new Sheet(COLUMNS).codes();
        int[] ints = new int[sets.length * COLUMNS];
        long[][] limbs = new long[4][ints.length];
        double[] register = new double[codes.length];
        FloatScale bits = new FloatScale(0, 0, 1, 1);
        FloatScale multiples = new FloatScale(1, 0, 1, 1);
        return () -> {
            loops.survey(register, live, words, ints);
            loops.sumFloats(codes, words, live, sets, sets.length, bits, ints, ints);
            loops.sumFloats(codes, words, live, sets, sets.length, multiples, ints, ints);
            loops.sumPacked(codes, words, live, sets, sets.length, 1, 0, 0, 0, limbs[0]);
            loops.sum(register, live, sets, sets.length, 1, limbs);
            loops.sumSquares(register, live, sets, sets.length, 1, limbs);
            loops.sumFloatSquares(codes, words, live, sets, sets.length, bits, 1, limbs[0], limbs[1]);
            loops.sumFloatSquares(codes, words, live, sets, sets.length, multiples, 1, limbs[0], limbs[1]);
            loops.boundCodes(codes, words, live, sets, sets.length, ints, ints);
            loops.bound(register, live, sets, sets.length, register, register);
        };
    }
}
