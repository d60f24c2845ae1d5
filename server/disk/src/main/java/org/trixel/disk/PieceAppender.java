package org.trixel.disk;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.trixel.model.tile.PieceKey;

/** Writes pieces, syncs them and indexes them. For the store's writing thread alone. */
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

    /** Nothing more is written to that segment. */
    void leave(int segment) throws IOException {
        if (writer.segment() == segment) {
            writer.closeSegment();
        }
    }
}
