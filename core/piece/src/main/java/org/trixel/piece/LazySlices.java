package org.trixel.piece;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.codec.value.FrameSlicer;

/**
 * A piece of slices of another's patches, whose blocks are sliced only as they are read. So it may stand for a piece of
 * any size, and takes only the heap of its header. Its blocks have numbers in place of offsets. Thread-safe once all
 * slices are added.
 */
public final class LazySlices implements PieceBytes {
    @SuppressWarnings("ArrayRecordComponent") // Private, and never compared or hashed.
    private record Slice(StoredPatch patch, long[] cells, int[] steps) {}

    private final NavigableMap<Integer, Slice> byFirstBlock = new TreeMap<>();
    private final List<PatchSteps> stepLists = new ArrayList<>();
    private final List<PatchEntry> entries = new ArrayList<>();
    private boolean mayHaveStrips;
    private int blocks;
    private long bytesHeld;

    /** Takes what {@link PatchSlicer#slice} does. */
    public void add(boolean isOwned, long[] cells, int[] steps, PatchSlicer slicer) {
        mayHaveStrips |= slicer.patch() instanceof GridPatch grid && grid.mayHaveStrips();
        int first = blocks;
        blocks += slicer.patch().entry.blockCount();
        PatchSteps units = slicer.units(steps);
        if (stepLists.isEmpty() || !stepLists.getLast().equals(units)) {
            stepLists.add(units);
        }
        entries.add(new PatchEntry(
                isOwned,
                slicer.shapeOf(cells),
                stepLists.size() - 1,
                new BlockTable.Listed(IntStream.rangeClosed(first, blocks).toArray()),
                0));
        byFirstBlock.put(first, new Slice(slicer.patch(), cells, steps));
        // Its own entry, and that of the patch which it is a slice of.
        bytesHeld += 2 * PieceHeader.bytesOf(entries.getLast());
        MemoryAccount.current().raiseTo(MemoryUse.HEADER, bytesHeld);
    }

    public Piece toPiece() {
        return new Piece(this, new PieceHeader(stepLists, entries, true, false, mayHaveStrips, 0, bytesHeld));
    }

    byte[] block(int number) {
        Map.Entry<Integer, Slice> found = requireNonNull(byFirstBlock.floorEntry(number));
        Slice slice = found.getValue();
        return new PatchSlicer((Patch) slice.patch(), new FrameSlicer(Patch.MAX_CELLS))
                .blockOf(slice.cells(), slice.steps(), number - found.getKey());
    }

    /** Unknown until every block is sliced, so the most that it could be. */
    @Override
    public int length() {
        return Integer.MAX_VALUE;
    }

    @Override
    public void read(int offset, int length, byte[] into) {
        throw new UnsupportedOperationException("It is read by blocks");
    }
}
