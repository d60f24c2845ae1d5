package org.trixel.catalog.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.model.federation.Member;

/**
 * The {@link InitialPlacement} at a site with racks, by greedy dealing: each copy goes to the node that has the fewest so
 * far, in a rack that the slot lacks. Of equals it takes the one with the fewest slots in common with the slot's other
 * holders, so that many share the work of re-replicating a lost node. A change to this algorithm loses data, too.
 */
final class RackDealer {
    private final int rackCount;
    private final List<Member> nodes = new ArrayList<>();
    private final int[] rackOf;
    private final int[] loads;
    private final int[] firsts;
    private final int[][] inCommon;

    private RackDealer(List<List<Member>> racks) {
        rackCount = racks.size();
        racks.forEach(nodes::addAll);
        rackOf = IntStream.range(0, rackCount)
                .flatMap(rack -> racks.get(rack).stream().mapToInt(_ -> rack))
                .toArray();
        loads = new int[nodes.size()];
        firsts = new int[nodes.size()];
        inCommon = new int[nodes.size()][nodes.size()];
    }

    /** The site's holders for each of its turns. It must have as many nodes as copies. */
    static List<List<Member>> byTurn(List<List<Member>> racks, int copies) {
        RackDealer dealer = new RackDealer(racks);
        List<List<Member>> turns = new ArrayList<>(TileMap.SLOTS);
        while (turns.size() < TileMap.SLOTS) {
            turns.add(dealer.deal(copies));
        }
        return turns;
    }

    private List<Member> deal(int copies) {
        List<Integer> holders = new ArrayList<>();
        while (holders.size() < copies) {
            int next = choose(holders);
            loads[next]++;
            for (int other : holders) {
                inCommon[next][other]++;
                inCommon[other][next]++;
            }
            holders.add(next);
        }
        // Jobs ask the first holder first, so the nodes of a small rack hold more than others, but scan no more.
        holders.sort(Comparator.comparingInt(node -> firsts[node]));
        firsts[holders.getFirst()]++;
        return holders.stream().map(nodes::get).toList();
    }

    private int choose(List<Integer> holders) {
        boolean needsNewRack = holders.size() < rackCount;
        int best = -1;
        long leastCost = Long.MAX_VALUE;
        for (int node = 0; node < loads.length; node++) {
            boolean isFree = true;
            long cost = (long) loads[node] << Integer.SIZE;
            for (int other : holders) {
                isFree &= needsNewRack ? rackOf[node] != rackOf[other] : node != other;
                cost += inCommon[other][node];
            }
            if (isFree && cost < leastCost) {
                best = node;
                leastCost = cost;
            }
        }
        return best;
    }
}
