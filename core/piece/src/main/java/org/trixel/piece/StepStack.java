package org.trixel.piece;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.trixel.model.cells.IngestUnit;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.value.ByteAlignedCodes;
import org.trixel.piece.codec.value.FrameReader;

/**
 * Collects, for the {@link PieceCompactor}, the steps of all source patches that have exactly the same cells, and joins
 * those steps into as few patches as possible.
 */
final class StepStack {
    record Source(PieceBytes piece, PatchEntry patch, int frameCount) {
        byte[] block(int block) {
            return patch.readBlock(piece, block);
        }

        FrameReader frames(int block) {
            return new FrameReader(block(block), frameCount, patch.shape().cells());
        }
    }

    /** @param frame its place among the steps of its source */
    record Step(PatchSteps.Entry entry, Source source, int frame) {
        long time() {
            return ((IngestUnit.Step) entry.unit()).time();
        }
    }

    private final List<Step> steps = new ArrayList<>();

    void addAll(List<Step> more) {
        steps.addAll(more);
    }

    void writeTo(DerivedPiece piece, BlockStyle style) {
        for (List<Step> generation : generations()) {
            int patches = Math.ceilDiv(generation.size(), Patch.MAX_STEPS);
            Lists.partition(generation, Math.ceilDiv(generation.size(), patches))
                    .forEach(run -> piece.add(join(run, piece, style)));
        }
    }

    /**
     * A patch's times must rise, but a step that was replaced has the time of its successor. The first generation takes
     * the last added at each time, so that a scan of the newest version can skip the other generations.
     */
    private List<List<Step>> generations() {
        List<List<Step>> generations = new ArrayList<>();
        int depth = 0;
        for (Step step : steps.reversed().stream()
                .sorted(Comparator.comparingLong(Step::time))
                .toList()) {
            depth = !generations.isEmpty() && generations.getFirst().getLast().time() == step.time() ? depth + 1 : 0;
            if (depth == generations.size()) {
                generations.add(new ArrayList<>());
            }
            generations.get(depth).add(step);
        }
        return generations;
    }

    static EncodedPatch join(List<Step> run, DerivedPiece piece, BlockStyle style) {
        Source first = run.getFirst().source();
        PatchEntry like = first.patch();
        List<byte[]> blocks = new ArrayList<>();
        for (int block = 0; block < like.blockCount(); block++) {
            blocks.add(piece.count(
                    block < like.shape().leadingBlocks() ? verified(first.block(block)) : layer(run, block, style)));
        }
        return EncodedPatch.of(
                like.isOwned(),
                like.shape(),
                new PatchSteps(run.stream().map(Step::entry).toList()),
                blocks);
    }

    private static byte[] layer(List<Step> run, int block, BlockStyle style) {
        IdentityHashMap<Source, FrameReader> opened = new IdentityHashMap<>();
        List<byte[]> frames = run.stream()
                .map(step -> opened.computeIfAbsent(step.source(), source -> source.frames(block))
                        .at(step.frame()))
                .map(ByteAlignedCodes::narrowed)
                .toList();
        PatchShape shape = run.getFirst().source().patch().shape();
        return ByteAlignedCodes.toBlock(frames, shape.cells(), style.forRectangles(shape instanceof GridShape))
                .join();
    }

    private static byte[] verified(byte[] block) {
        ChecksummedBlock.verify(block);
        return block;
    }
}
