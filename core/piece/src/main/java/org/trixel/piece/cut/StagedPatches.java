package org.trixel.piece.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.EncodedPatch;
import org.trixel.piece.PatchShape;
import org.trixel.piece.PatchSteps;
import org.trixel.piece.PointShape;
import org.trixel.piece.PointWriter;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.codec.value.ByteAlignedCodes;

/**
 * The patches of one {@link PatchGroup} at a run of steps, whose frames are still in the {@link Spool}. All that a
 * batch says of them is known without reading those.
 *
 * @param index the group's, in its band and so in the records
 * @param frames for each of the steps
 * @param positions if the patches are of points
 * @param encodedBytes what their blocks take, if they have been {@link #measured}
 */
record StagedPatches(
        PatchGroup group,
        int index,
        boolean isOwned,
        PatchSteps steps,
        List<SpooledRecords> frames,
        @Nullable SpooledRecords positions,
        BlockStyle style,
        OptionalInt encodedBytes) {
    /** At least what a block adds to its frames and their lengths. */
    static final int BLOCK_BYTES = 64;

    /** At least what a block takes in a piece's header. */
    private static final int BLOCK_ENTRY_BYTES = 24;

    /** At least what they add to a piece's header, without their list of steps. */
    int maxHeaderBytes(int layers) {
        return group.shapeBytes() + blocks(layers) * BLOCK_ENTRY_BYTES;
    }

    /** At least what their blocks take. */
    long maxBlockBytes(int layers) {
        if (encodedBytes.isPresent()) {
            return (long) blocks(layers) * BLOCK_BYTES + encodedBytes.getAsInt();
        }
        long bytes = (long) blocks(layers) * BLOCK_BYTES + (positions == null ? 0 : positions.size(index));
        for (SpooledRecords step : frames) {
            bytes += step.size(index);
        }
        return bytes;
    }

    /** Encodes them once, only to learn their size. */
    StagedPatches measured(int layers) {
        int bytes = encode(layers).stream().mapToInt(EncodedPatch::size).sum();
        return new StagedPatches(group, index, isOwned, steps, frames, positions, style, OptionalInt.of(bytes));
    }

    /** Reads the frames, and joins those of each patch and layer into a block. */
    List<EncodedPatch> encode(int layers) {
        YieldPoint.offer();
        List<List<byte[]>> byStep =
                frames.stream().map(step -> step.read(index)).toList();
        List<byte[]> points = positions == null ? List.of() : positions.read(index);
        List<EncodedPatch> patches = new ArrayList<>();
        for (PatchShape shape : group.shapes()) {
            List<BlockParts> blocks = new ArrayList<>(layers);
            for (int layer = 0; layer < layers; layer++) {
                int frame = patches.size() * layers + layer;
                blocks.add(ByteAlignedCodes.toBlock(
                        byStep.stream().map(step -> step.get(frame)).toList(),
                        shape.cells(),
                        style.forRectangles(positions == null)));
            }
            patches.add(
                    shape instanceof PointShape ofPoints
                            ? new PointWriter.Encoded(ofPoints, points.get(patches.size()))
                                    .toPatch(
                                            isOwned,
                                            steps,
                                            blocks.stream()
                                                    .map(BlockParts::join)
                                                    .toList())
                            : new EncodedPatch(isOwned, shape, steps, blocks));
        }
        return patches;
    }

    private int blocks(int layers) {
        return group.shapes().size() * (layers + (positions == null ? 0 : 1));
    }
}
