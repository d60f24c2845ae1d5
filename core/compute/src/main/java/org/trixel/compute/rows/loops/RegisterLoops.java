package org.trixel.compute.rows.loops;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import org.trixel.model.cells.Packing;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;
import org.trixel.piece.simd.VectorKernels;

/** The loops that fill registers. A cell whose bit is clear in the {@code words} becomes NaN. */
public class RegisterLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    private static final VectorKernels<RegisterLoops> KERNELS =
            new VectorKernels<>(new RegisterLoops(), () -> new VectorRegisterLoops(), RegisterLoops::warmUpTask);

    RegisterLoops() {}

    public static RegisterLoops best() {
        return KERNELS.best();
    }

    /**
     * Writes the values of one strip's codes at some slots.
     *
     * @param lows are read only for {@link Coding.Kind#DOUBLE}
     * @param among the slots that {@code out} has a place for, {@code stride} apart from {@code to} on
     */
    public void widen(
            Coding coding,
            int[] codes,
            int[] lows,
            int[] words,
            int x,
            int slots,
            int among,
            double[] out,
            int to,
            int stride) {
        for (; slots != 0; slots &= slots - 1) {
            int from = Sheet.index(x, Integer.numberOfTrailingZeros(slots));
            int at = to + stride * rank(slots, among);
            for (int lane = 0; lane < LANES; lane++) {
                out[at + lane] = (words[x + lane] & slots & -slots) == 0
                        ? Double.NaN
                        : coding.value(codes[from + lane], lows[from + lane]);
            }
        }
    }

    /** As {@link #widen}, for values that are doubles already. Those of a slot are at {@code from + offsets[slot]}. */
    public void copy(
            double[] in,
            int from,
            int[] offsets,
            int[] words,
            int x,
            int slots,
            int among,
            double[] out,
            int to,
            int stride) {
        for (; slots != 0; slots &= slots - 1) {
            int start = from + offsets[Integer.numberOfTrailingZeros(slots)];
            int at = to + stride * rank(slots, among);
            for (int lane = 0; lane < LANES; lane++) {
                out[at + lane] = (words[x + lane] & slots & -slots) == 0 ? Double.NaN : in[start + lane];
            }
        }
    }

    /**
     * Appends a register's values at some slots, of the cells in a range of columns whose bits are set, in an order that
     * depends on those alone. Returns the list's new length, and may overwrite a strip more.
     */
    public int list(
            double[] register, int[] entries, int[] words, int slots, int from, int to, double[] out, int length) {
        for (int x = from; x < to; x++) {
            int first = startOf(entries, x);
            for (int left = words[x] & slots & entries[x / LANES]; left != 0; left &= left - 1) {
                out[length++] = register[first + LANES * rank(left, entries[x / LANES])];
            }
        }
        return length;
    }

    /** Where a column's first value is in a register. */
    static int startOf(int[] entries, int x) {
        return x % LANES
                + LANES
                        * ((x >= LANES ? Integer.bitCount(entries[0]) : 0)
                                + (x >= 2 * LANES ? Integer.bitCount(entries[1]) : 0)
                                + (x >= 3 * LANES ? Integer.bitCount(entries[2]) : 0));
    }

    /** Of the lowest of some slots. */
    static int rank(int slots, int among) {
        return Integer.bitCount(among & (slots & -slots) - 1);
    }

    private static Runnable warmUpTask(RegisterLoops loops) {
        int[] words = new int[COLUMNS];
        int[] codes = new Sheet(COLUMNS).codes();
        int[] offsets = new int[Slots.MAX];
        double[] out = new double[codes.length];
        int[] entries = {0x1234, 0, 1, 7};
        Arrays.fill(words, 0x55);
        Coding[] codings = Arrays.stream(Coding.Kind.values())
                .map(kind -> new Coding(-1, kind, 1, 0, Packing.NONE, 0, 0, 0, 0))
                .toArray(Coding[]::new);
        return () -> {
            for (Coding coding : codings) {
                loops.widen(coding, codes, codes, words, 0, 0x1234, -1, out, 0, LANES);
            }
            loops.copy(out, 0, offsets, words, 0, 0x1234, -1, out, 0, LANES);
            var _ = loops.list(out, entries, words, 0xff, 3, 61, out, 0)
                    + loops.list(out, entries, words, 1, 9, 10, out, 0);
        };
    }
}
