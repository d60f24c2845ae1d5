package org.trixel.node.maintenance.split;

import java.util.List;
import java.util.Optional;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tilings;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.TileSelectionProto;

/**
 * The filter of {@code trixel map} and of load reports: selects the tiles that overlap a trixel, if one is given, and a
 * range of time. Timeless tiles are selected only by their own period, and then no others are.
 */
record TileSelection(
        Optional<Trixel> place, TimeRange times, boolean isTimeless, Optional<TileSize> size, Tilings tilings) {
    static TileSelection of(TileSelectionProto proto, Tilings tilings) {
        try {
            return new TileSelection(
                    proto.hasTrixel() ? Optional.of(new Trixel(proto.getTrixel())) : Optional.empty(),
                    proto.hasTimes() ? ModelWire.decode(proto.getTimes()) : TimeRange.ALWAYS,
                    proto.getTimes().equals(ModelWire.encode(TimeRange.ALWAYS)),
                    proto.hasSize() ? Optional.of(DatasetWire.decode(proto.getSize())) : Optional.empty(),
                    tilings);
        } catch (IllegalArgumentException e) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "%s.", e.getMessage());
        }
    }

    boolean has(Tile tile) {
        return tile.isTimeless() == isTimeless
                && times.overlaps(tile.period())
                && has(tile.trixel())
                && size.map(tilings.sizeOf(tile)::equals).orElse(true);
    }

    List<Trixel> trixels(int level) {
        return Trixel.all(level).stream().filter(this::has).toList();
    }

    private boolean has(Trixel trixel) {
        if (place.isEmpty()) {
            return true;
        }
        int level = Math.min(trixel.level(), place.get().level());
        return trixel.ancestor(level).equals(place.get().ancestor(level));
    }
}
