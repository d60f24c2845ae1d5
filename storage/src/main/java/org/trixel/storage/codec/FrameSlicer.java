package org.trixel.storage.codec;

import java.util.Arrays;
import org.trixel.model.cells.Packing;

/**
 * Makes a frame of some cells of another, from its codes: no value is decoded, and coding and packing stay as they were.
 * It holds scratch space, so each thread needs its own.
 */
public final class FrameSlicer {
    private final long[] codes;
    private final long[] bitmap;
    private final ByteWriter out = new ByteWriter(256);

    public FrameSlicer(int maxCells) {
        codes = new long[maxCells];
        bitmap = new long[Bitmaps.words(maxCells) + 2];
    }

    /** Keeps the cells of a bitmap, which is laid out as {@link Frames#missing} is. They become {@code cells}. */
    public byte[] slice(Frames frame, long[] kept, Cells cells) {
        out.clear();
        out.writeByte(0);
        int flags = Bitmaps.write(compress(frame.missing(), kept), cells, out);
        flags |= Bitmaps.write(compress(frame.nonZero(), kept), cells, out) << FrameEncoder.NON_ZERO_SHIFT;
        int nonZeros = gatherCodes(frame, kept);
        if (nonZeros > 0) {
            flags |= frame.coding().ordinal() << FrameEncoder.CODING_SHIFT;
            if (frame.packing() instanceof Packing packing) {
                flags |= FrameEncoder.writePacking(packing, out);
            }
            PackedCodes.write(codes, nonZeros, out);
        }
        out.array()[0] = (byte) flags;
        return out.toByteArray();
    }

    private long[] compress(long[] bits, long[] kept) {
        Arrays.fill(bitmap, 0);
        for (int word = 0, cell = 0; word < Math.min(kept.length, Bits.WORDS); word++) {
            long some = Long.compress(bits[word], kept[word]);
            bitmap[cell >> 6] |= some << cell;
            bitmap[(cell >> 6) + 1] |= some >>> 1 >>> ~cell;
            cell += Long.bitCount(kept[word]);
        }
        return bitmap;
    }

    private int gatherCodes(Frames frame, long[] kept) {
        long[] nonZero = frame.nonZero();
        PackedCodes stored = frame.codes();
        int count = 0;
        for (int word = 0, rank = 0; word < Math.min(kept.length, Bits.WORDS); word++) {
            for (long ranks = Long.compress(kept[word], nonZero[word]); ranks != 0; ranks &= ranks - 1) {
                codes[count++] = stored.get(rank + Long.numberOfTrailingZeros(ranks));
            }
            rank += Long.bitCount(nonZero[word]);
        }
        return count;
    }
}
