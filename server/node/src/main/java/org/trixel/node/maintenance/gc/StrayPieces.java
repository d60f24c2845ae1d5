package org.trixel.node.maintenance.gc;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.TileSetWire;

/**
 * Judges <i>stray</i> pieces: those that the catalog names, but does not place on this node. That is no proof that they are
 * elsewhere, since a catalog that has gone back to a backup has an old tile map. So their holders are asked. A piece that
 * none of those has is listed as a hinted copy, where jobs and repair find it.
 *
 * <p>The pieces of a batch that was compacted are judged likewise, by the copies of the new batch.
 */
record StrayPieces(Member self, CatalogView catalog, IngestRegistry ingests, Census census) {

    /** As {@link PieceCensus#amongHolders}. */
    interface Census {
        Map<Member, Set<PieceKey>> amongHolders(TileMap map, Collection<PieceKey> keys, boolean verify);
    }

    /**
     * @param needed the batch that has its cells now
     * @param wouldGo whether it is deleted if there are enough copies, so that those must be read first
     */
    record Stray(PieceKey key, BatchId needed, boolean wouldGo) {}

    /** How many copies a piece's cells have on their holders. */
    enum Copies {
        NONE,
        TOO_FEW,
        ENOUGH
    }

    Map<PieceKey, Copies> judge(TileMap map, List<Stray> strays) {
        Map<PieceKey, Copies> verdicts = count(map, strays, /* verify= */ false);
        List<Stray> going = strays.stream()
                .filter(stray -> stray.wouldGo() && verdicts.get(stray.key()) == Copies.ENOUGH)
                .toList();
        verdicts.putAll(count(map, going, /* verify= */ true));
        // A holder may have died while another was reading.
        List<Stray> verified = going.stream()
                .filter(stray -> verdicts.get(stray.key()) == Copies.ENOUGH)
                .toList();
        verdicts.putAll(count(map, verified, /* verify= */ false));
        List<PieceKey> last = strays.stream()
                .filter(stray -> stray.needed().equals(stray.key().batch()) && verdicts.get(stray.key()) == Copies.NONE)
                .map(Stray::key)
                .toList();
        try {
            Multimaps.index(last, key -> key.batch().ingest())
                    .asMap()
                    .forEach((ingest, keys) -> listAsHinted(map, ingest, keys, verdicts));
        } catch (TrixelException _) {
            // The catalog is unavailable. The pieces stay, and are judged again.
        }
        return verdicts;
    }

    private Map<PieceKey, Copies> count(TileMap map, List<Stray> strays, boolean verify) {
        Map<PieceKey, Copies> verdicts = new LinkedHashMap<>();
        Map<PieceKey, List<PieceKey>> part = new LinkedHashMap<>();
        int leaves = 0;
        for (Stray stray : strays) {
            List<PieceKey> its =
                    Lists.transform(map.leavesOver(stray.key().tile()), leaf -> new PieceKey(stray.needed(), leaf));
            part.put(stray.key(), its);
            leaves += its.size();
            if (leaves >= HintedHandoff.MAX_LEAVES_AT_ONCE) {
                countPart(map, part, verify, verdicts);
                part.clear();
                leaves = 0;
            }
        }
        countPart(map, part, verify, verdicts);
        return verdicts;
    }

    private void countPart(
            TileMap map, Map<PieceKey, List<PieceKey>> leavesByStray, boolean verify, Map<PieceKey, Copies> verdicts) {
        Map<Member, Set<PieceKey>> found = census.amongHolders(
                map,
                leavesByStray.values().stream().flatMap(List::stream).distinct().toList(),
                verify);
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
                                        batch.getFootprint(), map.tilings().baseOf(key.tile()))) {
                                    verdicts.put(key, Copies.ENOUGH);
                                } else if (map.around(key.tile()).equals(key.tile())) {
                                    tiles.add(key.tile());
                                }
                            }
                            if (Feature.STAND_INS.isIn(catalog.format())) {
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
