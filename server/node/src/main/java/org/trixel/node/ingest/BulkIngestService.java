package org.trixel.node.ingest;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.view.IngestState;
import org.trixel.ingest.IngestLease;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.node.auth.Permissions;
import org.trixel.node.auth.Principal;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.Lanes;
import org.trixel.protocol.v1.PartsReply;
import org.trixel.protocol.v1.PartsRequest;

/**
 * Lists the lanes of a bulk ingest, and commits or aborts it. Its parts are cut by {@link StreamingIngestService} at
 * many nodes, and all that is known of them is in the catalog. So any node can end the ingest, and another can take over
 * if that one fails. Thread-safe.
 */
final class BulkIngestService {
    /** Nodes that keep starting could void the count of copies for ever. */
    private static final int MAX_COUNTS = 4;

    private static final Duration PAUSE_BEFORE_RECOUNT = Duration.ofSeconds(1);

    private final PeerNetwork network;
    private final Catalog catalog;
    private final DatasetLookup datasets;

    private final int lanesPerNode;
    private final Duration renewalPeriod;
    private final AtomicInteger listings = new AtomicInteger();

    BulkIngestService(
            PeerNetwork network, Catalog catalog, DatasetLookup datasets, int lanesPerNode, Duration renewalPeriod) {
        this.network = network;
        this.catalog = catalog;
        this.datasets = datasets;

        this.lanesPerNode = lanesPerNode;
        this.renewalPeriod = renewalPeriod;
    }

    /** The catalog's id for the one that a client has drawn. It is never one that a node draws for an attempt. */
    static UUID idOf(String bulkIngest) {
        return UUID.nameUUIDFromBytes(UUID.fromString(bulkIngest).toString().getBytes(StandardCharsets.UTF_8));
    }

    /** Each list begins further on, so that the loads of several clients start at different nodes. */
    Lanes listLanes() {
        Federation federation = catalog.view().federation();
        Lanes.Builder lanes =
                Lanes.newBuilder().setBucketMillis(federation.tilings().base().bucketMillis());
        if (catalog.bulkIngests().areSupported()) {
            List<Member> nodes =
                    new ArrayList<>(federation.membersAt(network.self().site()));
            int spacing = Math.max(1, nodes.size() / 4);
            Collections.rotate(nodes, -nodes.indexOf(network.self()) - spacing * listings.getAndIncrement());
            nodes.retainAll(Set.copyOf(new IngestNodes(network, catalog.view()).able()));
            for (int round = 0; round < lanesPerNode; round++) {
                nodes.forEach(
                        node -> lanes.addLanesBuilder().setHost(node.host()).setPort(node.port()));
            }
        }
        return lanes.build();
    }

    /** The request must name the dataset that its parts went to, or the right to one dataset would end another's ingests. */
    void checkWrite(Principal caller, PartsRequest request) {
        new Permissions(catalog).checkWrite(caller, datasetId(request));
        if (catalog.bulkIngests()
                .datasetOf(idOf(request.getBulkIngest()))
                .filter(id -> !id.equals(datasetId(request)))
                .isPresent()) {
            throw ofAnotherDataset(request);
        }
    }

    private static TrixelException ofAnotherDataset(PartsRequest request) {
        return new TrixelException(
                ErrorCode.BAD_ARGUMENT, "'bulk_ingest' is not an ingest into dataset '%s'.", request.getDataset());
    }

    PartsReply abort(PartsRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        catalog.ingests().abort(idOf(request.getBulkIngest()), timeout);
        return outcomeOf(request, timeout).orElse(PartsReply.getDefaultInstance());
    }

