package org.trixel.disk;

/** Where a record begins, and the length of its piece. */
record RecordLocation(int segment, long offset, int length) {
    long pieceOffset() {
        return offset + RecordHeader.BYTES;
    }

    long end() {
        return pieceOffset() + length;
    }
}
