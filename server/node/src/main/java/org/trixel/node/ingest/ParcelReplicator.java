package org.trixel.node.ingest;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.placement.TimelessPlacement;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.RelayRequest;
import org.trixel.protocol.v1.ReplicateRequest;
import org.trixel.protocol.v1.TilePiece;

/**
 * The quorum write of an ingest, on its coordinator: sends a parcel of valid pieces to all sites in parallel, and
 * returns once the receipts satisfy the copy rule for every piece. Each site gets the bytes once, through one of its
 * nodes that acts as {@link SiteRelay}.
 *
 * <p>The quorum is sloppy: if a site fails, the others are asked for a third copy, which a handoff node keeps. So are
 * all sites while a federation grows, for a tile whose holders cannot yet meet its stronger rule. Pieces that lack copies are sent again, with backoff, for half of the timeout; then it fails with
 * {@link ErrorCode#TOO_FEW_COPIES}. Thread-safe.
 */
final class ParcelReplicator {
    private static final Logger LOG = LoggerFactory.getLogger(ParcelReplicator.class);
    /** The most copies that the copy rule can need at one site. */
    private static final int MAX_COPIES_PER_SITE = 3;

    /**
     * How many of a site's nodes are tried as relay in one round. Each try may serialise the parcel again, and a site
     * may have 60 nodes.
     */
    private static final int MAX_RELAYS_TRIED = 3;

    /** The first pause between rounds, each of which sends again the pieces that lack copies. It doubles. */
    private static final Duration MIN_PAUSE = Duration.ofMillis(500);

    private static final Duration MAX_PAUSE = Duration.ofSeconds(4);
    private static final Duration OVERLOAD_PAUSE = Duration.ofMillis(200);

    /** For a relay to wait for memory, before it is taken to have stalled itself. */
    private static final Duration RELAY_MARGIN = Duration.ofSeconds(30);

    /** As over a link of 256 kbit/s, since a parcel shares it with those that follow. */
    private static final Duration TIME_TO_CROSS_PER_KIBIBYTE = Duration.ofMillis(32);

    private final PeerNetwork network;
    private final CatalogView catalog;
    private final DatasetLookup datasets;
    private final PieceTaskRunner work;
    private final AtomicInteger relayTurn = new AtomicInteger();
    private final AtomicLong kibibytesCrossing = new AtomicLong();
    private final Absences<String> absences = new Absences<>();

    ParcelReplicator(PeerNetwork network, CatalogView catalog, DatasetLookup datasets, PieceTaskRunner work) {
        this.datasets = datasets;
        this.network = network;
        this.catalog = catalog;
        this.work = work;
    }

