package org.trixel.node.maintenance.rebalance;

import com.google.protobuf.ByteString;
import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.model.federation.Member;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.maintenance.repair.RepairService;
import org.trixel.protocol.v1.CompletenessReply;
import org.trixel.protocol.v1.CompletenessRequest;
import org.trixel.protocol.v1.Receipt;

/**
 * Serves {@code ProveCompleteness}: gives a {@link CompletenessCollector} this node's completeness proof. The proof
 * lists the slots in which {@link RepairService} still finds pieces missing, as of the requested log entry, and so
 * declares complete all other slots. It names this node's disk and start, as a receipt does, so it lapses when the node
 * restarts.
 */
public record CompletenessReporter(Member self, Catalog catalog, RepairService repairService, LocalPieces pieces) {
    private static final Duration ANTI_ENTROPY_TIMEOUT = Duration.ofSeconds(2);

    public CompletenessReply prove(CompletenessRequest request) {
        CompletenessReply.Builder reply = CompletenessReply.newBuilder().setHasRoom(pieces.hasRoom());
        if (catalog.isReady()) {
            Receipt signature =
                    catalog.view().blankReceipt(self, catalog.disk()).build();
            repairService
                    .incompleteSlotsAt(request.getLogIndex(), ANTI_ENTROPY_TIMEOUT)
                    .ifPresent(slots -> reply.getProofBuilder()
                            .setSignature(signature)
                            .setIncompleteSlots(ByteString.copyFrom(slots.toByteArray())));
            reply.setPiecesAwaited(repairService.piecesAwaited());
        }
        return reply.build();
    }
}
