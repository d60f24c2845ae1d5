package org.trixel.node.query.merge;

import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.trixel.job.group.Chunk;
import org.trixel.mesh.Box;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.tile.Tile;

/**
 * Lets a merger send the first blocks of a chunk while its other tiles are still being scanned. A band is a strip of
 * the chunk's groups, between two latitudes. This class counts, for each band, the tiles at its latitudes that have not
 * been merged yet, and reports the band when none is left. Thread-safe.
 */
final class OpenBands {
    private static final class Band {
        final Chunk groups;
        final Box box;
        long tilesLeft;

        Band(Chunk groups) {
            this.groups = groups;
            this.box = groups.box();
        }
    }

    private final List<Band> open = new ArrayList<>();
    private final Map<Trixel, Box> bounds = new HashMap<>();
    private final Consumer<Chunk> whenCovered;

    /**
     * @param tiles the trixel of each of the chunk's tiles
     * @param whenCovered is given each band once, and must not block
     */
    OpenBands(List<Chunk> bands, Multiset<Trixel> tiles, Consumer<Chunk> whenCovered) {
        this.whenCovered = whenCovered;
        bands.forEach(band -> open.add(new Band(band)));
        tiles.forEachEntry(this::count);
        releaseCovered();
    }

    synchronized void merged(List<Tile> tiles) {
        tiles.forEach(tile -> count(tile.trixel(), -1));
        releaseCovered();
    }

    synchronized void replace(Tile tile, List<Tile> leaves) {
        leaves.forEach(leaf -> count(leaf.trixel(), 1));
        merged(List.of(tile));
    }

    synchronized boolean isEmpty() {
        return open.isEmpty();
    }

    private void count(Trixel trixel, int tiles) {
        if (open.isEmpty()) {
            return;
        }
        Box box = bounds.computeIfAbsent(trixel, TrixelCover::bounds);
        for (Band band : open) {
            if (box.south() <= band.box.north() && box.north() >= band.box.south()) {
                band.tilesLeft += tiles;
            }
        }
    }

    private void releaseCovered() {
        List<Band> covered = open.stream().filter(band -> band.tilesLeft == 0).toList();
        open.removeAll(covered);
        covered.forEach(band -> whenCovered.accept(band.groups));
    }
}
