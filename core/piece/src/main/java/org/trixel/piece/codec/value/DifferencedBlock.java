package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.bitmap.FrameBitmaps;

/**
 * Expands the content of a block that has {@link Differences} to that of a plain one, whose offsets are whole bytes. So
 * nothing else that reads frames needs to know of differences. {@link DifferenceEncoder} writes such a content.
 */
final class DifferencedBlock {
    /** A plain content begins with the length of a frame, which is never this. */
    static final int MARK = 0;

    private DifferencedBlock() {}

    /** Takes the content of a block of either kind, and returns it plain. */
    static ByteReader open(ByteReader in, BlockBuffer block, int frameCount, CellMask cells) {
        int start = in.skip(0);
        int end = start + in.remaining();
        if (start == end || in.array()[start] != MARK) {
            return in;
        }
        byte[] stored = in.array().length >= end + Differences.SPARE_BYTES
                ? in.array()
                : Arrays.copyOf(in.array(), end + Differences.SPARE_BYTES);
        return expand(new ByteReader(stored, start + 1, end), frameCount, cells, block);
    }

    private static ByteReader expand(ByteReader in, int frameCount, CellMask cells, BlockBuffer block) {
        int lengthsStart = in.skip(0);
        int[] lengths = new int[frameCount];
        int total = 0;
        for (int frame = 0; frame < frameCount; frame++) {
            lengths[frame] = in.readBetween(1, ChecksummedBlock.MAX_BYTES - total);
            total += lengths[frame];
        }
        int at = in.skip(0) - lengthsStart;
        // A frame's multiples of a step are expanded in place, as ints.
        byte[] out = block.expanded(at + total + cells.count() * Integer.BYTES);
        System.arraycopy(in.array(), lengthsStart, out, 0, at);
        FrameBitmaps bitmaps = new FrameBitmaps(cells);
        Differences differences = new Differences(block.scratch(Differences.scratchFor(cells.count())));
        for (int length : lengths) {
            int headLength = in.readBetween(1, length);
            int headStart = in.skip(headLength);
            System.arraycopy(in.array(), headStart, out, at, headLength);
            if (headLength < length) {
                ByteReader frame = new ByteReader(out, at, at + length);
                int flags = frame.readByte();
                bitmaps.read(frame, flags);
                Corruption.check(bitmaps.planes() == null, "a frame has planes and differences");
                frame.skip((flags & FrameEncoder.PACKED_FLAG) == 0 ? 0 : 2 * Double.BYTES);
                int count = bitmaps.countNonZeros();
                PackedCodes codes = PackedCodes.read(frame, count);
                frame.expectEnd();
                Corruption.check(codes.start() == at + headLength, "a frame's differences are out of place");
                int lift = in.readBetween(0, Integer.SIZE - 1);
                differences.read(in.readPart(), count);
                fill(codes, count, lift, differences, bitmaps.nonZero());
            }
            at += length;
        }
        in.expectEnd();
        return new ByteReader(out, 0, at);
    }

    private static void fill(PackedCodes codes, int count, int lift, Differences differences, long[] cells) {
        int size = codes.width() / Byte.SIZE;
        Corruption.check(
                codes.width() % Byte.SIZE == 0 && size > 0 && codes.width() + codes.shift() <= Integer.SIZE,
                "differences stand for codes of a bad width");
        DifferenceLoops loops = DifferenceLoops.KERNELS.best();
        Quantiser quantiser = differences.quantiser;
        differences.checkEnd(loops.sum(differences), count);
        differences.findRowConstants(cells);
        loops.addRows(differences, cells, lift, quantiser == null ? size : Integer.BYTES, codes.bytes(), codes.start());
        if (quantiser != null) {
            loops.toOffsets(quantiser, count, (int) codes.base(), codes.shift(), size, codes.bytes(), codes.start());
        }
    }
}
