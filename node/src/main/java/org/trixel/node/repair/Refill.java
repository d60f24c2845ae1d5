package org.trixel.node.repair;

import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.CatalogView;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.RimExchange;
import org.trixel.node.net.Meter;
import org.trixel.node.net.Network;
import org.trixel.node.net.Scatter;
import org.trixel.node.net.TileReplicas;
import org.trixel.node.work.Cpu;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.rpc.Patience;
import org.trixel.protocol.v1.CopiedPiece;
import org.trixel.protocol.v1.CopyRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.storage.cut.Rims;

/** Brings pieces and rims onto this node from the others, from its own site where it can, and serves theirs. */
public final class Refill {
    private static final Logger LOG = LoggerFactory.getLogger(Refill.class);
    private static final int BYTES_A_SYNC = 4 << 20;
    private static final int RIMS_AT_ONCE = 4;

    private final Network network;
    private final CatalogView catalog;
    private final LocalPieces pieces;
    private final RimExchange exchange;
    private final Cpu cpu;
    private final Cpu.Share share = Cpu.Share.background();

    public Refill(Network network, CatalogView catalog, LocalPieces pieces, RimExchange exchange, Cpu cpu) {
        this.network = network;
        this.catalog = catalog;
        this.pieces = pieces;
        this.exchange = exchange;
        this.cpu = cpu;
    }

    /** Stores those that can be had now, and leaves the rest. */
    void fetch(List<Duties.Duty> duties) {
        TileReplicas<Duties.Duty> replicas =
                new TileReplicas<>(catalog, duty -> duty.key().tile(), duty -> List.of(duty.batch()));
        new Scatter<>(network, replicas, this::copyFrom, new Patience(Duration.ZERO), () -> {})
                .run(duties.stream().filter(duty -> !duty.isRim()).toList());
        try (Crew crew = new Crew(RIMS_AT_ONCE)) {
            duties.stream().filter(Duties.Duty::isRim).forEach(duty -> crew.start(() -> buildRim(duty)));
            crew.awaitAll();
        }
    }

    private void copyFrom(Member node, List<Duties.Duty> duties, Scatter.Answers answers) {
        CopyRequest.Builder request = CopyRequest.newBuilder();
        duties.forEach(duty -> request.addKeys(ModelWire.encode(duty.key())));
        Map<PieceKey, byte[]> unsynced = new LinkedHashMap<>();
        AtomicLong bytes = new AtomicLong();
        network.stream(node, PeersGrpc.getCopyMethod(), request.build(), copy -> {
            answers.accept(
                    List.of(copy.getItem()),
                    () -> unsynced.put(
                            duties.get(copy.getItem()).key(), copy.getPiece().toByteArray()));
            if (bytes.addAndGet(copy.getPiece().size()) >= BYTES_A_SYNC) {
                pieces.put(unsynced);
                unsynced.clear();
                bytes.set(0);
            }
        });
        pieces.put(unsynced);
    }

    private void buildRim(Duties.Duty duty) {
        PieceKey key = duty.key();
        try {
            List<byte[]> parts = exchange.gather(
                            duty.dataset(), List.of(duty.batch()), key.tile(), key.rim(), new Meter(network))
                    .getOrDefault(key.batch(), List.of());
            pieces.put(Map.of(key, cpu.compute(share, () -> Rims.join(parts))));
        } catch (TrixelException e) {
            LOG.info("Cannot build {} now: {}", key, e.getMessage());
        }
    }

    public void serve(CopyRequest request, Consumer<CopiedPiece> replies) {
        for (int item = 0; item < request.getKeysCount(); item++) {
            PieceKey key = ModelWire.decode(request.getKeys(item));
            CopiedPiece.Builder copy = CopiedPiece.newBuilder().setItem(item);
            cpu.compute(share, () -> pieces.readIntact(key))
                    .ifPresent(piece -> replies.accept(copy.setPiece(UnsafeByteOperations.unsafeWrap(piece))
                            .build()));
        }
    }
}
