package org.trixel.disk;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.trixel.model.tile.PieceKey;

/**
 * The store's write path: it appends pieces to the current segment, syncs them, and only then indexes them. It starts a
 * new segment when the current one is full. Only the thread of the {@link GroupCommitQueue} may call it.
 */
record PieceAppender(SegmentWriter writer, SegmentInventory inventory, long segmentBytes) {
    void append(List<Map.Entry<PieceKey, byte[]>> pieces) throws IOException {
        if (pieces.isEmpty()) {
            return;
        }
        inventory.checkWritable();
        if (writer.length() >= segmentBytes) {
            writer.closeSegment();
            inventory.beginSaving();
        }
        inventory.add(writer.append(pieces));
    }

    /** Closes a segment if it is the current one, so that nothing more is written to it. */
    void leave(int segment) throws IOException {
        if (writer.segment() == segment) {
            writer.closeSegment();
        }
    }
}
