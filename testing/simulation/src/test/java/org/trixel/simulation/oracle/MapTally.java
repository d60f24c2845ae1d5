package org.trixel.simulation.oracle;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.simulation.world.World;

/**
 * Writes each log entry to the trace, and counts the outcomes of the tile map's pending splits and moves, so that the
 * test can tell that schedules still reach each kind.
 */
public final class MapTally {
    private final World world;
    private final CatalogView catalog;
    private final Set<Tile> cancelled = new HashSet<>();
    private TileMap before;

    public MapTally(World world, CatalogView catalog) {
        this.world = world;
        this.catalog = catalog;
        before = catalog.tileMap();
    }

    public void note(Command entry) {
        TileMap now = catalog.tileMap();
        world.note("entry", catalog.index(), "is", entry.getKindCase().name(), "and the map is of", now.index());
        if (now.index() != before.index()) {
            world.note("pending:", now.pendingSplits(), now.moves().size(), "moves");
            before.pendingSplits().forEach(split -> note(split, now));
            if (before.moves().keySet().stream()
                    .anyMatch(slot -> !sitesOf(now, slot).equals(sitesOf(before, slot)))) {
                world.count("moves between sites");
            }
            if (!now.moves().keySet().containsAll(before.moves().keySet())) {
                world.count(entry.hasSwitchOver() ? "moves switched" : "moves cancelled");
            }
        } else if (entry.hasSwitchOver()) {
            world.count("switch refused");
        }
        before = now;
    }

    private static Set<String> sitesOf(TileMap map, int slot) {
        return map.holdersOfSlot(slot).stream().map(Member::site).collect(Collectors.toSet());
    }

    private void note(TileSplit split, TileMap now) {
        if (now.splitOf(split.tile()).isEmpty()) {
            cancelled.add(split.tile());
        } else if (now.isSplit(split.tile())) {
            world.count(
                    split.parts() == 1 ? "split in space" : split.levels() == 0 ? "split in time" : "split in both");
            if (!now.lineage(split.tile()).isEmpty()) {
                world.count("nested split");
            }
            if (cancelled.contains(split.tile())) {
                world.count("split after a cancelled one");
            }
        }
    }
}
