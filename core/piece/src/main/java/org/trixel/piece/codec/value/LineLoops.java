package org.trixel.piece.codec.value;

import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.rows.Sheet.STRIP;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.bitmap.BitPlanes;
import org.trixel.piece.rows.Sheet;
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

    /** The ints that say how a frame's codes are packed, and the place of each among them. */
    static final int LAYOUT = 4;

    static final int START = 0;
    static final int WIDTH = 1;
    static final int SHIFT = 2;
    static final int BASE = 3;

    /** A code is {@code base + (offset << shift)}, in 32 bits. */
    static void setLayout(int[] layouts, int step, int start, int width, int shift, int base) {
        layouts[step * LAYOUT + START] = start;
        layouts[step * LAYOUT + WIDTH] = width;
        layouts[step * LAYOUT + SHIFT] = shift;
        layouts[step * LAYOUT + BASE] = base;
    }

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

    /** Clears some slots of 64 words where they are set in 64 others. */
    void remove(int[] unwanted, int slots, int[] words, int at) {
        for (int column = 0; column < Long.SIZE; column++) {
            words[at + column] &= ~(unwanted[column] & slots);
        }
    }

    /** Whether any of 32 rows has a cell. */
    boolean hasAny(long[] rows, int at) {
        long any = 0;
        for (int slot = 0; slot < Slots.MAX; slot++) {
            any |= rows[at + slot];
        }
        return any != 0;
    }

    /** Turns 32 rows into a word for each column, by swapping ever smaller squares. The scratch may be the rows. */
    void transpose(long[] rows, int from, long[] scratch, int[] words, int to) {
        System.arraycopy(rows, from, scratch, 0, Slots.MAX);
        long low = 0x0000FFFF0000FFFFL;
        for (int size = 16; size > 0; size >>= 1, low ^= low << size) {
            for (int row = 0; row < Slots.MAX; row = row + size + 1 & ~size) {
                long swapped = (scratch[row] >>> size ^ scratch[row + size]) & low;
                scratch[row] ^= swapped << size;
                scratch[row + size] ^= swapped;
            }
        }
        for (int column = 0; column < Integer.SIZE; column++) {
            words[to + column] = (int) scratch[column];
            words[to + Integer.SIZE + column] = (int) (scratch[column] >>> Integer.SIZE);
        }
    }

    /** From 32 rows of each plane, writes those of the cells whose Gray code is in a set. */
    static void select(long[][] planes, int count, int at, int grayCodes, long[] rows) {
        long[] ones = planes[0];
        long[] twos = count > 1 ? planes[1] : LineBitmaps.NONE;
        long[] fours = count > 2 ? planes[2] : LineBitmaps.NONE;
        long[] eights = count > 3 ? planes[3] : LineBitmaps.NONE;
        Arrays.fill(rows, 0);
        for (int left = grayCodes; left != 0; left &= left - 1) {
            int code = Integer.numberOfTrailingZeros(left);
            for (int slot = 0; slot < Slots.MAX; slot++) {
                long same = (ones[at + slot] ^ (code & 1) - 1) & (twos[at + slot] ^ (code >> 1 & 1) - 1);
                if (count > 2) {
                    same &= (fours[at + slot] ^ (code >> 2 & 1) - 1) & (eights[at + slot] ^ (code >> 3) - 1);
                }
                rows[slot] |= same;
            }
        }
    }

    /** From 64 words for each plane, writes the classes of the live slots of four strips. It turns the planes into binary ones. */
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

    /** Drops the slots of four strips that have no cell in 32 rows, unless they are spared. */
    void narrow(long[] rows, int at, int spared, int[] live, int first) {
        for (int strip = 0; strip < STRIPS; strip++) {
            int empty = 0;
            for (int slot = 0; slot < Slots.MAX; slot++) {
                empty |= (char) (rows[at + slot] >>> strip * LANES) - 1 >>> 31 << slot;
            }
            live[first + strip] &= ~empty | spared;
        }
    }

    /**
     * Unpacks all of a frame's codes, and may overwrite 16 more.
     *
     * @param signLast 1 if they are in zigzag form, and otherwise 0
     */
    void unpack(byte[] bytes, int[] layouts, int step, int signLast, int count, int[] codes, int to) {
        for (int rank = 0; rank < count; rank++) {
            int code = codeAt(bytes, layouts, step * LAYOUT, rank);
            codes[to + rank] = code >>> signLast ^ -(code & signLast);
        }
    }

    /**
     * Unpacks a row whose cells are one run, at some steps whose offsets are narrow. Other lanes get anything.
     *
     * @param origin the rank of a cell, less its column
     */
    void unpackRun(byte[] bytes, int[] layouts, int steps, long cells, int origin, int[] sheet, int to) {
        int end = Long.SIZE - Long.numberOfLeadingZeros(cells);
        for (; steps != 0; steps &= steps - 1) {
            int step = Integer.numberOfTrailingZeros(steps);
            for (int column = Long.numberOfTrailingZeros(cells); column < end; column++) {
                sheet[to + Sheet.index(column, step)] = codeAt(bytes, layouts, step * LAYOUT, origin + column);
            }
        }
    }

    private static int codeAt(byte[] bytes, int[] layouts, int at, int rank) {
        int width = layouts[at + WIDTH];
        long bits = LittleEndian.longAt(bytes, layouts[at + START] + (rank * width >> 3)) >>> (rank * width & 7);
        return layouts[at + BASE] + ((int) (bits & (1L << width) - 1) << layouts[at + SHIFT]);
    }

    /** Spreads a stream's codes to their cells, at some of the live slots of four strips. The rest get {@code zero}. */
    void place(CodeStream stream, int[] codes, int at, int slots, int zero, int[] live, int first, int[] sheet) {
        for (int strip = 0; strip < STRIPS; strip++) {
            for (int left = live[first + strip] & slots; left != 0; left &= left - 1) {
                int slot = Integer.numberOfTrailingZeros(left);
                long row = stream.cells.rows()[at + slot];
                int next = stream.starts[at + slot] + Long.bitCount(row & (1L << strip * LANES) - 1);
                int to = (first + strip) * STRIP + slot * LANES;
                Arrays.fill(sheet, to, to + LANES, zero);
                for (int cells = (char) (row >>> strip * LANES); cells != 0; cells &= cells - 1) {
                    sheet[to + Integer.numberOfTrailingZeros(cells)] = codes[next++];
                }
            }
        }
    }

    private static Runnable warmUpTask(LineLoops loops) {
        byte[] bytes = new byte[1024];
        int[] layouts = new int[Slots.MAX * LAYOUT];
        long[] bitmap = LongStream.range(0, Slots.MAX)
                .map(row -> row % 3 == 0 ? -1 : 0xFF000F300001234L * (row % 5))
                .toArray();
        CodeStream stream = new CodeStream();
        for (int step = 0; step < Slots.MAX; step++) {
            setLayout(layouts, step, step, step % 20, 1, 1);
        }
        stream.add(0, 1, bitmap);
        long[] scratch = new long[Slots.MAX];
        int[] words = new int[BitPlanes.MAX_PLANES * Long.SIZE];
        int[] live = new int[STRIPS];
        int[] sheet = new int[STRIPS * STRIP];
        return () -> {
            for (int count = 0; count <= BitPlanes.MAX_PLANES; count++) {
                loops.spread(bitmap, count, 1 << count, Slots.MAX >> count, -1, words, 0);
                loops.remove(sheet, count, words, 0);
                loops.transpose(
                        bitmap, loops.hasAny(count == 0 ? LineBitmaps.NONE : bitmap, 0) ? 0 : count, scratch, words, 0);
                Arrays.fill(live, -1 >>> 7 * count & -count);
                loops.narrow(bitmap, 0, count, live, 0);
                loops.unpack(bytes, layouts, count, count & 1, 1 + 40 * count, stream.codes, 0);
                loops.unpackRun(
                        bytes,
                        layouts,
                        -1 >>> 7 * count,
                        Long.rotateLeft(-1L >>> 13 * count, 48 * (count >> 2)),
                        0,
                        sheet,
                        0);
                loops.place(stream, stream.codes, 0, -1, count, live, 0, sheet);
                loops.toClasses(words, count, live, sheet, 0);
            }
        };
    }
}
