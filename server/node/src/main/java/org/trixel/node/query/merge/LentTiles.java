package org.trixel.node.query.merge;

import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.job.group.Chunk;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.node.maintenance.split.Loan;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.ScanWork;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ReplicaLocator;

/**
 * Applies its site's {@link Loan}s, as they stood at the start, to one chunk. A hot leaf is asked for slice by slice, each
 * of one chosen node. If that fails or is late, the slice goes to the leaf's holders like any tile. Thread-safe.
 */
final class LentTiles {
    private final MergerResources node;
    private final JobPlan plan;
    private final Chunk chunk;
    private final Map<Tile, List<Loan>> loans;

    /** The node that is asked first for each slice that {@link #partsOf} has given. */
    private final Map<Tile, Member> chosen = new ConcurrentHashMap<>();

    LentTiles(MergerResources node, JobPlan plan, Chunk chunk) {
        this.node = node;
        this.plan = plan;
        this.chunk = chunk;
        Map<Tile, List<Loan>> current = node.loans().current();
        boolean applies = !current.isEmpty()
                && node.catalog().splitting().isOn()
                && ScanWork.of(plan).isLendable();
        loans = applies ? current : Map.of();
    }

    /** Divides a tile or a slice, so that each part lies within one leaf, and is one of its slices if that is lent. */
    List<Tile> partsOf(Tile tile) {
        TileMap map = node.catalog().tileMap();
        if (loans.isEmpty()) {
            return map.leaves(tile, chunk::mayTouch);
        }
        return map.leavesOver(tile).stream()
                .flatMap(leaf -> tile.contains(leaf) && !chosen.containsKey(tile)
                        ? slicesOf(leaf)
                        : Stream.of(leaf.intersection(tile)))
                .filter(part -> part.equals(tile) || chunk.mayTouch(part))
                .toList();
    }

    private Stream<Tile> slicesOf(Tile leaf) {
        List<Loan> slices = loans.get(leaf);
        if (slices == null || !hasAllPartners(leaf)) {
            return Stream.of(leaf);
        }
        for (Loan loan : slices) {
            if (!loan.nodes().isEmpty()) {
                int hash = Hashing.murmur3_32_fixed()
                        .hashLong((long) plan.id().hashCode() << 32 ^ chunk.firstPeriod())
                        .asInt();
                chosen.put(
                        loan.slice(),
                        loan.nodes().get(Math.floorMod(hash, loan.nodes().size())));
            }
        }
        return slices.stream().map(Loan::slice);
    }

    /** Only a leaf's own holders have its halo supplements. */
    private boolean hasAllPartners(Tile leaf) {
        return plan.job().joins().stream().allMatch(join -> {
            Halo reach = plan.reach(join);
            TimeRange times = join.dataset().schema().isTimeless()
                    ? TimeRange.ALWAYS
                    : leaf.period().widenedBy(reach.millis());
            return plan.batches(join.dataset(), times).stream()
                    .allMatch(batch -> batch.halo().covers(reach));
        });
    }

    /** Whether a node can scan these only by cutting a leaf, or by reading one from its site. */
    boolean needsSite(Member asked, List<Tile> tiles) {
        TileMap map = node.catalog().tileMap();
        return !loans.isEmpty()
                && tiles.stream()
                        .anyMatch(tile -> !map.around(tile).equals(tile)
                                || (asked.equals(chosen.get(tile)) && !map.holds(asked, tile)));
    }

    ReplicaLocator<Tile> before(ReplicaLocator<Tile> ofLeaves) {
        if (loans.isEmpty()) {
            return ofLeaves;
        }
        return new ReplicaLocator<>() {
            @Override
            public List<Member> holders(Tile part) {
                return ofLeaves.holders(node.catalog().tileMap().around(part));
            }

            @Override
            public Collection<Member> handoffNodes(Tile part) {
                return ofLeaves.handoffNodes(node.catalog().tileMap().around(part));
            }

            // A chosen node has nothing of its own, so it serves only beside a live holder, and if it is as fit.
            @Override
            public List<Member> best(Tile part, PeerNetwork network, Predicate<Member> allowed) {
                List<Member> own = ReplicaLocator.super.best(part, network, allowed);
                Predicate<Member> near = member -> network.isAtThisSite(member) && !network.isSuspect(member);
                return Optional.ofNullable(chosen.get(part))
                        .filter(allowed.and(near))
                        .filter(_ -> own.stream().anyMatch(near))
                        .filter(first -> network.fittestOf(Stream.concat(Stream.of(first), own.stream())
                                        .toList())
                                .contains(first))
                        .map(List::of)
                        .orElse(own);
            }
        };
    }
}
