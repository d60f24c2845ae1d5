package org.trixel.disk;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Predicate;
import org.trixel.piece.codec.LittleEndian;

/**
 * Reads a segment's records in order, for {@link IndexRecovery} and the {@link SegmentRewriter}, and visits those whose
 * checksums are right. It ignores a torn tail, and after corruption in the middle it finds the next record by its magic
 * number.
 */
record SegmentScanner(SegmentFiles segments, int segment, long length) {
    private static final int WINDOW_BYTES = 64 << 10;

    interface Visitor {
        void visit(RecordHeader header, byte[] piece) throws IOException;
    }

    /** Reads only the pieces that are wanted. Returns false if it passed over anything corrupt. */
    @CanIgnoreReturnValue
    boolean scan(long from, Predicate<RecordHeader> wanted, Visitor sound) throws IOException {
        boolean isAllSound = true;
        long offset = from;
        while (offset + RecordHeader.BYTES <= length) {
            Optional<RecordHeader> header =
                    RecordHeader.decode(segments.read(segment, offset, RecordHeader.BYTES), segment, offset);
            if (header.isEmpty()) {
                isAllSound = false;
                offset = nextMagic(offset + 1);
            } else {
                offset = header.get().location().end();
                if (offset <= length && wanted.test(header.get())) {
                    isAllSound &= visitIfSound(header.get(), sound);
                }
            }
        }
        return isAllSound;
    }

    private boolean visitIfSound(RecordHeader header, Visitor visitor) throws IOException {
        RecordLocation location = header.location();
        byte[] piece = segments.read(segment, location.pieceOffset(), location.length());
        boolean isSound = LittleEndian.checksum(piece, 0, piece.length) == header.pieceChecksum();
        if (isSound) {
            visitor.visit(header, piece);
        }
        return isSound;
    }

    private long nextMagic(long from) throws IOException {
        for (long start = from; start + RecordHeader.BYTES <= length; start += WINDOW_BYTES - Integer.BYTES) {
            ByteBuffer window =
                    ByteBuffer.wrap(segments.read(segment, start, (int) Math.min(WINDOW_BYTES, length - start)));
            for (int at = 0; at + Integer.BYTES <= window.limit(); at++) {
                if (window.getInt(at) == RecordHeader.MAGIC) {
                    return start + at;
                }
            }
        }
        return length;
    }
}
