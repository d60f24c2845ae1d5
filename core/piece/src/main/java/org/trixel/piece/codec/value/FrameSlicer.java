package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.BitmapCodec;
import org.trixel.piece.codec.bitmap.CellMask;

/**
 * Copies a subset of a frame's cells into a new frame, for tile splits and halo supplements. It copies codes and
 * decodes no value, so the frame's coding, scale and offset stay as they were. It holds scratch space, so each thread
 * needs its own.
 */
public final class FrameSlicer {
    private final long[] codes;
    private final long[] missing;
    private final long[] nonZero;
    private final FrameWriter writer = new FrameWriter();

    public FrameSlicer(int maxCells) {
        codes = new long[maxCells];
        missing = new long[BitmapCodec.words(maxCells) + 2];
        nonZero = new long[missing.length];
    }

    /** Keeps the cells of a bitmap, which is laid out as {@link FrameReader#missing} is. They become {@code cells}. */
    public byte[] slice(FrameReader frame, long[] kept, CellMask cells) {
        ByteWriter out =
                writer.begin(compress(frame.missing(), kept, missing), compress(frame.nonZero(), kept, nonZero), cells);
        int flags = 0;
        int nonZeros = gatherCodes(frame, kept);
        if (nonZeros > 0) {
            flags |= frame.coding().ordinal() << FrameEncoder.CODING_SHIFT;
            Packing packing = frame.packing();
            if (packing != null) {
                flags |= FrameEncoder.writePacking(packing, out);
            }
            PackedCodes.write(codes, nonZeros, out);
        }
        return writer.end(flags);
    }

    private static long[] compress(long[] bits, long[] kept, long[] bitmap) {
        Arrays.fill(bitmap, 0);
        for (int word = 0, cell = 0; word < Math.min(kept.length, BitStreams.WORDS); word++) {
            long some = Long.compress(bits[word], kept[word]);
            bitmap[cell >> 6] |= some << cell;
            bitmap[(cell >> 6) + 1] |= some >>> 1 >>> ~cell;
            cell += Long.bitCount(kept[word]);
        }
        return bitmap;
    }

    private int gatherCodes(FrameReader frame, long[] kept) {
        long[] coded = frame.nonZero();
        PackedCodes stored = frame.codes();
        int count = 0;
        for (int word = 0, rank = 0; word < Math.min(kept.length, BitStreams.WORDS); word++) {
            for (long ranks = Long.compress(kept[word], coded[word]); ranks != 0; ranks &= ranks - 1) {
                codes[count++] = stored.get(rank + Long.numberOfTrailingZeros(ranks));
            }
            rank += Long.bitCount(coded[word]);
        }
        return count;
    }
}
