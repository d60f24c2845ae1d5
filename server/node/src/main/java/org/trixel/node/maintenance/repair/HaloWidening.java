package org.trixel.node.maintenance.repair;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.Authorship;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.piece.cut.HaloCost;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.AlterRequest;
import org.trixel.protocol.v1.BackfillReply;
import org.trixel.protocol.v1.BackfillRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Progress;

/**
 * Serves {@code dataset alter}, which widens a dataset's halo while jobs and ingests run. It works like an online
 * schema change, in three steps: a catalog entry makes new ingests use the wider halo; every node backfills halo
 * supplements for the stored batches; and a second entry makes the halo usable by jobs. A node that misses the backfill,
 * or whose disk was full before it, builds its supplements later by repair, and until then fetches them for each job
 * that needs them.
 *
 * <p>A request makes usable only the distance or time that it names. It never finishes a widening that another request
 * left pending, which may have been mistyped; and if it names less than is pending, it cancels the rest.
 */
public final class HaloWidening {
    private static final Logger LOG = LoggerFactory.getLogger(HaloWidening.class);
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(30);

    /** A step is repeated when another request has changed the halo meanwhile. */
    private static final int MAX_ATTEMPTS = 10;

    private final PeerNetwork network;
    private final Catalog catalog;
    private final DatasetLookup datasets;
    private final RepairService repairService;

    public HaloWidening(PeerNetwork network, Catalog catalog, DatasetLookup datasets, RepairService repairService) {
        this.network = network;
        this.catalog = catalog;
        this.datasets = datasets;
        this.repairService = repairService;
    }

    /**
     * Refuses a halo that would store each cell too many times. With {@code force}, refuses only one that could not be
     * stored at all.
     */
    public void checkHalo(Dataset dataset, Halo halo, boolean force) {
        HaloCost cost = new HaloCost(
                dataset.schema(), halo, catalog.view().federation().tilings().of(dataset));
        if (force) {
            cost.checkStorable();
        } else {
            cost.checkUsual();
        }
    }

