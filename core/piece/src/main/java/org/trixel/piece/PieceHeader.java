package org.trixel.piece;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.PieceFormat;

/**
 * The parsed header of a piece, with the directory of its patches. {@code docs/reference/storage-format.md} describes it field by
 * field.
 *
 * @param isWhole false if patches that its reader did not need may have been left out
 * @param isUncut see {@link Piece#isUncut}
 * @param bytesRead to parse it
 * @param bytesHeld roughly its size in the heap, with all its indexes; summed as it is read, since every scan asks
 */
record PieceHeader(
        List<PatchSteps> stepLists,
        List<PatchEntry> patches,
        boolean isWhole,
        boolean isUncut,
        int bytesRead,
        long bytesHeld) {
    /** The magic, the version, the length of the rest, and its checksum. */
    static final int PREFIX_BYTES = 4 * Integer.BYTES;

    /** "TXPC" */
    static final int MAGIC = 0x43505854;

    /** "txpu". No checksum covers it, so it differs from the other in every byte. */
    static final int UNCUT_MAGIC = 0x75707874;

    private static final int BYTES_PER_PATCH = 400;

    static byte[] withPrefix(PieceFormat format, byte[] body) {
        ByteWriter out = new ByteWriter(PREFIX_BYTES + body.length + Long.BYTES);
        out.writeInt(MAGIC);
        out.writeInt(format.number());
        out.writeInt(body.length);
        out.writeInt(LittleEndian.checksum(body, 0, body.length));
        out.write(body);
        return out.toByteArray();
    }

    static PieceHeader read(PieceBytes bytes, int maxBytes) {
        return new HeaderReader(bytes, maxBytes, _ -> true, null).read();
    }

    /** Of a long directory, it keeps only the rectangles of a grid whose rows and columns are needed. */
    static PieceHeader readWithin(PieceBytes bytes, Predicate<PatchBox> isNeeded) {
        return new HeaderReader(bytes, Integer.MAX_VALUE, isNeeded, null).read();
    }

    /** Shows each patch with its steps as it is read, and keeps none. */
    static void forEachPatch(PieceBytes bytes, BiConsumer<PatchEntry, PatchSteps> visitor) {
        new HeaderReader(bytes, Integer.MAX_VALUE, _ -> true, visitor).read();
    }

    static long bytesOf(PatchEntry entry) {
        int perBlock = entry.blocks() instanceof DirectoryPage ? BlockIndex.BYTES_PER_BLOCK : Integer.BYTES;
        return BYTES_PER_PATCH + (long) perBlock * entry.blockCount();
    }

    PieceHeader unmarked() {
        return new PieceHeader(stepLists, patches, isWhole, false, bytesRead, bytesHeld);
    }
}
