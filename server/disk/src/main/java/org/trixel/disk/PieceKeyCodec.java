package org.trixel.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;

/**
 * Encodes a {@link PieceKey} as the bytes that the index and the segments store. They are big-endian and begin with the
 * batch, so that an ingest's keys sort together and can be listed by a range scan.
 */
final class PieceKeyCodec {
    static final int BYTES = 7 * Long.BYTES + Integer.BYTES;

    private PieceKeyCodec() {}

    static byte[] encode(PieceKey key) {
        return ByteBuffer.allocate(BYTES)
                .put(before(key.batch().ingest()))
                .putInt(key.batch().number())
                .putLong(key.tile().period().start())
                .putLong(key.tile().period().end())
                .putLong(key.tile().trixel().id())
                .putLong(key.supplement().millimetres())
                .putLong(key.supplement().millis())
                .array();
    }

    static PieceKey decode(byte[] key) {
        ByteBuffer in = ByteBuffer.wrap(key);
        BatchId batch = new BatchId(new UUID(in.getLong(), in.getLong()), in.getInt());
        TimeRange period = new TimeRange(in.getLong(), in.getLong());
        return new PieceKey(batch, new Tile(new Trixel(in.getLong()), period), new Halo(in.getLong(), in.getLong()));
    }

    /** Sorts just before the ingest's keys. */
    static byte[] before(UUID ingest) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(ingest.getMostSignificantBits())
                .putLong(ingest.getLeastSignificantBits())
                .array();
    }

    /** Sorts just after the ingest's keys. */
    static byte[] after(UUID ingest) {
        byte[] bound = Arrays.copyOf(before(ingest), BYTES + 1);
        Arrays.fill(bound, 2 * Long.BYTES, bound.length, (byte) 0xff);
        return bound;
    }

    /** Sorts just after the key. */
    static byte[] after(PieceKey key) {
        return Arrays.copyOf(encode(key), BYTES + 1);
    }
}
