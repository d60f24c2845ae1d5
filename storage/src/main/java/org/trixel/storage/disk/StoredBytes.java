package org.trixel.storage.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Objects;
import org.trixel.model.error.TrixelException;
import org.trixel.storage.codec.Damage;
import org.trixel.storage.piece.PieceBytes;

/** The bytes of a piece in a segment. The piece's own checksums guard what is read. */
record StoredBytes(Segments segments, Location location) implements PieceBytes {

    /** Checks that the record there is the one meant: another piece's checksums would be just as good. */
    static StoredBytes open(Segments segments, byte[] key, Location location) {
        StoredBytes bytes = new StoredBytes(segments, location);
        byte[] header = bytes.readAt(location.offset(), RecordHeader.BYTES);
        boolean isThere = RecordHeader.decode(header, location.segment(), location.offset())
                .filter(found ->
                        Arrays.equals(found.key(), key) && found.location().equals(location))
                .isPresent();
        if (!isThere) {
            throw bytes.damage("its record is not there");
        }
        return bytes;
    }

    @Override
    public int length() {
        return location.length();
    }

    @Override
    public byte[] read(int offset, int length) {
        Objects.checkFromIndexSize(offset, length, location.length());
        return readAt(location.pieceOffset() + offset, length);
    }

    private byte[] readAt(long offset, int length) {
        try {
            return segments.read(location.segment(), offset, length);
        } catch (IOException e) {
            if (e instanceof FileSystemException && !(e instanceof NoSuchFileException)) {
                // A file that cannot be opened for now, for want of descriptors say, is no reason to discard a piece.
                throw DiskPieceStore.failure("read", segments.folder(), e);
            }
            throw damage(e.toString()).causedBy(e);
        }
    }

    private TrixelException damage(String why) {
        return Damage.found(
                "it cannot be read at byte %d of %s (%s)", location.offset(), segments.path(location.segment()), why);
    }
}
