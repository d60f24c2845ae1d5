package org.trixel.piece.codec.bitmap;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.Corruption;

/**
 * Decodes the bitmaps of missing and non-zero cells, or the {@link BitPlanes}, of one frame after another for a
 * {@code FrameReader}. It reuses its arrays, and does not refill a bitmap that stays empty or full. Not thread-safe.
 */
public final class FrameBitmaps {
    /** Where a frame's flags hold the form of its non-zero bitmap. The form of its missing bitmap is below that. */
    public static final int NON_ZERO_SHIFT = BitmapCodec.FORM_BITS;
    /** Where a frame's flags hold the coding of its values, or else the number of its {@link BitPlanes}. */
    public static final int CODING_SHIFT = 2 * BitmapCodec.FORM_BITS;

    /** As a form: an array holds what is left of an earlier frame. */
    private static final int STALE = -1;

    /** Most blocks have no missing cell, and most of a halo's are never decoded, so arrays are made only when needed. */
    private static final long[] NO_CELLS = new long[BitStreams.WORDS];

    private final CellMask cells;
    private long[] missing = NO_CELLS;
    private long[] nonZero = NO_CELLS;
    private int missingForm = BitmapCodec.EMPTY;
    private int nonZeroForm = BitmapCodec.EMPTY;
    private @Nullable BitPlanes planes;
    private boolean hasPlanes;

    public FrameBitmaps(CellMask cells) {
        this.cells = cells;
    }

    /**
     * How many {@link BitPlanes} a frame has. The number stands where a frame without non-zeros has no use for a
     * coding.
     */
    public static int planesIn(int flags) {
        return nonZeroFormIn(flags) == BitmapCodec.EMPTY ? flags >> CODING_SHIFT : 0;
    }

    public static int nonZeroFormIn(int flags) {
        return flags >> NON_ZERO_SHIFT & BitmapCodec.FORM_MASK;
    }

    @SuppressWarnings("ReferenceEquality") // NO_CELLS is a sentinel.
    public void read(ByteReader in, int flags) {
        int missingBefore = missingForm;
        int nonZeroBefore = nonZeroForm;
        missingForm = STALE;
        nonZeroForm = STALE;
        if ((flags & BitmapCodec.FORM_MASK) != BitmapCodec.EMPTY && missing == NO_CELLS) {
            missing = new long[BitStreams.WORDS];
        }
        if (nonZero == NO_CELLS) {
            nonZero = new long[BitStreams.WORDS];
        }
        missingForm = read(in, flags & BitmapCodec.FORM_MASK, missingBefore, missing);
        hasPlanes = planesIn(flags) > 0;
        if (hasPlanes) {
            planes = planes == null ? new BitPlanes() : planes;
            planes.read(in, planesIn(flags), cells);
        } else {
            nonZeroForm = read(in, nonZeroFormIn(flags), nonZeroBefore, nonZero);
        }
    }

    private int read(ByteReader in, int form, int formBefore, long[] bitmap) {
        if (form > BitmapCodec.FULL || form != formBefore) {
            BitmapCodec.read(in, form, cells, bitmap);
        }
        return form;
    }

    /** As if the frame had no other bitmap. */
    public void readMissing(ByteReader in, int flags) {
        read(in, flags & BitmapCodec.FORM_MASK);
    }

    public long[] missing() {
        return missing;
    }

    public long[] nonZero() {
        if (nonZeroForm == STALE) {
            requireNonNull(planes).findNonZeros(nonZero);
            nonZeroForm = BitmapCodec.PLAIN;
        }
        return nonZero;
    }

    public boolean hasMissing() {
        return missingForm != BitmapCodec.EMPTY;
    }

    public boolean hasNonZeros() {
        return nonZeroForm != BitmapCodec.EMPTY;
    }

    public boolean hasOnlyNonZeros() {
        return nonZeroForm == BitmapCodec.FULL;
    }

    public int countNonZeros() {
        return switch (nonZeroForm) {
            case BitmapCodec.EMPTY -> 0;
            case BitmapCodec.FULL -> cells.count();
            default -> BitmapLoops.KERNELS.best().count(nonZero());
        };
    }

    /** Null unless the frame is stored so. */
    @Nullable
    public BitPlanes planes() {
        return hasPlanes ? planes : null;
    }

    public void verify() {
        long both = 0;
        for (int word = 0; word < BitStreams.WORDS; word++) {
            both |= missing[word] & nonZero()[word];
        }
        Corruption.check(both == 0, "a missing cell has a value");
    }
}
