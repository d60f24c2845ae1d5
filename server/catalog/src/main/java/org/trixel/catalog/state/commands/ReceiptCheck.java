package org.trixel.catalog.state.commands;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.limits.EntryBudget;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.state.tables.DiskTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.Registration;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.TileSetProto;

/**
 * Checks the receipts of a commit or a compaction against the {@code CopyRule}, leaf by leaf. A receipt is a node's
 * statement that it has synced some pieces, and counts only if that node has not restarted or changed its disk since. A
 * copy on a node that is not the tile's holder counts too, also if the tile has been split or moved meanwhile, and
 * becomes a hinted copy. One manifest's batches mostly name the same disks and sets of nodes, so an instance caches its
 * verdicts.
 */
public final class ReceiptCheck {
    private static final int MAX_VERDICTS_KEPT = 1 << 14;

    private final StateTransition transition;
    private final TileMap map;
    private final List<Member> members;
    private final Map<String, Integer> numbers = new HashMap<>();
    private final Map<String, Optional<Registration>> disks = new HashMap<>();
    /** Sets of nodes, by their numbers, that meet the copy rule. */
    private final Set<BitSet> enough = new HashSet<>();

    ReceiptCheck(StateTransition transition) {
        this.transition = transition;
        this.map = transition.map();
        this.members = map.federation().members();
        members.forEach(member -> numbers.put(member.name(), numbers.size()));
    }

    /** For a proposer, to check receipts on its own replica. Any later entry may void the verdicts. */
    public static ReceiptCheck ahead(StoreReader store, StateView view) {
        EntryBudget budget = new EntryBudget(/* residentBytes= */ 0);
        return new ReceiptCheck(
                new StateTransition(store, budget, view.head().toBuilder(), view.tileMap(), view.copyRule()));
    }

    /** Returns the nodes that have hinted copies. Refuses with {@code STALE_INGEST} if any leaf has too few copies. */
    public List<BatchRecord.HandoffNode> check(List<Tile> footprint, List<Receipt> receipts) {
        Map<Tile, BitSet> copiesByTile = new HashMap<>();
        List<Tile> leaves = transition.tiles().leaves(map, footprint);
        for (Tile leaf : leaves) {
            copiesByTile.put(leaf, new BitSet());
            map.lineage(leaf).forEach(former -> copiesByTile.putIfAbsent(former, new BitSet()));
        }
        Map<String, List<Receipt>> byNode = receipts.stream()
                .filter(receipt -> numbers.containsKey(receipt.getNode()) && isCurrent(receipt))
                .collect(Collectors.groupingBy(Receipt::getNode, TreeMap::new, Collectors.toList()));
        List<BatchRecord.HandoffNode> handoffNodes = new ArrayList<>();
        byNode.forEach((node, its) -> {
            List<Tile> hinted = noteCopies(requireNonNull(numbers.get(node)), its, copiesByTile);
            if (!hinted.isEmpty()) {
                TileSetProto tiles = transition.tiles().encode(hinted);
                handoffNodes.add(BatchRecord.HandoffNode.newBuilder()
                        .setNode(node)
                        .setTiles(tiles)
                        .build());
            }
        });
        leaves.forEach(leaf -> checkRule(leaf, copiesByTile));
        return handoffNodes;
    }

    /** Notes a node's copies, and returns the tiles of which they are hinted copies. */
    private List<Tile> noteCopies(int node, List<Receipt> receipts, Map<Tile, BitSet> copiesByTile) {
        List<Tile> hinted = new ArrayList<>();
        for (Receipt receipt : receipts) {
            for (Tile tile : transition.tiles().decode(receipt.getTiles())) {
                BitSet copies = copiesByTile.get(tile);
                if (copies != null && !copies.get(node)) {
                    copies.set(node);
                    if (!map.holds(members.get(node), tile)) {
                        hinted.add(tile);
                    }
                }
            }
        }
        return hinted;
    }

    private boolean isCurrent(Receipt receipt) {
        return disks.computeIfAbsent(receipt.getNode(), node -> DiskTable.of(transition.store(), node))
                .filter(start -> DiskTable.honours(start, receipt))
                .isPresent();
    }

    private void checkRule(Tile leaf, Map<Tile, BitSet> copiesByTile) {
        BitSet nodes = (BitSet) requireNonNull(copiesByTile.get(leaf)).clone();
        map.lineage(leaf).forEach(former -> nodes.or(copiesByTile.get(former)));
        if (enough.contains(nodes)) {
            return;
        }
        transition.budget().chargeSteps(nodes.cardinality());
        List<Member> copies = nodes.stream().mapToObj(members::get).toList();
        if (!transition.copyRule().isMet(copies)) {
            throw new TrixelException(
                    ErrorCode.STALE_INGEST,
                    "Only %s still hold the ingest's cells in trixel %d, too few to survive %s. Ingest again.",
                    copies,
                    leaf.trixel().id(),
                    transition.copyRule().description());
        }
        if (enough.size() < MAX_VERDICTS_KEPT) {
            enough.add(nodes);
        }
    }
}
