package org.trixel.piece;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.codec.ChecksummedBlock;

/**
 * Compacts several pieces of the same tile and dataset into one. A holder runs it when the batches of many small
 * ingests are compacted, so that scans open fewer pieces.
 *
 * <p>Steps of the same cells are joined into patches as long as a bulk ingest's; a granule's patches stay as they are.
 * The same pieces, in the same order and style, give the same bytes. It holds the result and one
 * layer of one patch in memory, and charges the current {@link MemoryAccount}. A result too long for a
 * {@link DerivedPiece} is refused. Not thread-safe.
 */
public final class PieceCompactor {
    /** The new index of a unit that is to be left out. */
    public static final int LEFT_OUT = -1;

    /** A step of a patch, while it waits in its stack. */
    private static final int BYTES_PER_STEP = 80;

    /** A stack, and its key of row masks. */
    private static final int BYTES_PER_STACK = 1024;

    /** Patches with equal keys have the same cells, in the same order. */
    private record Cells(boolean isOwned, Place place, int blockCount) {}

    private sealed interface Place {}

    private record Rectangle(int firstRow, int firstColumn, List<Long> rowMasks) implements Place {}

    private record Scattered(PointShape shape, ByteBuffer positions) implements Place {}

    private final DerivedPiece compacted = new DerivedPiece();
    private final Map<Cells, StepStack> stacks = new LinkedHashMap<>();

    /** @param newIndex takes a unit's index in this piece, and gives that in the result or {@link #LEFT_OUT} */
    public void add(PieceBytes piece, IntUnaryOperator newIndex) {
        PieceHeader header = PieceHeader.read(piece, Integer.MAX_VALUE);
        if (header.isUncut()) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED, "A piece that was too large to cut cannot be compacted.");
        }
        MemoryAccount.current().add(MemoryUse.PATCHES, header.bytesHeld());
        for (PatchEntry patch : header.patches()) {
            PatchSteps steps = header.stepLists().get(patch.steps());
            List<StepStack.Step> kept = new ArrayList<>();
            StepStack.Source source =
                    new StepStack.Source(piece, patch, steps.entries().size());
            for (int frame = 0; frame < source.frameCount(); frame++) {
                PatchSteps.Entry old = steps.entries().get(frame);
                int index = newIndex.applyAsInt(old.index());
                if (index != LEFT_OUT) {
                    kept.add(new StepStack.Step(new PatchSteps.Entry(index, old.unit()), source, frame));
                }
            }
            expect(source, kept);
            if (!kept.isEmpty() && steps.isGranule()) {
                compacted.add(
                        copy(source, new PatchSteps(List.of(kept.getFirst().entry()))));
            } else if (!kept.isEmpty()) {
                MemoryAccount.current().add(MemoryUse.PATCHES, (long) BYTES_PER_STEP * kept.size());
                stacks.computeIfAbsent(cellsOf(source), PieceCompactor::newStack)
                        .addAll(kept);
            }
        }
    }

    /** Call it once, at the end. The piece may have no patch. */
    public byte[] toBytes(BlockStyle style) {
        stacks.values().forEach(stack -> stack.writeTo(compacted, style));
        return compacted.toBytes();
    }

    private void expect(StepStack.Source source, List<StepStack.Step> kept) {
        if (kept.isEmpty()) {
            return;
        }
        PatchEntry patch = source.patch();
        CellHashes hashes = CellHashes.of(source.piece(), patch, source.frameCount());
        for (StepStack.Step step : kept) {
            compacted.expect(
                    hashes.digest(patch.isOwned(), patch.shape().cells().words(), step.frame(), step.entry()));
        }
    }

    private static StepStack newStack(Cells cells) {
        int positions =
                cells.place() instanceof Scattered points ? points.positions().capacity() : 0;
        MemoryAccount.current().add(MemoryUse.PATCHES, BYTES_PER_STACK + positions);
        return new StepStack();
    }

    private EncodedPatch copy(StepStack.Source source, PatchSteps steps) {
        PatchEntry patch = source.patch();
        List<byte[]> blocks = IntStream.range(0, patch.blockCount())
                .mapToObj(source::block)
                .map(compacted::count)
                .toList();
        blocks.forEach(ChecksummedBlock::verify);
        return EncodedPatch.of(patch.isOwned(), patch.shape(), steps, blocks);
    }

    private static Cells cellsOf(StepStack.Source source) {
        PatchEntry patch = source.patch();
        Place place = switch (patch.shape()) {
            case GridShape grid ->
                new Rectangle(
                        grid.firstRow(),
                        grid.firstColumn(),
                        IntStream.range(0, GridPatch.ROWS)
                                .mapToObj(grid::rowMask)
                                .toList());
            case PointShape points -> new Scattered(points, ByteBuffer.wrap(source.block(0)));
        };
        return new Cells(patch.isOwned(), place, patch.blockCount());
    }
}
