package org.trixel.node.maintenance.split;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.trixel.model.tile.Tile;

/** Exponentially decaying sums of seconds, by tile. Only the largest are remembered one by one. Not thread-safe. */
final class DecayingLoads {
    /** A load in seconds, as it stood at some time. */
    private record DecayingLoad(double seconds, Duration since) {
        static final DecayingLoad NONE = new DecayingLoad(0, Duration.ZERO);

        double at(Duration now) {
            return seconds * Math.pow(0.5, (double) now.minus(since).toMillis() / ScanLoadTracker.HALF_LIFE.toMillis());
        }

        DecayingLoad plus(DecayingLoad later) {
            return new DecayingLoad(at(later.since) + later.seconds, later.since);
        }
    }

    private final Map<Tile, DecayingLoad> tiles = new HashMap<>();
    private DecayingLoad others = DecayingLoad.NONE;

    void add(Tile tile, double seconds, Duration now) {
        tiles.merge(tile, new DecayingLoad(seconds, now), DecayingLoad::plus);
        if (tiles.size() > ScanLoadTracker.MAX_TILES) {
            forgetIdlerHalf(now);
        }
    }

    void addToOthers(double seconds, Duration now) {
        others = others.plus(new DecayingLoad(seconds, now));
    }

    Map<Tile, Double> byTile(Duration now) {
        Map<Tile, Double> loads = new HashMap<>();
        tiles.forEach((tile, load) -> loads.put(tile, load.at(now)));
        return loads;
    }

    double ofOthers(Duration now) {
        return others.at(now);
    }

    double total(Duration now) {
        return ofOthers(now)
                + tiles.values().stream().mapToDouble(load -> load.at(now)).sum();
    }

    private void forgetIdlerHalf(Duration now) {
        byTile(now).entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .limit(ScanLoadTracker.MAX_TILES / 2)
                .forEach(cold -> {
                    addToOthers(cold.getValue(), now);
                    tiles.remove(cold.getKey());
                });
    }
}
