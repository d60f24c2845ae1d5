package org.trixel.node.ingest;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.scheduler.FairSemaphore;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.RelayRequest;
import org.trixel.protocol.v1.TilePiece;

/**
 * The receiving side of an ingest's replication, in two roles. As a site's relay ({@link #relay}), it takes a parcel
 * from the coordinator's {@link ParcelReplicator} and fans it out within the site, so that the bytes cross the
 * wide-area link only once. Each piece goes to its holders, or to a handoff node in place of a holder that is down or
 * full, or that stalls.
 *
 * <p>As a holder or handoff node ({@link #store}), it syncs the pieces to disk and returns a receipt. Thread-safe.
 */
final class SiteRelay {
    private static final Logger LOG = LoggerFactory.getLogger(SiteRelay.class);

    private final PeerNetwork network;
    private final Catalog catalog;
    private final WriteOnceStore pieces;
    private final FairSemaphore outgoingKibibytes;
    private final AtomicLong sharesStored = new AtomicLong();
    private final Absences<Member> absences = new Absences<>();

    /**
     * Creates the node's one relay.
     *
     * @param maxOutgoingBytes the limit on the bytes that are on their way to holders, for all parcels together
     */
    SiteRelay(PeerNetwork network, Catalog catalog, LocalPieces pieces, long maxOutgoingBytes) {
        this.outgoingKibibytes = new FairSemaphore(Ints.saturatedCast(maxOutgoingBytes >> 10));
        this.network = network;
        this.catalog = catalog;
        this.pieces = new WriteOnceStore(
                pieces, ingest -> catalog.ingests().stateOf(ingest) instanceof IngestState.Committed);
    }

    /**
     * Serves {@code Relay}: makes as many of the requested copies as the site can. The coordinator judges whether that
     * is enough.
     */
    Receipts relay(RelayRequest request) {
        ParcelReceipts receipts = new ParcelReceipts(catalog.view());
        Stopwatch taken = new Stopwatch();
        Set<Member> failed = ConcurrentHashMap.newKeySet();
        StoreLimit.Round limits = StoreLimit.Round.of(request);
        IdleTimeout time = new IdleTimeout(network.health().stretch(limits.whole()));
        Duration patience = request.getIsPatient() ? limits.store() : Duration.ZERO;
        for (var shares = shares(request, receipts, failed, patience);
                !shares.isEmpty() && !time.isOver();
                shares = shares(request, receipts, failed, patience)) {

            TaskGroup.forEach(shares.entrySet(), share -> {
                try {
                    Parcel parcel = share.getValue().build();
                    receipts.add(withPatience(
                            share.getKey(), patience, () -> send(share.getKey(), parcel, limits.store(), time)));
                    time.progressed();
                    sharesStored.incrementAndGet();
                } catch (TrixelException e) {
                    if (e.code() == ErrorCode.BAD_PIECE) {
                        // The holder has other bytes for a piece. With a handoff node, the replicas would differ.
                        throw e;
                    }
                    TrixelException.throwIfInterrupted();
                    LOG.info("Node {} did not store its pieces: {}", share.getKey(), e.getMessage());
                    failed.add(share.getKey());
                    if (e.code() == ErrorCode.DISK_FULL) {
                        receipts.noteFull(share.getKey().name());
                    }
                }
            });
        }
        LOG.debug(
                "Holders stored a parcel of {} bytes in {} ms.",
                request.getSerializedSize(),
                taken.elapsed().toMillis());
        return receipts.receipts();
    }

    private Receipt withPatience(Member holder, Duration patience, Supplier<Receipt> send) {
        for (Stopwatch waited = new Stopwatch(); ; InterruptibleWaits.sleep(Absences.POLL)) {
            try {
                if (network.isSuspect(holder)) {
                    throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Node %s does not answer.", holder);
                }
                return send.get();
            } catch (TrixelException e) {
                if (e.code() != ErrorCode.NODE_UNREACHABLE || !absences.isBrief(holder, waited, patience)) {
                    throw e;
                }
            }
        }
    }

    /**
     * Each call has its own copy of its bytes until the holder has read them, and a timeless piece goes to every node.
     */
    private Receipt send(Member holder, Parcel share, Duration storeLimit, IdleTimeout round) {
        int kibibytes = Math.clamp(share.getSerializedSize() >> 10, 1, outgoingKibibytes.capacity());
        try (FairSemaphore.Ticket room = outgoingKibibytes.join(share.getBatch().getIngest(), kibibytes)) {
            awaitRoom(room, round);

            Duration limit = Comparators.min(storeLimit, Comparators.max(StoreLimit.MIN, round.left()));
            // A call within a site shows no progress until it ends, so it gets a second more for each megabyte.
            return network.call(holder, PeersGrpc.getStoreMethod(), share, limit.plusMillis(kibibytes));
        }
    }

    /** Waiting behind calls that succeed is progress. Waiting behind calls that stall is not. */
    private void awaitRoom(FairSemaphore.Ticket room, IdleTimeout round) {
        long storedBefore = sharesStored.get();
        room.await();
        if (sharesStored.get() > storedBefore) {
            round.progressed();
        }
        if (round.isOver()) {
            throw new TrixelException(ErrorCode.OVERLOADED, "Calls that stalled have left no time for this one.");
        }
    }

    private Map<Member, Parcel.Builder> shares(
            RelayRequest request, ParcelReceipts receipts, Set<Member> failed, Duration patience) {
        Set<Member> absent = new HashSet<>();
        for (Member node : catalog.view().federation().membersAt(network.self().site())) {
            if (!network.isSuspect(node)) {
                absences.ended(node);
            } else if (!absences.isBrief(node, new Stopwatch(), patience)) {
                absent.add(node);
            }
        }
        Map<Member, Parcel.Builder> shares = new LinkedHashMap<>();
        for (int index = 0; index < request.getCopiesCount(); index++) {
            TilePiece piece = request.getParcel().getPieces(index);
            Tile tile = ModelWire.decode(piece.getTile());
            Set<Member> have = receipts.of(tile);
            TileMap map = catalog.view().tileMap();
            List<Member> able = map.candidates(tile, network.self().site()).stream()
                    .filter(node -> !have.contains(node) && !failed.contains(node) && !absent.contains(node))
                    .toList();
            map.takers(tile, able, have, request.getCopies(index) - have.size())
                    .forEach(node -> shares.computeIfAbsent(
                                    node, _ -> request.getParcel().toBuilder().clearPieces())
                            .addPieces(piece));
        }
        return shares;
    }

    /** Serves {@code Store}: returns a receipt once the pieces would survive a power loss. */
    Receipt store(Parcel parcel) {
        if (!catalog.isReady()) {
            // Until the catalog knows this disk, it would not honour a receipt from it.
            throw new TrixelException(ErrorCode.CATALOG_UNAVAILABLE, "Node %s is still catching up.", network.self());
        }
        BatchId batch = ModelWire.decode(parcel.getBatch());
        Map<PieceKey, byte[]> byKey = new LinkedHashMap<>();
        parcel.getPiecesList()
                .forEach(piece -> byKey.put(
                        new PieceKey(batch, ModelWire.decode(piece.getTile())),
                        piece.getPiece().toByteArray()));
        // It is signed first, so that it lapses if a disk is lost at any time after the pieces are written or found.
        Receipt.Builder receipt = catalog.view().blankReceipt(network.self(), catalog.disk());
        pieces.put(batch, byKey);
        return receipt.setTiles(TileSetWire.encode(
                        byKey.keySet().stream().map(PieceKey::tile).toList()))
                .build();
    }
}