    /** @param onProgress runs as bytes cross a link, unless they are only sent again for want of copies */
    Receipts replicate(ReplicateRequest request, Runnable onProgress) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        Duration stallTimeout = Comparators.max(timeout, Duration.ofMillis(request.getStallTimeoutMillis()));
        ParcelReceipts receipts = new ParcelReceipts(catalog);
        Supplier<Dataset> dataset =
                () -> datasets.requireById(DatasetId.parse(request.getCut().getDataset()), timeout);
        boolean isPlaced = request.hasCut()
                && request.getParcel().getPiecesList().stream()
                        .anyMatch(piece -> tileOf(piece).isTimeless())
                && TimelessPlacement.appliesTo(dataset.get().schema(), catalog.format());
        new LeafParcels(catalog.tileMap(), work, request, isPlaced)
                .forEach(
                        dataset,
                        parcel -> replicate(
                                parcel, isPlaced, receipts, timeout, stallTimeout, request.getIsPatient(), onProgress));
        return receipts.receipts();
    }

    private void replicate(
            Parcel parcel,
            boolean isPlaced,
            ParcelReceipts receipts,
            Duration timeout,
            Duration stallTimeout,
            boolean isPatient,
            Runnable onProgress) {
        IdleTimeout idleTimeout = new IdleTimeout(timeout);
        StoreLimit storeLimit = new StoreLimit(stallTimeout);
        // Another node may reach the holders that this one cannot, and the client needs time left to try it.
        IdleTimeout untilFailover = new IdleTimeout(Comparators.max(MAX_PAUSE, stallTimeout.dividedBy(2)));
        List<TilePiece> lacking = parcel.getPiecesList();
        Duration pause = Duration.ZERO;
        for (int round = 0; ; round++) {
            List<TilePiece> pieces = lacking;
            StoreLimit.Round limits = storeLimit.beginRound();
            Duration patience = isPatient ? limits.store() : Duration.ZERO;
            // The site that failed the first round may have been only slow.
            Set<String> failing = round <= (isPatient ? 1 : 0)
                    ? unreachableSites(patience)
                    : Set.copyOf(catalog.federation().sites());
            int turn = relayTurn.incrementAndGet();
            // The second round makes the third copies, in place of a site that has failed.
            Runnable onCrossing = round <= 1 ? onProgress : () -> {};
            Queue<TrixelException> overloads = new ConcurrentLinkedQueue<>();
            TaskGroup.forEach(
                    catalog.federation().sites(),
                    site -> relay(
                                    site,
                                    turn,
                                    limits.addTo(request(parcel, isPlaced, pieces, site, failing, receipts)
                                            .setIsPatient(isPatient)),
                                    receipts,
                                    idleTimeout,
                                    onCrossing)
                            .ifPresent(overloads::add));
            lacking = pieces.stream()
                    .filter(piece -> !catalog.copyRule().isMet(receipts.of(tileOf(piece))))
                    .toList();
            if (lacking.isEmpty()) {
                return;
            }
            boolean mayBeSlow = overloads.isEmpty() && storeLimit.raiseIfReached();
            boolean isOver = idleTimeout.isOver() || (overloads.isEmpty() && untilFailover.isOver());
            if (round > 0 && isOver && !mayBeSlow) {
                throw !overloads.isEmpty()
                        ? overloads.remove()
                        : tooFew(
                                receipts.of(tileOf(lacking.getFirst())),
                                receipts.receipts().getFullNodesList());
            }
            InterruptibleWaits.sleep(Comparators.min(pause, idleTimeout.left()));
            pause = pause.isZero() ? MIN_PAUSE : Comparators.min(pause.multipliedBy(2), MAX_PAUSE);
        }
    }

    /** Waits for those that have only just fallen silent. */
    private Set<String> unreachableSites(Duration patience) {
        for (Stopwatch waited = new Stopwatch(); ; InterruptibleWaits.sleep(Absences.POLL)) {
            Set<String> unreachable = new HashSet<>();
            boolean isAnyBrief = false;
            for (String site : catalog.federation().sites()) {
                if (site.equals(network.self().site()) || !network.peersAt(site).isEmpty()) {
                    absences.ended(site);
                } else {
                    unreachable.add(site);
                    isAnyBrief |= absences.isBrief(site, waited, patience);
                }
            }
            if (!isAnyBrief) {
                return unreachable;
            }
        }
    }

    private RelayRequest.Builder request(
            Parcel parcel,
            boolean isPlaced,
            List<TilePiece> pieces,
            String site,
            Set<String> failing,
            ParcelReceipts receipts) {
        RelayRequest.Builder request =
                RelayRequest.newBuilder().setParcel(parcel.toBuilder().clearPieces());
        for (TilePiece piece : pieces) {
            int wanted = wantedAt(site, tileOf(piece), isPlaced, failing);
            if (receipts.of(tileOf(piece)).stream()
                            .filter(node -> node.site().equals(site))
                            .count()
                    < wanted) {
                request.addCopies(wanted).getParcelBuilder().addPieces(piece);
            }
        }
        return request;
    }

    private int wantedAt(String site, Tile tile, boolean isPlaced, Set<String> failing) {
        int nodes = catalog.federation().membersAt(site).size();
        if (catalog.tileMap().isOnEveryNodeAt(site, tile, isPlaced)) {
            return nodes;
        }
        List<Member> holders = catalog.tileMap().holders(tile);
        return holders.stream().anyMatch(holder -> failing.contains(holder.site()))
                        || (catalog.isGrowing() && !catalog.copyRule().isMet(holders))
                ? Math.min(nodes, MAX_COPIES_PER_SITE)
                : (int) holders.stream()
                        .filter(holder -> holder.site().equals(site))
                        .count();
    }

    /** A site that is only busy is waited for, since a third copy elsewhere would add to the load. */
    private Optional<TrixelException> relay(
            String site,
            int turn,
            RelayRequest request,
            ParcelReceipts receipts,
            IdleTimeout idleTimeout,
            Runnable onCrossing) {
        Stopwatch taken = new Stopwatch();
        Optional<TrixelException> overload = tryRelays(site, turn, request, receipts, onCrossing);
        while (overload.isPresent() && !idleTimeout.isOver()) {
            InterruptibleWaits.sleep(OVERLOAD_PAUSE);
            overload = tryRelays(site, turn, request, receipts, () -> {});
        }
        LOG.debug(
                "A parcel of {} bytes for {} took {} ms.",
                request.getSerializedSize(),
                site,
                taken.elapsed().toMillis());
        return overload;
    }

    /** Returns a relay's refusal, if none took the parcel and one was overloaded. */
    private Optional<TrixelException> tryRelays(
            String site, int turn, RelayRequest request, ParcelReceipts receipts, Runnable onCrossing) {
        if (request.getCopiesCount() == 0) {
            return Optional.empty();
        }
        List<Member> relays =
                new ArrayList<>(site.equals(network.self().site()) ? List.of(network.self()) : network.peersAt(site));
        Collections.rotate(relays, turn);
        Optional<TrixelException> overload = Optional.empty();
        int tries = 0;
        for (Member relay : relays) {
            try {
                if (!network.isSuspect(relay) && ++tries <= MAX_RELAYS_TRIED) {
                    network.repairRateLimiter().recordForegroundBytes(site, request.getSerializedSize());
                    receipts.add(call(relay, request, onCrossing));
                    return Optional.empty();
                }
            } catch (TrixelException e) {
                if (e.code() == ErrorCode.BAD_PIECE) {
                    throw e;
                }
                TrixelException.throwIfInterrupted();
                if (e.code() == ErrorCode.OVERLOADED) {
                    overload = Optional.of(e);
                } else {
                    LOG.info("Node {} did not relay a parcel: {}", relay, e.getMessage());
                }
            }
        }
        return overload;
    }

    /** Bytes that wait in this node's buffers for a slow link show no progress, so the limit allows for all of those. */
    private Receipts call(Member relay, RelayRequest request, Runnable onCrossing) {
        Duration stallLimit = StoreLimit.Round.of(request).whole().plus(RELAY_MARGIN);
        if (network.isAtThisSite(relay)) {
            return network.call(relay, PeersGrpc.getRelayMethod(), request, stallLimit);
        }
        int kibibytes = request.getSerializedSize() >> 10;
        Duration crossing = TIME_TO_CROSS_PER_KIBIBYTE.multipliedBy(kibibytesCrossing.addAndGet(kibibytes));
        try {
            return network.call(relay, PeersGrpc.getRelayMethod(), request, stallLimit.plus(crossing), onCrossing);
        } finally {
            kibibytesCrossing.addAndGet(-kibibytes);
        }
    }

    private TrixelException tooFew(Set<Member> copies, List<String> fullNodes) {
        return new TrixelException(
                ErrorCode.TOO_FEW_COPIES,
                "Only the nodes %s could store some of the cells, too few to survive %s. Nothing was ingested. %s, and"
                        + " repeat the ingest.",
                copies,
                catalog.copyRule().description(),
                fullNodes.isEmpty()
                        ? "See 'trixel status', bring nodes back"
                        : "The disks of %s are full. Make room on them".formatted(new TreeSet<>(fullNodes)));
    }

    private static Tile tileOf(TilePiece piece) {
        return ModelWire.decode(piece.getTile());
    }
}