    public void widen(AlterRequest request, Consumer<Progress> replies) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        catalog.sync(timeout);
        DatasetId id = datasets.require(request.getDataset(), timeout).id();
        int cancelled = withRetries(id, dataset -> begin(request, dataset, timeout));
        withRetries(id, dataset -> {
            Halo halo = wanted(request, dataset, dataset.halo());
            if (!dataset.halo().covers(halo)) {
                if (dataset.cancelledWidenings() != cancelled) {
                    throw dataset.wideningCancelled();
                }
                finishOrCancel(dataset, halo, replies, timeout);
            }
            return halo;
        });
        new Witnesses(network, catalog.view()).awaitSafe(timeout);
    }

    /**
     * A halo whose supplements are too large to gather, or do not fit, or whose author has lost the right to it, must not become
     * usable, nor go on binding ingests. Cancelling it has the nodes sweep those that they have stored.
     */
    private void finishOrCancel(Dataset dataset, Halo halo, Consumer<Progress> replies, Duration timeout) {
        try {
            backfillAll(dataset, halo, replies);
            catalog.finishWidening(dataset, halo, timeout);
        } catch (TrixelException e) {
            if (e.code().isDenial() || e.code() == ErrorCode.LIMIT_EXCEEDED || e.code() == ErrorCode.DISK_FULL) {
                Supplier<Integer> cancellation = () -> catalog.beginWidening(dataset, dataset.halo(), timeout);
                // Earlier formats give a node only the rights of 'shared'.
                var _ = e.code().isDenial()
                                || Feature.AUTHOR_RIGHTS.isIn(catalog.view().format())
                        ? Authorship.asNode(cancellation)
                        : cancellation.get();
            }
            throw e.code().isDenial()
                    ? e.afterChange("The widening was begun, and is cancelled with any that was pending.")
                    : e;
        }
    }

    /** Returns the number of cancelled widenings, with any that this one has replaced. */
    private int begin(AlterRequest request, Dataset dataset, Duration timeout) {
        Halo ingestHalo = nextIngestHalo(request, dataset);
        Halo halo = wanted(request, dataset, dataset.halo());
        if (!dataset.halo().covers(halo)) {
            checkHalo(dataset, halo, request.getForce());
        }
        if (!ingestHalo.equals(halo) && !dataset.ingestHalo().covers(ingestHalo)) {
            checkWithPending(dataset, ingestHalo, request.getForce());
        }
        return catalog.beginWidening(dataset, ingestHalo, timeout);
    }

    /**
     * Returns the halo for new ingests. A retried request cancels only what was pending when it was first made, and
     * never revives a widening that was cancelled since.
     */
    private static Halo nextIngestHalo(AlterRequest request, Dataset dataset) {
        Halo next = wanted(request, dataset, dataset.ingestHalo());
        if (!request.hasSeen()) {
            return next;
        }
        if (next.covers(ModelWire.decode(request.getSeen().getIngestHalo()))) {
            next = next.union(dataset.ingestHalo());
        }
        if (request.getSeen().getCancelledWidenings() != dataset.cancelledWidenings()
                && !next.equals(dataset.ingestHalo())) {
            throw dataset.wideningCancelled();
        }
        return next;
    }

    private void checkWithPending(Dataset dataset, Halo ingestHalo, boolean force) {
        try {
            checkHalo(dataset, ingestHalo, force);
        } catch (TrixelException e) {
            throw new TrixelException(
                    e.code(),
                    "A widening to %s is pending, and adds to this one unless you cancel it with 'trixel dataset alter %s"
                            + " --cancel'. %s",
                    dataset.ingestHalo(),
                    dataset.name(),
                    e.getMessage());
        }
    }

    /** Returns the halo that a request asks for, taking from {@code rest} the distance or time that it leaves out. */
    private static Halo wanted(AlterRequest request, Dataset dataset, Halo rest) {
        return request.getCancel()
                ? dataset.halo()
                : new Halo(
                        request.hasHaloMillimetres() ? request.getHaloMillimetres() : rest.millimetres(),
                        request.hasHaloMillis() ? request.getHaloMillis() : rest.millis());
    }

    private <T> T withRetries(DatasetId id, Function<Dataset, T> step) {
        for (int attempt = 1; ; attempt++) {
            Dataset seen = datasets.requireById(id, CATALOG_TIMEOUT);
            try {
                return step.apply(seen);
            } catch (TrixelException e) {
                boolean mayBeOvertaken = e.code() == ErrorCode.BAD_ARGUMENT || e.code() == ErrorCode.WIDENING_CANCELLED;
                if (!mayBeOvertaken
                        || attempt == MAX_ATTEMPTS
                        || datasets.requireById(id, CATALOG_TIMEOUT).equals(seen)) {
                    throw e;
                }
            }
        }
    }

    private void backfillAll(Dataset dataset, Halo halo, Consumer<Progress> replies) {
        BackfillRequest.Builder backfill =
                BackfillRequest.newBuilder().setDataset(dataset.name()).setHalo(ModelWire.encode(halo));
        AtomicInteger done = new AtomicInteger();
        List<Member> members = catalog.view().federation().members();
        Set<Member> failed = ConcurrentHashMap.newKeySet();
        Set<Member> full = ConcurrentHashMap.newKeySet();
        for (int round = 0; round < SupplementDonors.ROUNDS; round++) {
            BackfillRequest request = backfill.setRound(round).build();
            TaskGroup.forEach(members, member -> {
                if (!failed.contains(member) && !askToBackfill(member, request, full)) {
                    failed.add(member);
                }
                synchronized (done) {
                    // A failure is no progress, or a node that is cut off would leave none for the next try to make.
                    int finished = done.addAndGet(failed.contains(member) ? 0 : 1);
                    replies.accept(Progress.newBuilder()
                            .setFraction((double) finished / members.size() / SupplementDonors.ROUNDS)
                            .build());
                }
            });
            checkNotTooManyFull(dataset, failed, full);
        }
        checkEverySlotBackfilled(dataset, failed);
    }

    /** A disk that was full already counts as a node that is down, as long as its slots have a holder with room. */
    private void checkNotTooManyFull(Dataset dataset, Set<Member> failed, Set<Member> full) {
        TileMap map = catalog.view().tileMap();
        for (int slot = 0; slot < TileMap.SLOTS; slot++) {
            List<Member> holders = map.holdersOfSlot(slot);
            if (!Collections.disjoint(holders, full) && failed.containsAll(holders)) {
                throw new TrixelException(
                        ErrorCode.DISK_FULL,
                        "The wider halo of '%s' does not fit, since the disks of %s are full. The widening is cancelled."
                                + " Free or add space.",
                        dataset.name(),
                        holders.stream().filter(full::contains).toList());
            }
        }
    }

    /** Only a holder can find out whether a tile's supplements are too large, which those of a small dataset are not. */
    private void checkEverySlotBackfilled(Dataset dataset, Set<Member> failed) {
        if (failed.isEmpty() || catalog.view().summary(dataset.name()).bytes() <= HaloExchange.MAX_SUPPLEMENT_BYTES) {
            return;
        }
        TileMap map = catalog.view().tileMap();
        for (int slot = 0; slot < TileMap.SLOTS; slot++) {
            if (failed.containsAll(map.holdersOfSlot(slot))) {
                throw new TrixelException(
                        ErrorCode.DATA_UNAVAILABLE,
                        "None of %s could store the wider halo of '%s'. The widening stays pending. Run the same 'alter'"
                                + " again when they are back, or cancel it with --cancel.",
                        map.holdersOfSlot(slot),
                        dataset.name());
            }
        }
    }

    /** @param full gains the member if its disk was full already */
    private boolean askToBackfill(Member member, BackfillRequest request, Set<Member> full) {
        try {
            if (network.call(member, PeersGrpc.getBackfillMethod(), request).getWasFull()) {
                full.add(member);
                return false;
            }
            return true;
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.LIMIT_EXCEEDED
                    || e.code() == ErrorCode.DISK_FULL
                    || e.code() == ErrorCode.DATA_UNAVAILABLE) {
                throw e;
            }
            LOG.info(
                    "Node {} will build its halo supplements for '{}' later: {}",
                    member,
                    request.getDataset(),
                    e.getMessage());
            return false;
        }
    }

    /** Serves {@code Backfill}: this node's part in one round of a widening that any node coordinates. */
    public void backfill(BackfillRequest request, Consumer<BackfillReply> replies) {
        if (request.getRound() == 0) {
            catalog.sync(CATALOG_TIMEOUT);
        }
        IdleTimeout silence = new IdleTimeout(PROGRESS_PERIOD);
        boolean hadRoom = repairService.backfill(
                request.getDataset(), ModelWire.decode(request.getHalo()), request.getRound(), () -> {
                    if (silence.isOver()) {
                        replies.accept(BackfillReply.getDefaultInstance());
                        silence.progressed();
                    }
                });
        replies.accept(BackfillReply.newBuilder().setWasFull(!hadRoom).build());
    }
}
