package org.trixel.compute.rows;

import static java.util.Objects.requireNonNull;
import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import org.jspecify.annotations.Nullable;
import org.trixel.compute.rows.loops.WordLoops;
import org.trixel.piece.GridPatch;
import org.trixel.piece.RowBuffer;
import org.trixel.piece.rows.RowSource;

/**
 * Reads one layer of a patch in step with a {@link Line}. It does nothing until it is asked, so a layer that the filter
 * makes unnecessary is never read, and a line is decoded only at the slots that it still keeps by then.
 */
final class LayerCursor implements Operand {
    private static final int[] NO_GAPS = new int[STRIPS];

    private final Line line;
    private final RowBuffer buffer = new RowBuffer();
    private final DecodedLine decoded = new DecodedLine();
    private final int[] kept = new int[COLUMNS];
    private @Nullable GridPatch patch;
    private @Nullable RowSource source;
    private int layer;
    private int steps;
    private boolean mayHaveMissing;
    private boolean isStarted;
    private long movedStamp;
    private long validStamp;
    private long decodedStamp;

    LayerCursor(Line line) {
        this.line = line;
    }

    /** Before the first line. The patch's slots must be the line's, and the steps are bits of stored ones. */
    @SuppressWarnings("ReferenceEquality") // The very same patch need not be opened again.
    void enter(GridPatch nextPatch, int nextLayer, int nextSteps) {
        source = nextPatch == patch && nextLayer == layer && nextSteps == steps ? source : null;
        patch = nextPatch;
        layer = nextLayer;
        steps = nextSteps;
        isStarted = false;
    }

    /** Lets go of the patch, since a scan may wait long for its next tile. */
    void leave() {
        patch = null;
        source = null;
    }

    int bytesHeld() {
        return buffer.bytesHeld();
    }

    RowSource source() {
        if (source == null) {
            source = requireNonNull(patch)
                    .rows(layer, Integer.compress(steps, patch.slots().visible()), buffer);
            decoded.codings = source.codings();
            mayHaveMissing = source.mayHaveMissing();
        }
        return source;
    }

    @Override
    public boolean mayHaveMissing() {
        var _ = source();
        return mayHaveMissing;
    }

    @Override
    public int[] valid() {
        if (validStamp != line.stamp) {
            atLine().findValid(decoded.valid);
            validStamp = line.stamp;
        }
        return decoded.valid;
    }

    /** The source, at the current line. */
    RowSource atLine() {
        RowSource rows = source();
        if (movedStamp != line.stamp) {
            if (!isStarted) {
                rows.start(decoded.sheet, 0);
                isStarted = true;
            }
            rows.moveTo(line.number);
            movedStamp = line.stamp;
        }
        return rows;
    }

    /** Those of some of the patch's cells that have values: the very same words, or else these others. */
    int[] keptOf(int[] words, int[] others) {
        if (!mayHaveMissing()) {
            return words;
        }
        WordLoops.best().share(words, valid(), others, 0);
        return others;
    }

    DecodedLine decode() {
        if (decodedStamp != line.stamp) {
            System.arraycopy(line.live, 0, decoded.live, 0, STRIPS);
            atLine().decode(decoded.live);
            decodedStamp = line.stamp;
        }
        return decoded;
    }

    @Override
    public int[] live() {
        return decode().live;
    }

    @Override
    public int[] gaps() {
        return NO_GAPS;
    }

    @Override
    public void write(int[] entries, double[] register) {
        int[] words = keptOf(line.keep, kept);
        var _ = decode();
        for (int strip = 0, to = 0; strip < STRIPS; to += LANES * Integer.bitCount(entries[strip++])) {
            if (entries[strip] != 0) {
                decoded.widen(words, strip * LANES, entries[strip], entries[strip], register, to, LANES);
            }
        }
    }
}
