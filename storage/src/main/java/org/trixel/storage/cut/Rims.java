package org.trixel.storage.cut;

import java.util.List;
import java.util.Optional;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.Tile;
import org.trixel.storage.piece.Piece;

/** Gathers a halo after the ingest, from the pieces that own its cells. */
public final class Rims {
    private Rims() {}

    public static boolean mayContribute(Dataset dataset, Tile source, Tile target, Halo halo) {
        throw new UnsupportedOperationException();
    }

    public static Optional<byte[]> extract(Piece source, Dataset dataset, Tile target, Halo halo) {
        throw new UnsupportedOperationException();
    }

    public static byte[] join(List<byte[]> rims) {
        throw new UnsupportedOperationException();
    }
}
