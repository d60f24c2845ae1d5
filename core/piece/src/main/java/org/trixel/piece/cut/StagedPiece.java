package org.trixel.piece.cut;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.trixel.model.cells.IngestUnit;
import org.trixel.piece.PatchSteps;
import org.trixel.piece.PieceWriter;

/** The {@link StagedPatches} that will make one piece. */
final class StagedPiece implements PlannedPiece {
    /** At least what a piece's header has beside its lists of steps and its patches. */
    private static final int PREFIX_BYTES = 1 << 10;

    /** At least what a unit takes in a list of steps, without a granule's name. */
    private static final int UNIT_BYTES = 36;

    private final CutBudget budget;
    private final List<StagedPatches> patches = new ArrayList<>();
    private final Set<PatchSteps> stepLists = new LinkedHashSet<>();
    private long blockBytes;
    private int headerBytes = PREFIX_BYTES;

    private StagedPiece(CutBudget budget) {
        this.budget = budget;
    }

    /** Takes as many as fit, and at least one. */
    static StagedPiece takeFrom(Queue<StagedPatches> waiting, CutBudget budget) {
        StagedPiece piece = new StagedPiece(budget);
        while (!waiting.isEmpty() && piece.tryAdd(waiting.element())) {
            waiting.remove();
        }
        return piece;
    }

    @SuppressWarnings("ReferenceEquality") // Many patches in a row share one list, which is slow to hash.
    private boolean tryAdd(StagedPatches next) {
        boolean hasSteps =
                (!patches.isEmpty() && patches.getLast().steps() == next.steps()) || stepLists.contains(next.steps());
        int header = headerBytes + next.maxHeaderBytes(budget.layers()) + (hasSteps ? 0 : bytesOf(next.steps()));
        long blocks = blockBytes + next.maxBlockBytes(budget.layers());
        if (!patches.isEmpty() && (header > Batch.MAX_HEADER_BYTES || header + blocks >= budget.pieceBytes())) {
            return false;
        }
        patches.add(next);
        if (!hasSteps) {
            stepLists.add(next.steps());
        }
        headerBytes = header;
        blockBytes = blocks;
        return true;
    }

    List<StagedPatches> patches() {
        return patches;
    }

    Set<PatchSteps> stepLists() {
        return stepLists;
    }

    @Override
    public long maxBytes() {
        return headerBytes + blockBytes;
    }

    @Override
    public int maxHeaderBytes() {
        return headerBytes;
    }

    @Override
    public byte[] encode() {
        PieceWriter writer = new PieceWriter();
        // Frames that compress well take far more than the memory that was set aside, so those are read in turn.
        boolean isMeasured = patches.getFirst().encodedBytes().isPresent();
        ParallelLoop.range(patches.size(), isMeasured ? 0 : blockBytes / Float.BYTES)
                .mapToObj(index -> patches.get(index).encode(budget.layers()))
                .toList()
                .forEach(group -> group.forEach(writer::add));
        return writer.toBytes();
    }

    private static int bytesOf(PatchSteps steps) {
        return steps.entries().size() * UNIT_BYTES
                + (steps.entries().getFirst().unit() instanceof IngestUnit.Granule(String name)
                        ? name.getBytes(StandardCharsets.UTF_8).length
                        : 0);
    }
}
