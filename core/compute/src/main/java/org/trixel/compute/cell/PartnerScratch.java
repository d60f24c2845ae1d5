package org.trixel.compute.cell;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockBuffer;

/**
 * The arrays in which {@link PartnerGrid}s test conditions, kept from one tile to the next. They stay in the processor's
 * caches, as fresh ones would not. Not thread-safe.
 */
public final class PartnerScratch {
    private static final int MAX_WORDS = 1 << 16;

    private final BlockBuffer buffer = new BlockBuffer();
    private final List<long[]> arrays = new ArrayList<>();
    private int words;
    private int lent;

    /** Takes back all arrays. */
    public void leaveTile() {
        lent = 0;
    }

    /** An array that begins with so many zeros. */
    long[] zeros(int length) {
        if (lent < arrays.size() && arrays.get(lent).length >= length) {
            Arrays.fill(arrays.get(lent), 0, length, 0);
            return arrays.get(lent++);
        }
        long[] fresh = new long[length];
        if (length <= MAX_WORDS - words) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, (long) Long.BYTES * length);
            words += length;
            arrays.add(lent++, fresh);
        }
        return fresh;
    }

    /** Valid until the next is read. */
    Layer read(Patch patch, int layer) {
        int before = buffer.capacity();
        Layer values = patch.layer(layer, buffer);
        MemoryAccount.current().add(MemoryUse.FORMULAS, buffer.capacity() - before);
        return values;
    }
}