    PartsReply commit(PartsRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (request.getPartsCount() == 0) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Name the 'parts' to commit.");
        }
        catalog.requireFormat(Feature.BULK_INGESTS, "A bulk ingest", timeout);
        UUID ingest = idOf(request.getBulkIngest());
        try (var _ = new IngestLease(catalog.ingests()::renew, catalog.ingests()::abort, ingest, renewalPeriod)) {
            Optional<ChosenParts> parts = find(request, timeout);
            if (parts.isPresent()) {
                List<String> lacking = commit(request, parts.get(), timeout);
                if (!lacking.isEmpty()) {
                    // The pages may have gone meanwhile, into the commit of an earlier call.
                    catalog.sync(timeout);
                    catalog.bulkIngests().finishInstalling(ingest, timeout);
                    return outcomeOf(request, timeout)
                            .orElseGet(() -> PartsReply.newBuilder()
                                    .addAllLacking(lacking)
                                    .build());
                }
            }
        }
        return outcomeOf(request, timeout)
                .orElseThrow(
                        () -> new TrixelException(
                                ErrorCode.STALE_INGEST,
                                "The federation heard nothing of the ingest for too long, and swept its cells away. Ingest again."));
    }

    /** Empty if the ingest has ended. */
    private Optional<ChosenParts> find(PartsRequest request, Duration timeout) {
        UUID ingest = idOf(request.getBulkIngest());
        for (boolean hasCaughtUp = false; ; hasCaughtUp = true) {
            catalog.bulkIngests().finishInstalling(ingest, timeout);
            if (!(catalog.ingests().stateOf(ingest) instanceof IngestState.Open)) {
                return Optional.empty();
            }
            ChosenParts parts = new ChosenParts(catalog.bulkIngests(), ingest, request.getPartsList());
            if (hasCaughtUp || (parts.missing().isEmpty() && catalog.view().version() >= request.getSeenVersion())) {
                return Optional.of(parts);
            }
            catalog.sync(timeout);
        }
    }

    /** Returns the parts that must be sent again, or none if the ingest has committed. */
    private List<String> commit(PartsRequest request, ChosenParts parts, Duration timeout) {
        if (!parts.missing().isEmpty()) {
            return parts.missing();
        }
        UUID ingest = idOf(request.getBulkIngest());
        Dataset dataset = datasets.requireById(datasetId(request), timeout);
        parts.check(dataset);
        if (!request.getReplace()) {
            try {
                new NamesakeCheck(
                                catalog,
                                dataset,
                                parts::forEachGranule,
                                () -> parts.boundedSteps(dataset),
                                parts::manifests)
                        .run(timeout);
            } catch (TrixelException e) {
                // The pages may have been going as they were read, into the commit of an earlier call.
                catalog.bulkIngests().finishInstalling(ingest, timeout);
                if (catalog.ingests().stateOf(ingest) instanceof IngestState.Open) {
                    throw e;
                }
                return List.of();
            }
        }
        for (int counts = 1; ; counts++) {
            CopyAudit.Result copies = new CopyAudit(network, catalog, ingest).run(parts);
            boolean mayCountAgain = counts < MAX_COUNTS;
            if (copies.lacking().isEmpty()) {
                try {
                    catalog.bulkIngests()
                            .commit(ingest, parts.pageNumbers(), request.getSeenVersion(), copies.witnesses(), timeout);
                    return List.of();
                } catch (TrixelException e) {
                    if (e.code() != ErrorCode.STALE_INGEST || !mayCountAgain) {
                        throw e;
                    }
                }
            } else if (mayCountAgain) {
                // Sending parts again costs far more than a node that was only slow, or a change of the tile map.
                InterruptibleWaits.sleep(PAUSE_BEFORE_RECOUNT);
            } else {
                return copies.lacking();
            }
        }
    }

    private Optional<PartsReply> outcomeOf(PartsRequest request, Duration timeout) {
        UUID ingest = idOf(request.getBulkIngest());
        if (catalog.ingests().isCommittedElsewhere(ingest, datasetId(request))) {
            throw ofAnotherDataset(request);
        }
        return catalog.ingests().outcomeOf(ingest).map(outcome -> {
            new Acknowledgements(network, catalog).awaitVersion(datasetId(request), outcome.getVersion(), timeout);
            return PartsReply.newBuilder()
                    .setCommitted(IngestReply.Committed.newBuilder()
                            .setVersion(outcome.getVersion())
                            .setReplaced(outcome.getReplaced()))
                    .build();
        });
    }

    private static DatasetId datasetId(PartsRequest request) {
        return new DatasetId(request.getDataset(), request.getGeneration());
    }
}
