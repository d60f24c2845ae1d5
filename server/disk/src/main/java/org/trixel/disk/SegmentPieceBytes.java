package org.trixel.disk;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.codec.Corruption;

/**
 * Reads the bytes of one piece from its segment file. The piece's own checksums guard what is read. If the
 * {@link SegmentRewriter} moves the piece meanwhile, reads follow it.
 *
 * <p>Each read is a system call. A scan reads its blocks through {@link MappedRange}s instead.
 */
final class SegmentPieceBytes implements PieceBytes {
    private final Volumes volumes;
    private final SegmentInventory inventory;
    private volatile RecordHeader latest;

    private SegmentPieceBytes(Volumes volumes, SegmentInventory inventory, RecordHeader record) {
        this.volumes = volumes;
        this.inventory = inventory;
        this.latest = record;
    }

    static Optional<PieceBytes> open(Volumes volumes, SegmentInventory inventory, byte[] key) {
        return locate(volumes, inventory, key).map(record -> new SegmentPieceBytes(volumes, inventory, record));
    }

    @Override
    public int length() {
        return latest.location().length();
    }

    @Override
    public void read(int offset, int length, byte[] into) {
        Objects.checkFromIndexSize(offset, length, length());
        while (true) {
            RecordHeader record = latest;
            RecordLocation location = record.location();
            if (readUnlessMoved(volumes, location, RecordHeader.BYTES + offset, length, into)) {
                return;
            }
            // A halo supplement that was built again may have the same cells in another order.
            latest = locate(volumes, inventory, record.key())
                    .filter(moved -> moved.pieceChecksum() == record.pieceChecksum()
                            && moved.location().length() == location.length())
                    .orElseThrow(() ->
                            new TrixelException(ErrorCode.DATA_UNAVAILABLE, "A piece was removed while it was read."));
        }
    }

    @Override
    public PieceBytes prefetch(int offset, int length) {
        Objects.checkFromIndexSize(offset, length, length());
        RecordLocation location = latest.location();
        SegmentFiles segments = volumes.filesOf(location.segment());
        SegmentMapping mapping = segments.map(location.segment());
        return mapping == null ? this : new MappedRange(this, segments, mapping, location, offset, length);
    }

    /** Checks that the record there is the one meant: another piece's checksums would be just as good. */
    private static Optional<RecordHeader> locate(Volumes volumes, SegmentInventory inventory, byte[] key) {
        for (Optional<RecordLocation> found = inventory.find(key); found.isPresent(); found = inventory.find(key)) {
            RecordLocation location = found.get();
            byte[] header = new byte[RecordHeader.BYTES];
            if (readUnlessMoved(volumes, location, 0, header.length, header)) {
                return Optional.of(RecordHeader.decode(header, location.segment(), location.offset())
                        .filter(record -> Arrays.equals(record.key(), key)
                                && record.location().equals(location))
                        .orElseThrow(() ->
                                corruption(volumes.filesOf(location.segment()), location, "its record is not there")));
            }
        }
        return Optional.empty();
    }

    /** A segment that the store itself has deleted, or has lost with its disk, is not corrupt: to say so would put the moved piece in doubt. */
    private static boolean readUnlessMoved(
            Volumes volumes, RecordLocation location, long offset, int length, byte[] into) {
        SegmentFiles segments = volumes.filesOf(location.segment());
        try {
            segments.read(location.segment(), location.offset() + offset, length, into);
            return true;
        } catch (IOException e) {
            if (segments.wasDeleted(location.segment())) {
                return false;
            }
            throw corruption(segments, location, e.toString()).causedBy(e);
        }
    }

    private static TrixelException corruption(SegmentFiles segments, RecordLocation location, String why) {
        // When the fault passes, as when a volume is mounted again, what was opened before it may go on failing.
        segments.closeFile(location.segment());
        return Corruption.found(
                "it cannot be read at byte %d of %s (%s)", location.offset(), segments.path(location.segment()), why);
    }
}
