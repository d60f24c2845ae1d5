package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.List;
import java.util.stream.IntStream;
import org.trixel.compute.rows.loops.RegisterLoops;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/** The codes of one line of a stored layer, and which of its cells have values. */
final class DecodedLine {
    static final int BYTES = Integer.BYTES * (COLUMNS * Slots.MAX + COLUMNS);

    /** Words that keep every cell. */
    static final int[] ALL = IntStream.generate(() -> -1).limit(COLUMNS).toArray();

    private static final double[] ZEROS = new double[LANES];
    private static final int[] NO_OFFSETS = new int[Slots.MAX];

    final Sheet sheet = new Sheet(COLUMNS);

    /** A word for each column. */
    final int[] valid = new int[COLUMNS];

    /** For each strip, the slots that have codes. Valid cells are +0 at the others that were asked for. */
    final int[] live = new int[STRIPS];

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
}
