package org.trixel.piece.verify;

import java.util.List;
import org.trixel.piece.Patch;

/**
 * Checks, for the {@link PieceVerifier}, that a piece's owned cells lie in its tile, that its halo cells do not, and
 * that no cell comes twice. A failure is thrown as {@link org.trixel.piece.codec.Corruption}.
 */
sealed interface PlaceCheck permits GridPlaceCheck, PointPlaceCheck {
    String NOT_OWNED = "it owns cells outside its tile's trixel";
    String OWNED_AS_HALO = "its halo has cells that its tile owns";
    String CELL_TWICE = "it has a cell twice";

    /**
     * An owned patch must lie in the tile's trixel, and a halo patch outside the tile.
     *
     * @param meetsPeriod whether any of the patch's times may lie in the tile's period
     */
    void check(Patch patch, boolean meetsPeriod);

    /** No cell may be in two of these patches, which have a unit in common. */
    void checkDisjoint(List<Patch> patches);
}
