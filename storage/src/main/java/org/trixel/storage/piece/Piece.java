package org.trixel.storage.piece;

import java.util.List;
import java.util.function.IntPredicate;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;

/** The cells that one batch gave one tile. Immutable and thread-safe. Any damage is {@link ErrorCode#CORRUPT_DATA}. */
public final class Piece {
    private Piece() {}

    /** Reads and verifies the header alone. */
    public static Piece open(PieceBytes bytes) {
        throw new UnsupportedOperationException();
    }

    /** Checks every checksum and every bound. */
    public static void verify(byte[] bytes) {
        throw new UnsupportedOperationException();
    }

    /**
     * Returns the patches, owned and halo, without their hidden steps.
     *
     * @param unitIsVisible takes a unit's index among the units of its ingest
     */
    public List<Patch> patches(Dataset dataset, IntPredicate unitIsVisible) {
        throw new UnsupportedOperationException();
    }
}
