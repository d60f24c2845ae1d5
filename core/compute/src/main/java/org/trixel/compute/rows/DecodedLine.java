package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.List;
import org.trixel.compute.rows.loops.RegisterLoops;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/** The codes of one line of a stored layer, and which of its cells have values. */
final class DecodedLine {
    static final int BYTES = Integer.BYTES * (COLUMNS * Slots.MAX + COLUMNS);

    private static final double[] ZEROS = new double[LANES];
    private static final int[] NO_OFFSETS = new int[Slots.MAX];

    final Sheet sheet = new Sheet(COLUMNS);

    /** A word for each column. */
    final int[] valid = new int[COLUMNS];

    /** For each strip, the slots that have codes. Valid cells are +0 at the others that were asked for. */
    final int[] live = new int[STRIPS];

    /** Only in a copy: for each strip, the slots at which a cell of the patch is missing. */
    final int[] gaps = new int[STRIPS];

    /** Likewise, of all the patch's values. */
    ValueSpan span = ValueSpan.EMPTY;

    List<Coding> codings = List.of();

    /** As {@link RegisterLoops#widen}, for any slots that were asked for. The words may have only valid cells. */
    void widen(int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        RegisterLoops loops = RegisterLoops.best();
        int coded = slots & live[x / LANES];
        for (int i = 0; i < codings.size(); i++) {
            Coding coding = codings.get(i);
            if ((coded & coding.slots()) != 0) {
                int[] lows = coding.kind() == Coding.Kind.DOUBLE ? sheet.lows() : sheet.codes();
                loops.widen(coding, sheet.codes(), lows, words, x, coded & coding.slots(), among, out, to, stride);
            }
        }
        if (coded != slots) {
            widenZeros(words, x, slots & ~coded, among, out, to, stride);
        }
    }

    static void widenZeros(int[] words, int x, int slots, int among, double[] out, int to, int stride) {
        RegisterLoops.best().copy(ZEROS, 0, NO_OFFSETS, words, x, slots, among, out, to, stride);
    }

    void copyFrom(DecodedLine other) {
        codings = other.codings;
        System.arraycopy(other.valid, 0, valid, 0, COLUMNS);
        boolean hasLows = false;
        for (int i = 0; i < codings.size(); i++) {
            hasLows |= codings.get(i).kind() == Coding.Kind.DOUBLE;
        }
        for (int strip = 0; strip < STRIPS; strip++) {
            live[strip] = other.live[strip];
            if (live[strip] != 0) {
                int from = Sheet.index(strip * LANES, Integer.numberOfTrailingZeros(live[strip]));
                int length = Sheet.index(strip * LANES, Slots.MAX - Integer.numberOfLeadingZeros(live[strip])) - from;
                System.arraycopy(other.sheet.codes(), from, sheet.codes(), from, length);
                if (hasLows) {
                    System.arraycopy(other.sheet.lows(), from, sheet.lows(), from, length);
                }
            }
        }
    }
}
