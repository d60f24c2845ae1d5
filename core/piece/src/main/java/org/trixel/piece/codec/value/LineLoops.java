package org.trixel.piece.codec.value;

import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.rows.Sheet.STRIP;

import java.util.Arrays;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.bitmap.BitPlanes;
import org.trixel.piece.rows.Slots;
import org.trixel.piece.simd.VectorKernels;

/**
 * The hot loops of {@link FrameRows}, each over one line of a patch. This class is the scalar fallback, and
 * {@link VectorLineLoops} overrides it with SIMD code.
 */
class LineLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    static final VectorKernels<LineLoops> KERNELS =
            new VectorKernels<>(new LineLoops(), () -> new VectorLineLoops(), LineLoops::warmUpTask);

    static final int STRIPS = Long.SIZE / LANES;

    /** Sets 64 words to the wanted slots at which some rows have a cell. */
    void spread(long[] rows, int first, int count, int steps, int wanted, int[] words, int at) {
        Arrays.fill(words, at, at + Long.SIZE, 0);
        for (int row = 0; row < count; row++) {
            int slots = -1 >>> -steps << row * steps & wanted;
            for (int column = 0; column < Long.SIZE; column++) {
                words[at + column] |= slots & -(int) (rows[first + row] >>> column & 1);
            }
        }
    }

    /** Clears the bits of 64 words in 64 others. */
    void remove(int[] unwanted, int[] words, int at) {
        for (int column = 0; column < Long.SIZE; column++) {
            words[at + column] &= ~unwanted[column];
        }
    }

    /** Transposes two matrices of 32 by 32 bits, by swapping ever smaller squares. */
    void transpose(int[] rows, int from, int[] columns, int to) {
        System.arraycopy(rows, from, columns, to, Long.SIZE);
        for (int size = 16, low = 0xFFFF; size > 0; size >>= 1, low ^= low << size) {
            for (int row = 0; row < Long.SIZE; row = row + size + 1 & ~size) {
                int swapped = (columns[to + row] >>> size ^ columns[to + row + size]) & low;
                columns[to + row] ^= swapped << size;
                columns[to + row + size] ^= swapped;
            }
        }
    }

    /** From 64 words for each plane, sets 64 words to the slots whose Gray code is in a set. */
    void select(int[] planes, int count, int grayCodes, int[] words, int at) {
        Arrays.fill(words, at, at + Long.SIZE, 0);
        for (int left = grayCodes; left != 0; left &= left - 1) {
            int code = Integer.numberOfTrailingZeros(left);
            for (int column = 0; column < Long.SIZE; column++) {
                int same = -1;
                for (int bit = 0; bit < count; bit++) {
                    same &= planes[bit * Long.SIZE + column] ^ (code >> bit & 1) - 1;
                }
                words[at + column] |= same;
            }
        }
    }

    /** From the same, writes the classes of the live slots of four strips. It turns the planes into binary ones. */
    final void toClasses(int[] planes, int count, int[] live, int[] sheet, int first) {
        Arrays.fill(planes, count * Long.SIZE, planes.length, 0);
        for (int i = count * Long.SIZE - 1; i >= Long.SIZE; i--) {
            planes[i - Long.SIZE] ^= planes[i];
        }
        for (int strip = 0; strip < STRIPS; strip++) {
            joinPlanes(planes, strip * LANES, live[first + strip], sheet, (first + strip) * STRIP);
        }
    }

    void joinPlanes(int[] planes, int column, int slots, int[] sheet, int to) {
        for (; slots != 0; slots &= slots - 1) {
            int slot = Integer.numberOfTrailingZeros(slots);
            for (int lane = 0; lane < LANES; lane++) {
                int number = 0;
                for (int bit = 0; bit < BitPlanes.MAX_PLANES; bit++) {
                    number |= (planes[bit * Long.SIZE + column + lane] >>> slot & 1) << bit;
                }
                sheet[to + slot * LANES + lane] = number;
            }
        }
    }

    /** Drops the slots of four strips that have no cell in 32 rows. Returns the slots whose row has every cell. */
    int narrow(long[] rows, int at, int[] live, int first) {
        int full = 0;
        for (int slot = 0; slot < Slots.MAX; slot++) {
            long row = rows[at + slot];
            full |= (row == -1 ? 1 : 0) << slot;
            for (int strip = 0; strip < STRIPS; strip++) {
                live[first + strip] &= ~(((char) (row >>> strip * LANES) - 1) >>> 31 << slot);
            }
        }
        return full;
    }

    /** Writes the codes of four strips' live slots, and perhaps of others. */
    final void unpack(SlotCodes codes, int at, int full, int[] live, int first, int[] sheet, int to) {
        int whole = full & (live[first] | live[first + 1] | live[first + 2] | live[first + 3]);
        if (whole != 0) {
            unpackRows(codes, at, whole, sheet, to);
        }
        for (int strip = 0; strip < STRIPS; strip++) {
            int slots = live[first + strip] & ~whole;
            if (slots != 0) {
                unpackStrip(codes, at, slots, strip * LANES, sheet, to + strip * STRIP);
            }
        }
    }

    /** For slots at which all 64 cells have a code. */
    void unpackRows(SlotCodes codes, int at, int slots, int[] sheet, int to) {
        for (int strip = 0; strip < STRIPS; strip++) {
            unpackStrip(codes, at, slots, strip * LANES, sheet, to + strip * STRIP);
        }
    }

    void unpackStrip(SlotCodes codes, int at, int slots, int column, int[] sheet, int to) {
        for (; slots != 0; slots &= slots - 1) {
            int slot = Integer.numberOfTrailingZeros(slots);
            long row = codes.cells[at + slot];
            int width = codes.widths[slot];
            int bit = codes.starts[slot] + (codes.ranks[at + slot] + Long.bitCount(row & (1L << column) - 1)) * width;
            Arrays.fill(sheet, to + slot * LANES, to + (slot + 1) * LANES, codes.zeros[slot]);
            for (int cells = (char) (row >>> column); cells != 0; cells &= cells - 1, bit += width) {
                long offset = LittleEndian.longAt(codes.bytes[slot], bit >>> 3) >>> (bit & 7) & (1L << width) - 1;
                sheet[to + slot * LANES + Integer.numberOfTrailingZeros(cells)] =
                        codes.bases[slot] + ((int) offset << codes.shifts[slot]);
            }
        }
    }

    /** Turns codes with the sign last into those that rise, at some of the live slots of four strips. */
    void unzigzag(int slots, int[] live, int first, int[] sheet) {
        for (int strip = first; strip < first + STRIPS; strip++) {
            for (int left = live[strip] & slots; left != 0; left &= left - 1) {
                int from = strip * STRIP + Integer.numberOfTrailingZeros(left) * LANES;
                for (int i = from; i < from + LANES; i++) {
                    sheet[i] = sheet[i] >>> 1 ^ -(sheet[i] & 1);
                }
            }
        }
    }

    private static Runnable warmUpTask(LineLoops loops) {
        SlotCodes codes = new SlotCodes();
        Arrays.fill(codes.bytes, new byte[1024]);
        Arrays.setAll(codes.widths, slot -> slot + 1);
        Arrays.setAll(codes.cells, i -> i % 3 == 0 ? -1 : 0x0FF000F300001234L * (i % 5));
        int[] words = new int[BitPlanes.MAX_PLANES * Long.SIZE];
        int[] live = new int[STRIPS];
        int[] sheet = new int[STRIPS * STRIP];
        return () -> {
            for (int count = 0; count <= BitPlanes.MAX_PLANES; count++) {
                loops.spread(codes.cells, 0, 1 << count, Slots.MAX >> count, -1, words, 0);
                loops.remove(sheet, words, 0);
                loops.transpose(sheet, 0, words, 0);
                loops.select(words, count, (1 << count) - 1, sheet, 0);
                Arrays.fill(live, -1 >>> 7 * count);
                loops.unpack(codes, 0, loops.narrow(codes.cells, 0, live, 0), live, 0, sheet, 0);
                loops.unzigzag(-1, live, 0, sheet);
                loops.toClasses(words, count, live, sheet, 0);
            }
        };
    }
}
