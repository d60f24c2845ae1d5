package org.trixel.node.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.Receipt;

/**
 * Pings the nodes on which an acknowledgement, or the release of a copy, would rest. The catalog cannot do that, since
 * its state machine knows only the log. The pings fan out as a tree, so few cross between sites. Thread-safe.
 */
public record Witnesses(PeerNetwork network, CatalogView catalog) {
    /** A node that is dead or frozen fails sooner. */
    private static final Duration PING_LIMIT = Duration.ofSeconds(10);

    private static final Duration PAUSE = Duration.ofMillis(100);

    /** Among so many nodes, one is usually overloaded. */
    private static final int NODES_A_STRAGGLER = 50;

    private static final class EnoughAnswers extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /**
     * Keeps those receipts or proofs whose nodes answer now, and have registered their present start. Of any other, the
     * disk may be gone.
     */
    public <T> List<T> ofLivingNodes(List<T> statements, Function<T, Receipt> signature) {
        return ofLivingNodes(statements, signature, _ -> false);
    }

    /** @param areEnough is given the names that have answered, once nearly all have, and may end the wait for the rest */
    private <T> List<T> ofLivingNodes(
            List<T> statements, Function<T, Receipt> signature, Predicate<Set<String>> areEnough) {
        List<Member> named = statements.stream()
                .map(signature)
                .map(Receipt::getNode)
                .distinct()
                .flatMap(name -> catalog.federation().find(name).stream())
                .toList();
        Set<String> alive = new HashSet<>();
        try {
            new Detours(network, PING_LIMIT)
                    .askEach(
                            named,
                            ClientsGrpc.getPingMethod(),
                            Empty.getDefaultInstance(),
                            (node, pong) -> {
                                if (pong.getReady()) {
                                    alive.add(node.name());
                                }
                                int missing = named.size() - alive.size();
                                if (missing > 0
                                        && missing <= named.size() / NODES_A_STRAGGLER
                                        && areEnough.test(alive)) {
                                    throw new EnoughAnswers();
                                }
                            },
                            () -> !areEnough.test(alive));
        } catch (EnoughAnswers _) {
            // A holder keeps its copy, whether or not its receipt is listed.
        }
        return statements.stream()
                .filter(each -> alive.contains(signature.apply(each).getNode()))
                .toList();
    }

    /** The same for the receipts of many batches, with one round of pings. It does not wait for a few stragglers that the copy rule can do without. */
    public <B> Map<B, List<Receipt>> ofLivingNodes(Map<B, List<Receipt>> receipts) {
        List<Map.Entry<B, Receipt>> all = new ArrayList<>();
        Map<B, List<Receipt>> kept = new LinkedHashMap<>();
        receipts.forEach((batch, given) -> {
            given.forEach(receipt -> all.add(Map.entry(batch, receipt)));
            kept.put(batch, new ArrayList<>());
        });
        ofLivingNodes(
                        all,
                        Map.Entry::getValue,
                        alive -> receipts.values().stream().allMatch(given -> meetCopyRule(given, alive)))
                .forEach(each -> requireNonNull(kept.get(each.getKey())).add(each.getValue()));
        return kept;
    }

    /** Whether each tile of these receipts has enough copies on these nodes. */
    private boolean meetCopyRule(List<Receipt> receipts, Set<String> nodes) {
        Map<Tile, List<Member>> copies = new HashMap<>();
        for (Receipt receipt : receipts) {
            Optional<Member> node =
                    catalog.federation().find(receipt.getNode()).filter(found -> nodes.contains(found.name()));
            for (Tile tile : TileSetWire.decode(receipt.getTiles())) {
                List<Member> ofTile = copies.computeIfAbsent(tile, _ -> new ArrayList<>());
                node.ifPresent(ofTile::add);
            }
        }
        return copies.values().stream().allMatch(catalog.copyRule()::isMet);
    }

    /** Makes a change that a user will rely on. It waits before it too, so that one which fails seldom takes effect. */
    public <T> T confirm(Duration timeout, Supplier<T> change) {
        awaitSafe(timeout);
        T outcome = change.get();
        awaitSafe(timeout);
        return outcome;
    }

    /** As {@link #confirm}, for a change with no outcome. */
    public void confirmDone(Duration timeout, Runnable change) {
        awaitSafe(timeout);
        change.run();
        awaitSafe(timeout);
    }

    /**
     * Returns once no promised loss can take every copy of the entries that this node has applied. Raft's quorum sees to
     * that, unless the catalog {@linkplain CatalogView#isShortOfSeats is short of seats}. Then the nodes that have applied
     * them must meet the copy rule, so that a recovery would find them.
     */
    public void awaitSafe(Duration timeout) {
        IdleTimeout idleTimeout = new IdleTimeout(timeout);
        long index = catalog.index();
        while (catalog.isShortOfSeats()) {
            List<Member> all = catalog.federation().members();
            // The nodes that were lost may hang, and each ping would then take seconds.
            List<Member> likely =
                    all.stream().filter(node -> !network.isSuspect(node)).toList();
            if (haveEnoughApplied(likely, index) || (likely.size() < all.size() && haveEnoughApplied(all, index))) {
                return;
            }
            if (idleTimeout.isOver()) {
                throw new TrixelException(
                        ErrorCode.CATALOG_UNAVAILABLE,
                        "The catalog is short of seats, and too few nodes answer for a change to survive %s. It may or"
                                + " may not have taken effect. See 'trixel status', start or replace the lost nodes, and"
                                + " repeat the command.",
                        catalog.copyRule().description());
            }
            InterruptibleWaits.sleep(PAUSE);
        }
    }

    /** Waits until every node that answers has applied what this one has, but only so long. Returns the names of the others. */
    public List<String> awaitAllAware(Duration time) {
        IdleTimeout wait = new IdleTimeout(time);
        long index = catalog.index();
        Set<Member> unaware = new LinkedHashSet<>(catalog.federation().members());
        for (Set<Member> behind = Set.copyOf(unaware); ; InterruptibleWaits.sleep(PAUSE)) {
            // A node that is cut off may hold up a round for all of the time.
            boolean isLast = wait.isOver();
            Map<Member, Pong> pongs = network.askAll(
                    unaware.stream().filter(behind::contains).toList(),
                    ClientsGrpc.getPingMethod(),
                    Empty.getDefaultInstance(),
                    time);
            behind = Set.copyOf(
                    Maps.filterValues(pongs, pong -> pong.getIndex() < index).keySet());
            unaware.removeAll(Sets.difference(pongs.keySet(), behind));
            if (behind.isEmpty() || isLast) {
                return unaware.stream().map(Member::name).toList();
            }
        }
    }

    private boolean haveEnoughApplied(Collection<Member> nodes, long index) {
        Set<Member> aware = new HashSet<>();
        new Detours(network, PING_LIMIT)
                .askEach(
                        nodes,
                        ClientsGrpc.getPingMethod(),
                        Empty.getDefaultInstance(),
                        (node, pong) -> {
                            if (pong.getIndex() >= index) {
                                aware.add(node);
                            }
                        },
                        () -> !catalog.copyRule().isMet(aware));
        return catalog.copyRule().isMet(aware);
    }
}
