package org.trixel.node.ingest;

import com.google.protobuf.ByteString;
import org.trixel.piece.PieceBytes;

/**
 * A zero-copy view of a piece inside a gRPC request. Blocks are read straight from the message, so the piece is never
 * copied whole.
 */
record ReceivedBytes(ByteString bytes) implements PieceBytes {
    @Override
    public int length() {
        return bytes.size();
    }

    @Override
    public void read(int offset, int length, byte[] into) {
        bytes.substring(offset, offset + length).copyTo(into, 0);
    }
}
