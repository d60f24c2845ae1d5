package org.trixel.storage.disk;

import java.util.Map;
import java.util.Optional;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.tile.PieceKey;
import org.trixel.storage.piece.PieceBytes;

/** The pieces that one node keeps. Thread-safe, and an interrupted caller does no harm to the others. */
public interface PieceStore extends AutoCloseable {
    /**
     * Returns once all of the pieces would survive a power loss. A key may be put again. Throws {@link
     * ErrorCode#IO_FAILURE} if the disk is full or failing; any of the pieces may then be present, each one whole.
     */
    void put(Map<PieceKey, byte[]> pieces);

    boolean has(PieceKey key);

    /** A piece that was lost is absent, or throws {@link ErrorCode#CORRUPT_DATA} here or when it is read. */
    Optional<PieceBytes> open(PieceKey key);

    /** Forgets a damaged piece, so that it is absent until it is put again. */
    void discard(PieceKey key);

    long bytesStored();

    @Override
    void close();
}
