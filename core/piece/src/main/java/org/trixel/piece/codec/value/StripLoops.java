package org.trixel.piece.codec.value;

import static org.trixel.piece.codec.value.LineLoops.STRIPS;
import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.rows.Sheet.STRIP;

import java.util.Arrays;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Slots;
import org.trixel.piece.simd.VectorKernels;

/**
 * The hot loops that read and write strips. This class is the plain scalar form, which defines them, and
 * {@link VectorStripLoops} overrides it with SIMD code. Arithmetic on codes wraps round in 32 bits.
 */
class StripLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    static final VectorKernels<StripLoops> KERNELS =
            new VectorKernels<>(new StripLoops(), () -> new VectorStripLoops(), StripLoops::warmUpTask);

    /** Where a slot's carry is among the cursor's. */
    static final int CARRY = LANES - 1;

    /**
     * Decodes the next strip over the one above it.
     *
     * @param at where the line's rows are among the cursor's
     * @param starts the slots that start a run
     */
    void predict(StripCursor cursor, int at, int column, int starts, int[] sheet, int to) {
        for (int first = 0, end; first < cursor.count; first = end) {
            end = cursor.runEnd(starts, first);
            int cells = (char) (cursor.rows[at + first] >>> column);
            if (cells == 0) {
                cursor.passOn(cursor.wantedBetween(first, end), sheet, to);
                continue;
            }
            int width = cursor.takeWidth();
            int length = Integer.bitCount(cells) * width + 7 >> 3;
            int start = cursor.takeErrors((end - first) * length);
            for (int left = cursor.wantedBetween(first, end); left != 0; left &= left - 1) {
                int slot = Integer.numberOfTrailingZeros(left);
                int bit = (start + (slot - first) * length) * Byte.SIZE;
                int above = to + cursor.above(slot) * LANES;
                int carried = cursor.usesLeft ? -1 : 0;
                int rise = cursor.carries[slot * LANES + CARRY];
                for (int lane = 0; lane < LANES; lane++) {
                    int has = -(cells >>> lane & 1);
                    long stored = LittleEndian.longAt(cursor.bytes, bit >>> 3) >>> (bit & 7) & (1L << width) - 1;
                    rise = (rise & carried) + ((int) (stored - (1L << width >> 1)) << cursor.shift & has);
                    sheet[to + slot * LANES + lane] = sheet[above + lane] + rise;
                    bit += width & has;
                }
                cursor.carries[slot * LANES + CARRY] = rise;
            }
        }
    }

    /** Likewise, if every cell has a code at every slot. It may decode slots that are not wanted too. */
    void predictFull(StripCursor cursor, int at, int column, int starts, int[] sheet, int to) {
        predict(cursor, at, column, starts, sheet, to);
    }

    /**
     * Undoes {@link #predict} for the wanted slots of a strip, whose codes start at {@code from}. From there on it writes
     * the errors of each slot's cells without gaps and then zeros, and at a sixteenth of that, the bits that they need.
     */
    void findErrors(
            StripCursor cursor, int at, int column, int[] codes, int from, int[] sheet, int[] errors, byte[] widths) {
        for (int left = cursor.wanted; left != 0; left &= left - 1) {
            findErrorsOf(cursor, Integer.numberOfTrailingZeros(left), at, column, codes, from, sheet, errors, widths);
        }
    }

    static void findErrorsOf(
            StripCursor cursor,
            int slot,
            int at,
            int column,
            int[] codes,
            int from,
            int[] sheet,
            int[] errors,
            byte[] widths) {
        int cells = (char) (cursor.rows[at + slot] >>> column);
        int first = from + slot * LANES;
        if (cells == 0) {
            cursor.passOn(1 << slot, sheet, column * Slots.MAX);
            widths[first / LANES] = 0;
            return;
        }
        int to = column * Slots.MAX + slot * LANES;
        int above = column * Slots.MAX + cursor.above(slot) * LANES;
        int carried = cursor.usesLeft ? -1 : 0;
        int rise = cursor.carries[slot * LANES + CARRY];
        int needed = 0;
        Arrays.fill(errors, first, first + LANES, 0);
        for (int lane = 0, next = first; lane < LANES; lane++) {
            int has = -(cells >>> lane & 1);
            int error = codes[first + lane] - sheet[above + lane] - (rise & carried) & has;
            rise = (rise & carried) + error;
            sheet[to + lane] = sheet[above + lane] + rise;
            errors[next] = error >> cursor.shift;
            needed |= errors[next] << 1 ^ errors[next] >> 31;
            next -= has;
        }
        cursor.carries[slot * LANES + CARRY] = rise;
        widths[first / LANES] = (byte) (Integer.SIZE - Integer.numberOfLeadingZeros(needed));
    }

    /** Packs 16 errors of each of some slots, which start {@code length} bytes apart. It may overwrite 64 bytes more. */
    void pack(int[] errors, int from, int slots, int width, int length, byte[] bytes, int to) {
        long mask = (1L << width) - 1;
        long half = 1L << width >> 1;
        for (int slot = 0; slot < slots && width > 0; slot++, from += LANES, to += length) {
            long word = 0;
            // With the bits left over from before, two errors fit in a word at every legal width.
            for (int lane = 0, bit = 0; lane < LANES; lane += 2, bit += 2 * width) {
                word |= (errors[from + lane] + half & mask | (errors[from + lane + 1] + half & mask) << width)
                        << (bit & 7);
                LittleEndian.putLong(bytes, to + (bit >> 3), word);
                int whole = (bit & 7) + 2 * width & -Byte.SIZE;
                word = word >>> whole / 2 >>> whole / 2;
            }
        }
    }

    /** Shows a range the codes of a line at its coding's slots. */
    void include(CodeRange range, long[] rows, int at, int[] sheet, int from) {
        for (int left = range.coding.slots(); left != 0; left &= left - 1) {
            int slot = Integer.numberOfTrailingZeros(left);
            for (long cells = rows[at + slot]; cells != 0; cells &= cells - 1) {
                int column = Long.numberOfTrailingZeros(cells);
                range.include(sheet[from + column / LANES * STRIP + slot * LANES + column % LANES]);
            }
        }
    }

    private static Runnable warmUpTask(StripLoops loops) {
        StripCursor cursor = new StripCursor();
        long[] rows = new long[Slots.MAX];
        Arrays.setAll(rows, slot -> slot % 5 < 3 ? -1 : 0xFF000F300001234L * (slot % 5 - 3));
        cursor.bytes = new byte[4096];
        cursor.setWidths(0x1110);
        int[] sheet = new int[STRIPS * STRIP];
        int[] codes = new int[sheet.length];
        Arrays.setAll(codes, i -> i % 7 * i);
        int[] errors = new int[sheet.length];
        byte[] widths = new byte[sheet.length];
        CodeRange[] ranges = {new CodeRange(Coding.whole(0xFF, 0, 0)), new CodeRange(Coding.whole(0x11, 0, 0))};
        Slots[] slots = {Slots.of(Slots.MAX), Slots.of(3)};
        return () -> {
            for (int form = 0; form < STRIPS; form++) {
                cursor.setForm(slots[form & 1], rows, form > 1, form);
                cursor.wanted = -1 >>> 8 << form;
                cursor.nextWidth = cursor.nextErrors = 0;
                cursor.bytes[form] = (byte) (0x10 + form);
                int starts = (form == 1 ? -1 : 0x11111119) & slots[form & 1].all();
                loops.predict(cursor, 0, form * LANES, starts, sheet, 0);
                loops.predictFull(cursor, 0, 0, starts, sheet, 0);
                loops.pack(errors, 0, form + 1, 3 + form, 9, widths, 0);
                cursor.wanted &= slots[form & 1].all();
                loops.findErrors(cursor, 0, form * LANES, codes, 0, sheet, errors, widths);
                loops.include(ranges[form & 1], rows, 0, codes, 0);
            }
        };
    }
}
