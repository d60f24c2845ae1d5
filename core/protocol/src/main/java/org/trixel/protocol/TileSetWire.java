package org.trixel.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.v1.TileSetProto;

/**
 * Run-length encoding of sets of tiles: for each period, runs of consecutive trixel ids. A batch's footprint or a
 * receipt that covers the whole globe thus takes a few bytes in a message or in the catalog.
 */
public final class TileSetWire {
    /** Bounds what a malformed message can make us allocate. */
    private static final int MAX_TILES = 1 << 22;

    private TileSetWire() {}

    public static TileSetProto encode(Collection<Tile> tiles) {
        TileSetProto.Builder set = TileSetProto.newBuilder();
        TileSetProto.Period.Builder period = null;
        TimeRange times = null;
        long lastId = 0;
        for (Tile tile : new TreeSet<>(tiles)) {
            long id = tile.trixel().id();
            if (period == null || !tile.period().equals(times)) {
                times = tile.period();
                period = set.addPeriodsBuilder()
                        .setPeriod(ModelWire.encode(times))
                        .addRuns(id)
                        .addRuns(1);
            } else if (id == lastId + 1) {
                int length = period.getRunsCount() - 1;
                period.setRuns(length, period.getRuns(length) + 1);
            } else {
                period.addRuns(id).addRuns(1);
            }
            lastId = id;
        }
        return set.build();
    }

    public static List<Tile> decode(TileSetProto set) {
        List<Tile> tiles = new ArrayList<>();
        for (TileSetProto.Period runs : set.getPeriodsList()) {
            TimeRange period = ModelWire.decode(runs.getPeriod());
            for (int run = 0; run + 1 < runs.getRunsCount(); run += 2) {
                long length = runs.getRuns(run + 1);
                checkArgument(length <= MAX_TILES - tiles.size(), "A set may have %s tiles at most", MAX_TILES);
                for (long offset = 0; offset < length; offset++) {
                    tiles.add(new Tile(new Trixel(runs.getRuns(run) + offset), period));
                }
            }
        }
        return tiles;
    }

    public static TileSetProto union(TileSetProto a, TileSetProto b) {
        List<Tile> tiles = decode(a);
        tiles.addAll(decode(b));
        return encode(tiles);
    }

    public static boolean contains(TileSetProto set, Tile tile) {
        for (TileSetProto.Period runs : set.getPeriodsList()) {
            if (!ModelWire.decode(runs.getPeriod()).equals(tile.period())) {
                continue;
            }
            for (int run = 0; run + 1 < runs.getRunsCount(); run += 2) {
                long offset = tile.trixel().id() - runs.getRuns(run);
                if (offset >= 0 && offset < runs.getRuns(run + 1)) {
                    return true;
                }
            }
        }
        return false;
    }
}
