package org.trixel.storage.disk;

import java.nio.ByteBuffer;
import org.trixel.model.tile.PieceKey;

/** A {@link PieceKey} as bytes, big-endian and batch first, so that an ingest's keys sort together. */
final class Keys {
    static final int BYTES = 7 * Long.BYTES + Integer.BYTES;

    private Keys() {}

    static byte[] encode(PieceKey key) {
        return ByteBuffer.allocate(BYTES)
                .putLong(key.batch().ingest().getMostSignificantBits())
                .putLong(key.batch().ingest().getLeastSignificantBits())
                .putInt(key.batch().number())
                .putLong(key.tile().period().start())
                .putLong(key.tile().period().end())
                .putLong(key.tile().trixel().id())
                .putLong(key.rim().millimetres())
                .putLong(key.rim().millis())
                .array();
    }
}
