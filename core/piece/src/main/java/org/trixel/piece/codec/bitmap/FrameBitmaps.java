package org.trixel.piece.codec.bitmap;

import org.jspecify.annotations.Nullable;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.Damage;
import org.trixel.piece.codec.value.FrameEncoder;

/** The bitmaps of one frame after another, over the same cells. Not thread-safe. */
public final class FrameBitmaps {
    /** As a form: an array holds what is left of an earlier frame. */
    private static final int STALE = -1;

    private final Cells cells;
    private final long[] missing = new long[Bits.WORDS];
    private final long[] nonZero = new long[Bits.WORDS];
    private int missingForm = Bitmaps.EMPTY;
    private int nonZeroForm = Bitmaps.EMPTY;
    private @Nullable Planes planes;
    private boolean hasPlanes;

    public FrameBitmaps(Cells cells) {
        this.cells = cells;
    }

    /** How many {@link Planes} a frame has. The number stands where a frame without non-zeros has no use for a coding. */
    public static int planesIn(int flags) {
        return nonZeroFormIn(flags) == Bitmaps.EMPTY ? flags >> FrameEncoder.CODING_SHIFT : 0;
    }

    private static int nonZeroFormIn(int flags) {
        return flags >> FrameEncoder.NON_ZERO_SHIFT & Bitmaps.FORM_MASK;
    }

    public void read(ByteReader in, int flags) {
        int missingBefore = missingForm;
        int nonZeroBefore = nonZeroForm;
        missingForm = STALE;
        nonZeroForm = STALE;
        missingForm = read(in, flags & Bitmaps.FORM_MASK, missingBefore, missing);
        hasPlanes = planesIn(flags) > 0;
        if (hasPlanes) {
            planes = planes == null ? new Planes() : planes;
            planes.read(in, planesIn(flags), cells);
        } else {
            nonZeroForm = read(in, nonZeroFormIn(flags), nonZeroBefore, nonZero);
        }
    }

    private int read(ByteReader in, int form, int formBefore, long[] bitmap) {
        if (form > Bitmaps.FULL || form != formBefore) {
            Bitmaps.read(in, form, cells, bitmap);
        }
        return form;
    }

    public long[] missing() {
        return missing;
    }

    public long[] nonZero() {
        if (nonZeroForm == STALE) {
            planes.findNonZeros(nonZero);
            nonZeroForm = Bitmaps.PLAIN;
        }
        return nonZero;
    }

    public boolean hasMissing() {
        return missingForm != Bitmaps.EMPTY;
    }

    public boolean hasNonZeros() {
        return nonZeroForm != Bitmaps.EMPTY;
    }

    public boolean hasOnlyNonZeros() {
        return nonZeroForm == Bitmaps.FULL;
    }

    public int countNonZeros() {
        return switch (nonZeroForm) {
            case Bitmaps.EMPTY -> 0;
            case Bitmaps.FULL -> cells.count();
            default -> BitmapLoops.KERNELS.best().count(nonZero());
        };
    }

    /** Null unless the frame is stored so. */
    @Nullable
    public Planes planes() {
        return hasPlanes ? planes : null;
    }

    public void verify() {
        long both = 0;
        for (int word = 0; word < Bits.WORDS; word++) {
            both |= missing[word] & nonZero()[word];
        }
        Damage.check(both == 0, "a missing cell has a value");
    }
}
