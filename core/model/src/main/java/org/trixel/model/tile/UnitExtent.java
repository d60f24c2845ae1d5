package org.trixel.model.tile;

import java.util.List;
import org.trixel.mesh.Trixel;
import org.trixel.model.time.TimeRange;

/**
 * Where one unit's cells lie within a batch, halo copies included. If a piece is lost, this tells whether a job could
 * have seen a cell of it.
 *
 * @param times holds those cells' times, and a step's bounds
 * @param trixels the base trixels of the pieces that have them. Empty for a step, which may be in any.
 */
public record UnitExtent(TimeRange times, List<Trixel> trixels) {
    public boolean mayBeIn(Trixel base) {
        return trixels.isEmpty() || trixels.contains(base);
    }
}
