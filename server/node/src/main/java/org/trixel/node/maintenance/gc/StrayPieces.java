package org.trixel.node.maintenance.gc;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.TileSetWire;

/**
 * Judges <i>stray</i> pieces: those that the catalog names, but does not place on this node. That is no proof that they are
 * elsewhere, since a catalog that has gone back to a backup has an old tile map. So their holders are asked. A piece that
 * none of those has is listed as a hinted copy, where jobs and repair find it.
 *
 * @param census as {@link PieceCensus#amongHolders}
 */
record StrayPieces(
        Member self,
        CatalogView catalog,
        IngestRegistry ingests,
        BiFunction<TileMap, Collection<PieceKey>, Map<Member, Set<PieceKey>>> census) {
    /** How many copies a piece's cells have on their holders. */
    enum Copies {
        NONE,
        TOO_FEW,
        ENOUGH
    }

    Map<PieceKey, Copies> judge(TileMap map, List<PieceKey> strays) {
        Map<PieceKey, Copies> verdicts = new LinkedHashMap<>();
        Map<PieceKey, List<PieceKey>> part = new LinkedHashMap<>();
        int leaves = 0;
        for (PieceKey stray : strays) {
            List<PieceKey> its =
                    Lists.transform(map.leavesOver(stray.tile()), leaf -> new PieceKey(stray.batch(), leaf));
            part.put(stray, its);
            leaves += its.size();
            if (leaves >= HintedHandoff.MAX_LEAVES_AT_ONCE) {
                count(map, part, verdicts);
                part.clear();
                leaves = 0;
            }
        }
        count(map, part, verdicts);
        try {
            Multimaps.index(
                            Maps.filterValues(verdicts, copies -> copies == Copies.NONE)
                                    .keySet(),
                            key -> key.batch().ingest())
                    .asMap()
                    .forEach((ingest, keys) -> listAsHinted(map, ingest, keys, verdicts));
        } catch (TrixelException _) {
            // The catalog is unavailable. The pieces stay, and are judged again.
        }
        return verdicts;
    }

    private void count(TileMap map, Map<PieceKey, List<PieceKey>> leavesByStray, Map<PieceKey, Copies> verdicts) {
        Map<Member, Set<PieceKey>> found = census.apply(
                map,
                leavesByStray.values().stream().flatMap(List::stream).distinct().toList());
        leavesByStray.forEach((stray, leaves) -> verdicts.put(
                stray,
                leaves.stream()
                        .map(leaf -> PieceCensus.holdersWith(leaf, map, found))
                        .map(nodes -> nodes.isEmpty()
                                ? Copies.NONE
                                : catalog.copyRule().isMet(nodes) ? Copies.ENOUGH : Copies.TOO_FEW)
                        .min(Comparator.naturalOrder())
                        .orElse(Copies.NONE)));
    }

    /** A piece outside its batch's footprint was never committed, and so needs no copy. */
    private void listAsHinted(TileMap map, UUID ingest, Collection<PieceKey> keys, Map<PieceKey, Copies> verdicts) {
        if (!(ingests.stateOf(ingest) instanceof IngestState.Committed(long serial))) {
            return;
        }
        Multimaps.index(keys, key -> key.batch().number())
                .asMap()
                .forEach((number, ofBatch) -> ingests.batchOf(new IngestState.Committed(serial), number)
                        .ifPresent(batch -> {
                            List<Tile> tiles = new ArrayList<>();
                            for (PieceKey key : ofBatch) {
                                if (!TileSetWire.contains(
                                        batch.getFootprint(), map.tiling().baseOf(key.tile()))) {
                                    verdicts.put(key, Copies.ENOUGH);
                                } else if (map.around(key.tile()).equals(key.tile())) {
                                    tiles.add(key.tile());
                                }
                            }
                            if (catalog.format() >= 8) {
                                Lists.partition(tiles, HintedHandoff.TILES_PER_ENTRY)
                                        .forEach(some -> ingests.standIn(
                                                self,
                                                serial,
                                                number,
                                                TileSetWire.encode(some),
                                                SweepService.CATALOG_TIMEOUT));
                            }
                        }));
    }
}
