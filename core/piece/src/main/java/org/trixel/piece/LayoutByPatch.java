package org.trixel.piece;

import java.util.List;
import java.util.function.Consumer;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.Corruption;

/** Reads format 3, in which the header lists every patch, and the blocks follow patch by patch. */
final class LayoutByPatch {
    private static final int OWNED = 1;
    private static final int POINTS = 2;

    private LayoutByPatch() {}

    /** A patch spelt out in full, by which headers of either format are measured. */
    static void writeEntry(EncodedPatch patch, byte[] shape, int steps, ByteWriter out) {
        out.writeVarint((patch.isOwned() ? OWNED : 0) | (patch.shape() instanceof PointShape ? POINTS : 0));
        out.writeVarint(steps);
        out.write(shape);
        out.writeVarint(patch.blocks().size());
        patch.blocks().forEach(block -> out.writeVarint(block.length()));
    }

    /** Reads the rest of a header, which ends at {@code headerEnd} in the piece. */
    static void read(
            ByteReader in, List<PatchSteps> stepLists, int headerEnd, int pieceLength, Consumer<PatchEntry> visitor) {
        int end = headerEnd;
        while (in.remaining() > 0) {
            int flags = in.readBetween(0, OWNED | POINTS);
            int steps = in.readBetween(0, stepLists.size() - 1);
            PatchShape shape = (flags & POINTS) == 0 ? GridShape.read(in) : PointShape.read(in);
            PatchEntry.checkSuit(shape, stepLists.get(steps));
            int[] starts = new int[in.readBetween(shape.leadingBlocks(), in.remaining()) + 1];
            starts[0] = end;
            for (int block = 1; block < starts.length; block++) {
                int length = in.readBetween(ChecksummedBlock.TRAILER_BYTES, ChecksummedBlock.MAX_BYTES);
                Corruption.check(length <= pieceLength - end, "it is cut short");
                end += length;
                starts[block] = end;
            }
            visitor.accept(new PatchEntry((flags & OWNED) != 0, shape, steps, new BlockTable.Listed(starts), 0));
        }
        Corruption.check(end == pieceLength, "it is longer than its header says");
    }
}
