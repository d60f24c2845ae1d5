package org.trixel.storage.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.storage.codec.Damage;
import org.trixel.storage.piece.PieceBytes;

/**
 * The bytes of a piece in a segment. The piece's own checksums guard what is read. If a rewrite moves the piece, reads
 * follow it.
 */
final class StoredBytes implements PieceBytes {
    private final Segments segments;
    private final Inventory inventory;
    private volatile RecordHeader record;

    private StoredBytes(Segments segments, Inventory inventory, RecordHeader record) {
        this.segments = segments;
        this.inventory = inventory;
        this.record = record;
    }

    static Optional<PieceBytes> open(Segments segments, Inventory inventory, byte[] key) {
        return locate(segments, inventory, key).map(record -> new StoredBytes(segments, inventory, record));
    }

    @Override
    public int length() {
        return record.location().length();
    }

    @Override
    public void read(int offset, int length, byte[] into) {
        Objects.checkFromIndexSize(offset, length, length());
        while (true) {
            Location location = record.location();
            if (readUnlessMoved(segments, location, RecordHeader.BYTES + offset, length, into)) {
                return;
            }
            // A rim that was built again may have the same cells in another order.
            record = locate(segments, inventory, record.key())
                    .filter(moved -> moved.pieceChecksum() == record.pieceChecksum()
                            && moved.location().length() == location.length())
                    .orElseThrow(() ->
                            new TrixelException(ErrorCode.DATA_UNAVAILABLE, "A piece was removed while it was read."));
        }
    }

    /** Checks that the record there is the one meant: another piece's checksums would be just as good. */
    private static Optional<RecordHeader> locate(Segments segments, Inventory inventory, byte[] key) {
        for (Optional<Location> found = inventory.find(key); found.isPresent(); found = inventory.find(key)) {
            Location location = found.get();
            byte[] header = new byte[RecordHeader.BYTES];
            if (readUnlessMoved(segments, location, 0, header.length, header)) {
                return Optional.of(RecordHeader.decode(header, location.segment(), location.offset())
                        .filter(record -> Arrays.equals(record.key(), key)
                                && record.location().equals(location))
                        .orElseThrow(() -> damage(segments, location, "its record is not there")));
            }
        }
        return Optional.empty();
    }

    /** A segment that the store itself has deleted is no damage: to say so would get the moved piece discarded. */
    private static boolean readUnlessMoved(Segments segments, Location location, long offset, int length, byte[] into) {
        try {
            segments.read(location.segment(), location.offset() + offset, length, into);
            return true;
        } catch (IOException e) {
            if (segments.wasDeleted(location.segment())) {
                return false;
            }
            if (e instanceof FileSystemException && !(e instanceof NoSuchFileException)) {
                // A file that cannot be opened for now, for want of descriptors say, is no reason to discard a piece.
                throw DiskPieceStore.failure("read", segments.folder(), e);
            }
            throw damage(segments, location, e.toString()).causedBy(e);
        }
    }

    private static TrixelException damage(Segments segments, Location location, String why) {
        return Damage.found(
                "it cannot be read at byte %d of %s (%s)", location.offset(), segments.path(location.segment()), why);
    }
}
