package org.trixel.disk;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.trixel.piece.codec.LittleEndian;

/**
 * The header that precedes each piece in a segment, with the piece's key, length and checksum. The two together are a
 * <i>record</i>. The header's own checksum also covers its segment and offset, so bytes that merely look like a record,
 * inside a piece or left by an earlier file, are never taken for one.
 */
record RecordHeader(byte[] key, RecordLocation location, int pieceChecksum) {
    /** "TXR1": the last character is the version. */
    static final int MAGIC = 0x54585231;

    static final int BYTES = PieceKeyCodec.BYTES + 4 * Integer.BYTES;

    private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(BYTES);
        out.putInt(MAGIC).put(key).putInt(location.length()).putInt(pieceChecksum);
        return out.putInt(checksum(out.array(), location.segment(), location.offset()))
                .array();
    }

    /** Empty unless these bytes were written as a header at that very place. */
    static Optional<RecordHeader> decode(byte[] bytes, int segment, long offset) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (in.getInt() != MAGIC || in.getInt(CHECKED_BYTES) != checksum(bytes, segment, offset)) {
            return Optional.empty();
        }
        byte[] key = new byte[PieceKeyCodec.BYTES];
        RecordLocation location =
                new RecordLocation(segment, offset, in.get(key).getInt());
        return location.length() < 0 ? Optional.empty() : Optional.of(new RecordHeader(key, location, in.getInt()));
    }

    private static int checksum(byte[] header, int segment, long offset) {
        ByteBuffer checked = ByteBuffer.allocate(CHECKED_BYTES + Integer.BYTES + Long.BYTES);
        checked.put(header, 0, CHECKED_BYTES).putInt(segment).putLong(offset);
        return LittleEndian.checksum(checked.array(), 0, checked.capacity());
    }
}
