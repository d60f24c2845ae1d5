package org.trixel.piece;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.value.FrameSlicer;
import org.trixel.piece.codec.value.ValueBlock;

/**
 * Copies some patches of a piece, at their visible steps, into a piece for an export's client to decode. No value is
 * decoded here. Unlike a {@link DerivedPiece} it is never stored, so it is not read back.
 */
public final class PieceExcerpt {
    private PieceExcerpt() {}

    /** Empty if there are no patches. The bytes are charged to the current {@link MemoryAccount}. */
    public static byte[] of(List<Patch> patches) {
        PieceWriter writer = new PieceWriter();
        FrameSlicer frames = new FrameSlicer(Patch.MAX_CELLS);
        for (Patch patch : patches) {
            PatchSlicer slicer = new PatchSlicer(patch, frames);
            PatchEntry entry = slicer.patch().entry;
            int[] steps = IntStream.range(0, patch.stepCount()).toArray();
            List<BlockParts> blocks = new ArrayList<>();
            for (int block = 0; block < entry.blockCount(); block++) {
                byte[] stored = slicer.blockOf(entry.shape().cells().words(), steps, block);
                // A client may be of a release that does not read strips.
                byte[] bytes = patch instanceof GridPatch
                        ? ValueBlock.withoutStrips(
                                stored, steps.length, entry.shape().cells())
                        : stored;
                MemoryAccount.current().add(MemoryUse.PIECES, 2L * bytes.length);
                blocks.add(BlockParts.of(bytes).withBounds(entry.bounds(slicer.patch().bytes, block)));
                YieldPoint.offer();
            }
            writer.add(new EncodedPatch(true, entry.shape(), slicer.units(steps), blocks));
        }
        return patches.isEmpty() ? new byte[0] : writer.toBytes();
    }
}
