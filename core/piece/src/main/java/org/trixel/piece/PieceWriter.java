package org.trixel.piece;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.PieceFormat;

/**
 * Serialises {@link EncodedPatch}es as one piece: a header that lists them, and then their blocks. It keeps references
 * to the blocks, and copies them only in {@link #toBytes}. The piece may have the patches in another order. Not
 * thread-safe.
 */
public final class PieceWriter {
    private final LayoutByLayer layout = new LayoutByLayer();
    private final Map<PatchSteps, Integer> stepListNumbers = new HashMap<>();
    private final ByteWriter stepLists = new ByteWriter(32);
    private final ByteWriter scratch = new ByteWriter(32);
    private PieceFormat format = PieceFormat.V4;
    private int entryBytes;
    private long blockBytes;
    private @Nullable PatchSteps lastSteps;
    private int lastStepsNumber;

    public void add(EncodedPatch patch) {
        // Many patches in a row share one list, which is slow to hash.
        if (!patch.steps().equals(lastSteps)) {
            lastSteps = patch.steps();
            lastStepsNumber = stepListNumbers.computeIfAbsent(lastSteps, list -> {
                list.write(stepLists);
                return stepListNumbers.size();
            });
        }
        scratch.clear();
        switch (patch.shape()) {
            case GridShape grid -> grid.write(scratch);
            case PointShape points -> points.write(scratch);
        }
        byte[] shape = scratch.toByteArray();
        scratch.clear();
        LayoutByPatch.writeEntry(patch, shape, lastStepsNumber, scratch);
        entryBytes += scratch.size();
        layout.add(patch, shape, lastStepsNumber);
        blockBytes += patch.size();
        if (patch.hasStrips()) {
            needFormat(PieceFormat.V5);
        }
    }

    /** A piece has the earliest format, from 4 on, that has all its blocks. This is for blocks that it cannot see. */
    void needFormat(PieceFormat least) {
        format = Comparators.max(format, least);
    }

    public boolean isEmpty() {
        return stepListNumbers.isEmpty();
    }

    /** The distinct lists of steps that its patches have. */
    public Set<PatchSteps> stepLists() {
        return stepListNumbers.keySet();
    }

    /** The length of the piece so far, or a little more. */
    public long size() {
        return headerSize() + overhead() + blockBytes;
    }

    /** What its pages and indexes add to the {@link #headerSize}. */
    long overhead() {
        return layout.overhead();
    }

    /**
     * The length of its header if each patch is spelt out, as in format 3. The heap that a reader needs goes by that.
     */
    public int headerSize() {
        return PieceHeader.PREFIX_BYTES + Long.BYTES + stepLists.size() + entryBytes;
    }

    public byte[] toBytes() {
        return join(toParts());
    }

    /** The piece is these, one after the other. The first has its header and its directory. */
    public List<byte[]> toParts() {
        ByteWriter lists = new ByteWriter(2 * Long.BYTES + stepLists.size());
        lists.writeVarint(stepListNumbers.size());
        lists.write(stepLists.toByteArray());
        return layout.toParts(format, lists.toByteArray());
    }

    public static byte[] join(List<byte[]> parts) {
        return Bytes.concat(parts.toArray(byte[][]::new));
    }
}
