package org.trixel.compute.rows.loops;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.simd.VectorKernels;

/** The loops that select and count cells. */
public class WordLoops {
    public static final int STRIPS = COLUMNS / LANES;

    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    private static final VectorKernels<WordLoops> KERNELS =
            new VectorKernels<>(new WordLoops(), () -> new VectorWordLoops(), WordLoops::warmUpTask);

    WordLoops() {}

    public static WordLoops best() {
        return KERNELS.best();
    }

    /** Keeps the bits {@code old} of every word, and adds some slots to the words of some columns. */
    public void fill(long columns, int slots, int old, int[] words) {
        for (int x = 0; x < COLUMNS; x++) {
            words[x] = words[x] & old | slots & -(int) (columns >>> x & 1);
        }
    }

    /** Writes what two sets of words share, and each strip's slots among those. */
    public void intersect(int[] some, int[] others, int[] words, int[] live) {
        for (int strip = 0; strip < STRIPS; strip++) {
            int any = 0;
            for (int x = strip * LANES; x < (strip + 1) * LANES; x++) {
                any |= words[x] = some[x] & others[x];
            }
            live[strip] = any;
        }
    }

    /** Writes each strip's slots at which some words have a bit that others lack. */
    public void findLacking(int[] some, int[] others, int[] live) {
        Arrays.fill(live, 0);
        for (int x = 0; x < COLUMNS; x++) {
            live[x / LANES] |= some[x] & ~others[x];
        }
    }

    /** Writes what two sets of words share. */
    public void share(int[] some, int[] others, int[] out, int to) {
        for (int x = 0; x < COLUMNS; x++) {
            out[to + x] = some[x] & others[x];
        }
    }

    /**
     * For each of a range of lines, sets a range of its words to those of a row at their places, which do not fall and
     * count modulo 64. A strip more may be read.
     */
    public void pick(
            int[] in, int[] starts, int firstLine, int endLine, int[] places, int from, int to, int[][] lines) {
        for (int line = firstLine; line < endLine; line++) {
            for (int x = from; x < to; x++) {
                lines[line][x] = in[starts[line] + (places[x] & COLUMNS - 1)];
            }
        }
    }

    /** As {@link #fill} from nothing, and then {@link #intersect}. */
    public void select(long columns, int slots, int[] others, int[] words, int[] live) {
        for (int strip = 0; strip < STRIPS; strip++) {
            int any = 0;
            for (int x = strip * LANES; x < (strip + 1) * LANES; x++) {
                any |= words[x] = others[x] & slots & -(int) (columns >>> x & 1);
            }
            live[strip] = any;
        }
    }

    /** Adds some slots of each of a multiple of 64 words to other words, rotated to the left. */
    public void move(int[] in, int from, int slots, int rotation, int[] out, int to, int count) {
        for (int i = 0; i < count; i++) {
            out[to + i] |= Integer.rotateLeft(in[from + i] & slots, rotation);
        }
    }

    /** For each of some sets of slots, adds to 64 counts the number of each word's bits there, but for some entries. */
    public void count(int[] words, int[] except, int[] sets, int setCount, int[] counts) {
        for (int set = 0; set < setCount; set++) {
            for (int x = 0; x < COLUMNS; x++) {
                counts[set * COLUMNS + x] += Integer.bitCount(words[x] & sets[set] & ~except[x / LANES]);
            }
        }
    }

    /** Sets the bits, at some live slots, of the cells whose codes lie in a range, ends included. */
    public void selectBetween(int[] codes, int[] live, int slots, int least, int greatest, int[] words) {
        for (int x = 0; x < COLUMNS; x++) {
            for (int left = live[x / LANES] & slots; left != 0; left &= left - 1) {
                long code = codes[Sheet.index(x, Integer.numberOfTrailingZeros(left))];
                words[x] |= left & -left & ~(int) ((code - least | greatest - code) >> 63);
            }
        }
    }

    /** Sets the bits of the cells whose values in a register are neither zero nor missing. */
    public void selectTrue(double[] register, int[] entries, int[] words) {
        for (int strip = 0, at = 0; strip < STRIPS; strip++) {
            for (int left = entries[strip]; left != 0; left &= left - 1) {
                for (int lane = 0; lane < LANES; lane++) {
                    words[strip * LANES + lane] |= Math.abs(register[at++]) > 0 ? left & -left : 0;
                }
            }
        }
    }

    private static Runnable warmUpTask(WordLoops loops) {
        int[] words = new int[2 * COLUMNS];
        int[] live = {0, 1, 0x1234, 0xff};
        int[] places = IntStream.range(0, COLUMNS)
                .map(x -> x < 40 ? x / 4 : 2 * x - 70)
                .toArray();
        int[] starts = {0, 0};
        int[][] lines = {words, words};
        int[] found = new int[STRIPS];
        int[] codes = new Sheet(COLUMNS).codes();
        double[] register = new double[codes.length];
        return () -> {
            loops.fill(0x1234, 3, 1, words);
            loops.intersect(words, words, words, found);
            loops.findLacking(words, words, found);
            loops.share(words, words, words, 0);
            loops.pick(words, starts, 0, 2, places, 3, 50, lines);
            loops.select(0x1234, 3, words, words, found);
            loops.move(words, 0, 7, 2, words, COLUMNS, COLUMNS);
            loops.count(words, live, live, STRIPS, codes);
            loops.selectBetween(codes, live, -1, 0, 1, words);
            loops.selectTrue(register, live, words);
        };
    }
}
