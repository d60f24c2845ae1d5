package org.trixel.piece.codec.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;

/**
 * Makes a layer's block from its frames, and pads their bit-packed codes to whole bytes if the block then compresses
 * better. Zstandard cannot see that codes repeat if they straddle bytes. So a block that it shrinks even so, as it does
 * those with few distinct values, is tried again with every offset widened to whole bytes. Readers need not know, since
 * a frame states its width.
 */
public final class ByteAlignedCodes {
    /** More bytes have to be decompressed at every scan, so a good part of the stored ones must be saved. */
    private static final double WORTHWHILE_SHARE = 0.85;

    /** Rain is zero in most cells, and is scanned for next to nothing there. So it is never predicted. */
    private static final double MAX_SHARE_OF_ZEROS = 0.25;

    private static final int MAX_WIDTH = Integer.SIZE;

    /**
     * {@link Differences} save a fifth to a half of a smooth field's bytes, and so speed up scans that wait for a disk.
     * They are off because a scan of such a field in memory takes up to twice as long. Turn them on, at all nodes alike,
     * if the data is far beyond memory and disks give under about 500 MB/s a core (journal/decisions/differences.md).
     */
    private static final boolean WRITES_DIFFERENCES = Boolean.getBoolean("trixel.differences");

    private ByteAlignedCodes() {}

    /** As {@link FrameEncoder#toBlockParts}, with the codes padded, predicted or as they are, whichever is shortest. */
    public static BlockParts toBlock(List<byte[]> frames, CellMask cells, BlockStyle style) {
        BlockParts joined = FrameEncoder.toBlockParts(frames);
        FrameReader stored = new FrameReader(joined.join(), frames.size(), cells);
        Optional<BlockParts> widened =
                ChecksummedBlock.isCompressed(joined) ? widenedIfShorter(joined, frames, stored) : Optional.empty();
        return predictedIfShorter(frames, stored, widened.orElse(joined).length(), style)
                .or(() -> widened)
                .map(other -> other.withBounds(FrameBounds.ofBlock(other.join(), frames.size(), cells)))
                .orElseGet(() -> joined.withBounds(FrameBounds.ofAll(stored, frames.size(), cells)));
    }

    private static Optional<BlockParts> predictedIfShorter(
            List<byte[]> frames, FrameReader stored, int length, BlockStyle style) {
        boolean wantsFewestBytes = style.wantsFewestBytes() || WRITES_DIFFERENCES;
        if (!(wantsFewestBytes || style.allowsStrips()) || !isDense(stored)) {
            return Optional.empty();
        }
        return style.allowsStrips()
                ? StripWriter.ifShorter(stored, length, wantsFewestBytes)
                : DifferenceEncoder.ifShorter(frames, stored, length);
    }

    private static boolean isDense(FrameReader stored) {
        long present = 0;
        long coded = 0;
        for (int frame = 0; frame < stored.count(); frame++) {
            present +=
                    stored.cells().count() - (stored.at(frame).hasMissing() ? BitStreams.count(stored.missing()) : 0);
            coded += stored.hasPlanes() ? 0 : stored.nonZeroCount();
        }
        return coded > 0 && coded >= (1 - MAX_SHARE_OF_ZEROS) * present;
    }

    private static Optional<BlockParts> widenedIfShorter(BlockParts block, List<byte[]> frames, FrameReader stored) {
        int saved = -block.length();
        int others = 0;
        for (int frame = 0; frame < frames.size(); frame++) {
            int length = frames.get(frame).length;
            saved += length;
            others += straddles(stored.at(frame)) ? stored.lengthBeforeCodes() : length;
        }
        // Unless more was saved than bitmaps and headers could give, the codes may well be noise.
        if (saved <= others / 2) {
            return Optional.empty();
        }
        List<byte[]> widened = new ArrayList<>();
        for (int frame = 0; frame < frames.size(); frame++) {
            widened.add(straddles(stored.at(frame)) ? widen(stored, frames.get(frame)) : frames.get(frame));
        }
        BlockParts other = widened.equals(frames) ? block : FrameEncoder.toBlockParts(widened);
        return other.length() < WORTHWHILE_SHARE * block.length() ? Optional.of(other) : Optional.empty();
    }

    /** Returns a stored frame without any padding of its codes, for a new block that will choose anew. */
    public static byte[] narrowed(FrameReader frame) {
        byte[] bytes = frame.toBytes();
        int width = frame.hasPlanes() ? 0 : frame.codes().width();
        if (width == 0 || width > MAX_WIDTH) {
            return bytes;
        }
        // Differences may be padded at the low end too, where the codes would otherwise not fit an int.
        if (frame.codes().largest() >>> width - 1 != 0 && width + frame.codes().shift() != Integer.SIZE) {
            return bytes;
        }
        long[] codes = new long[frame.nonZeroCount()];
        Arrays.setAll(codes, frame.codes()::get);
        ByteWriter out = new ByteWriter(bytes.length);
        out.write(Arrays.copyOf(bytes, frame.lengthBeforeCodes()));
        PackedCodes.write(codes, codes.length, out);
        return out.toByteArray();
    }

    /** Narrower codes stay as they are, since conditions are tested on whole words of them. */
    private static boolean straddles(FrameReader frame) {
        int width = frame.hasPlanes() ? 0 : frame.codes().width();
        return width > PackedCodes.MAX_MATCHED_WIDTH && width < MAX_WIDTH && width % Byte.SIZE != 0;
    }

    private static byte[] widen(FrameReader frame, byte[] bytes) {
        ByteWriter out = new ByteWriter(2 * bytes.length);
        out.write(Arrays.copyOf(bytes, frame.lengthBeforeCodes()));
        frame.codes().writeInWholeBytes(frame.nonZeroCount(), out);
        return out.toByteArray();
    }
}
