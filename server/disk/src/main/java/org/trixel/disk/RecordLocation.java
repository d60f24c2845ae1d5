package org.trixel.disk;

/**
 * Where a record lies: the number of its segment, the offset of its {@link RecordHeader} there, and the length of its
 * piece, in bytes.
 */
record RecordLocation(int segment, long offset, int length) {
    long pieceOffset() {
        return offset + RecordHeader.BYTES;
    }

    long end() {
        return pieceOffset() + length;
    }
}
