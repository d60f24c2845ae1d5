package org.trixel.compute.match.swath;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.match.search.VicinitySearch;
import org.trixel.piece.Patch;

/**
 * A join index for {@code nearest}: the partner of each cell of one driving patch. It is run-length encoded, since
 * neighbouring cells often share their partner. Immutable.
 */
public final class JoinMap {
    /** So that a patch's number and a cell there fit in two bytes, with number 0 for no partner. */
    private static final int MAX_PATCHES = Character.MAX_VALUE / Patch.MAX_CELLS;

    private static final int SPARE = 16;

    private final long[] starts;
    private final char[] partners;

    private final int[] patches;
    private final boolean lacksPartners;

    private JoinMap(long[] starts, char[] partners, int[] patches, boolean lacksPartners) {
        this.starts = starts;
        this.partners = partners;
        this.patches = patches;
        this.lacksPartners = lacksPartners;
    }

    /**
     * Null if the partners lie in too many patches.
     *
     * @param found as {@link VicinitySearch#search} gives them, but none open; it is overwritten
     */
    static @Nullable JoinMap of(int[] found, int count, int nearCount) {
        long[] starts = new long[Math.ceilDiv(count, Long.SIZE)];
        int runs = 0;
        for (int word = 0, last = VicinitySearch.OPEN; word < starts.length; word++) {
            long bits = 0;
            int end = Math.min(count, (word + 1) * Long.SIZE);
            for (int cell = word * Long.SIZE; cell < end; cell++) {
                long isNew = -Integer.toUnsignedLong(found[cell] ^ last) & Long.MIN_VALUE;
                last = found[cell];
                found[runs] = last;
                bits = bits >>> 1 | isNew;
                runs += (int) (isNew >>> 63);
            }
            starts[word] = bits >>> -end;
        }
        return numbered(starts, found, runs, nearCount);
    }

    private static @Nullable JoinMap numbered(long[] starts, int[] found, int runs, int nearCount) {
        int[] numbers = new int[nearCount];
        int[] patches = new int[nearCount];
        char[] partners = new char[1 + runs + SPARE];
        int used = 0;
        boolean lacksPartners = false;
        for (int run = 0; run < runs; run++) {
            if (found[run] == VicinitySearch.NONE) {
                lacksPartners = true;
                continue;
            }
            int patch = found[run] / Patch.MAX_CELLS;
            if (numbers[patch] == 0) {
                patches[used] = patch;
                numbers[patch] = ++used;
            }
            partners[1 + run] = (char) (numbers[patch] * Patch.MAX_CELLS + found[run] % Patch.MAX_CELLS);
        }
        return used > MAX_PATCHES ? null : new JoinMap(starts, partners, Arrays.copyOf(patches, used), lacksPartners);
    }

    /** A bit for each driving cell that starts a run. The caller must not change it. */
    public long[] starts() {
        return starts;
    }

    /**
     * By run from 1 on, with a vector to spare: the number of the partner's patch times {@link Patch#MAX_CELLS}, plus
     * its cell there; or 0. The caller must not change it.
     */
    public char[] partners() {
        return partners;
    }

    /** How many patches hold a partner. They are numbered from 1. */
    public int patchCount() {
        return patches.length;
    }

    /** A numbered patch's place among the patches that were searched. */
    public int patch(int number) {
        return patches[number - 1];
    }

    public boolean lacksPartners() {
        return lacksPartners;
    }

    int bytes() {
        return 96 + Long.BYTES * starts.length + Character.BYTES * partners.length + Integer.BYTES * patches.length;
    }
}
