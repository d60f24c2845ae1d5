package org.trixel.piece;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trixel.piece.codec.ByteWriter;

/**
 * Serialises {@link EncodedPatch}es as one piece: a header that lists them, and then their blocks. It keeps references
 * to the blocks, and copies them only in {@link #toBytes}. Not thread-safe.
 */
public final class PieceWriter {
    private final Map<PatchSteps, Integer> stepListNumbers = new HashMap<>();
    private final ByteWriter stepLists = new ByteWriter(32);
    private final ByteWriter entries = new ByteWriter(32);
    private final List<byte[]> blocks = new ArrayList<>();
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
        PatchEntry.write(patch, lastStepsNumber, entries);
        patch.blocks().forEach(block -> blocks.addAll(block.parts()));
        blockBytes += patch.size();
    }

    public boolean isEmpty() {
        return stepListNumbers.isEmpty();
    }

    /** The distinct lists of steps that its patches have. */
    public Set<PatchSteps> stepLists() {
        return stepListNumbers.keySet();
    }

    /** The length of the piece so far, or a few bytes more. */
    public long size() {
        return headerSize() + blockBytes;
    }

    /** Likewise, of its header. */
    public int headerSize() {
        return PieceHeader.PREFIX_BYTES + Long.BYTES + stepLists.size() + entries.size();
    }

    public byte[] toBytes() {
        return join(toParts());
    }

    /** The piece is these, one after the other. */
    public List<byte[]> toParts() {
        ByteWriter body = new ByteWriter(Long.BYTES + stepLists.size() + entries.size());
        body.writeVarint(stepListNumbers.size());
        body.write(stepLists.toByteArray());
        body.write(entries.toByteArray());
        List<byte[]> parts = new ArrayList<>(1 + blocks.size());
        parts.add(PieceHeader.withPrefix(body.toByteArray()));
        parts.addAll(blocks);
        return parts;
    }

    public static byte[] join(List<byte[]> parts) {
        return Bytes.concat(parts.toArray(byte[][]::new));
    }
}
