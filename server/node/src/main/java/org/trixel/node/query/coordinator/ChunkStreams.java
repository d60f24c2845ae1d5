package org.trixel.node.query.coordinator;

import com.google.common.math.LongMath;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.OneAtATime;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.scheduler.JobQueue;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.memory.MemoryPool;
import org.trixel.protocol.ResultCompression;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.v1.Chunking;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.ResultFrame;

/**
 * Gets the chunks of an admitted job under way, once it has had its turn in the {@link JobQueue}. It chooses the job's
 * {@link ResultPath}, and joins a {@link ChunkDispatcher} to a {@link ResultDelivery}. Thread-safe.
 */
record ChunkStreams(
        PeerNetwork network,
        CatalogView catalog,
        JobLimits limits,
        JobLeaseRenewer leases,
        JobQueue queue,
        SiteChooser siteChooser,
        NearLimitPolicy nearLimit,
        MemoryPool relays) {
    /** The most that is buffered for one call to a merger, in blocks that the client has not yet taken. */
    private static final long MAX_RELAY_BYTES = 2 << 20;

    /** Nobody waits for a job that is computed ahead. */
    static final Duration AHEAD_TIMEOUT = Duration.ofDays(1);

    /** Has every chunk computed and cached by its owner, and returns those that could be. */
    BitSet computeAhead(JobPlan plan) {
        MergerPlacement placement = placement(plan, /* isResumed= */ false);
        MergeRequest template = requestFor(plan, placement)
                .setKeepOnly(true)
                .setPack(pathOf(plan).packs())
                .build();
        ChunkDispatcher dispatcher = dispatcherOf(
                        plan,
                        placement,
                        () -> Optional.of(() -> {}),
                        new JobTrafficCounter(network, plan.record().getId()))
                .limitedTo(windowFor(plan, 1));
        ChunkSelection all = new ChunkSelection(
                FetchRequest.getDefaultInstance(), plan.chunks().size());
        BitSet kept = new BitSet();
        Consumer<JobFrame> note = new OneAtATime<>(frame -> {
            if (frame.hasDone()) {
                kept.set(frame.getDone().getChunk());
            }
        });
        queue.runAhead(plan.record().getUser(), () -> {
            try (var _ = leases.begin(plan.id())) {
                queue.run(shareOf(plan), AHEAD_TIMEOUT, () -> dispatcher.mergeAll(all, template, _ -> note));
            }
        });
        return kept;
    }

    /** Sends the chunks that a call asks for, or else some of them and the stripes for the rest. */
    void deliver(JobPlan plan, FetchRequest request, JobTrafficCounter traffic, Consumer<ResultFrame> replies) {
        ChunkSelection chunks = new ChunkSelection(request, plan.chunks().size());
        if (chunks.missing().findAny().isEmpty()) {
            new CoverageWarnings(plan, catalog, request, replies).sendIfAllDone();
            return;
        }
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        try (var _ = leases.begin(plan.id())) {
            if (request.getPart() == FetchRequest.Part.STRIPE) {
                if (!stripesPay(plan)) {
                    // Jobs that begin together each find the site idle. The client's last call gets these chunks.
                    throw new TrixelException(ErrorCode.OVERLOADED, "The site has become too busy for stripes to pay.");
                }
                queue.runStripe(shareOf(plan), timeout, () -> send(plan, request, traffic, replies));
            } else {
                queue.run(
                        shareOf(plan),
                        timeout,
                        () -> send(plan, handOutStripes(plan, request, chunks, replies), traffic, replies));
            }
        }
    }

    /** Returns the request for what is left to this call. */
    private FetchRequest handOutStripes(
            JobPlan plan, FetchRequest request, ChunkSelection chunks, Consumer<ResultFrame> replies) {
        if (request.getPart() != FetchRequest.Part.FIRST || !pathOf(plan).hasStripes() || !stripesPay(plan)) {
            return request;
        }
        Optional<StripePlan> stripes =
                StripePlan.of(chunks, placement(plan, /* isResumed= */ false).owners(), network);
        stripes.ifPresent(all -> replies.accept(ResultFrame.newBuilder()
                .addAllStripes(all.others())
                .setChunking(Chunking.newBuilder().setCount(plan.chunks().size()))
                .build()));
        return stripes.map(all -> request.toBuilder()
                        .setPart(FetchRequest.Part.STRIPE)
                        .setOnly(all.own())
                        .clearIsResumed()
                        .build())
                .orElse(request);
    }

    private boolean stripesPay(JobPlan plan) {
        return ResultPath.stripesPayAmong(rivalsOf(plan), plan.estimate());
    }

    private void send(JobPlan plan, FetchRequest request, JobTrafficCounter traffic, Consumer<ResultFrame> replies) {
        ChunkSelection chunks = new ChunkSelection(request, plan.chunks().size());
        ResultPath path = pathOf(plan);
        ResultDelivery delivery = new ResultDelivery(
                new CoverageWarnings(plan, catalog, request, replies),
                traffic,
                limitsOnDelivery(plan, request),
                chunks);
        MergerPlacement placement = placementOf(plan, request, chunks);
        // Blocks cross between sites packed, whatever the client reads.
        MergeRequest template = requestFor(plan, placement)
                .setTimeoutMillis(request.getTimeoutMillis())
                .setPack(path.packs() && (request.getAcceptsPacked() || path.remoteShare() > 0))
                .build();
        boolean isStripe = request.getPart() == FetchRequest.Part.STRIPE;
        long relayBytes = Math.min(plan.estimate().resultBytes(), MAX_RELAY_BYTES);
        dispatcherOf(plan, placement, () -> relays.tryHold(new Object(), relayBytes), traffic)
                .asStripeIf(isStripe)
                .limitedTo(windowFor(plan, isStripe ? StripePlan.MAX_STRIPES : 1))
                .mergeAll(chunks, template, chunk -> {
                    Consumer<JobFrame> attempt = delivery.newAttempt(chunk);
                    return frame -> attempt.accept(ResultWire.readableWith(ResultCompression.readBy(request), frame));
                });
    }

    /** The owners of a submitted job that is moved fetch its chunks themselves, and keep them, so that they cross once. */
    private MergeRequest.Builder requestFor(JobPlan plan, MergerPlacement placement) {
        MergeRequest.Builder request = MergeRequest.newBuilder().setJob(plan.reference());
        if (plan.record().getDetached()
                && network.isAtThisSite(placement.owners().getFirst())) {
            nearLimit.siteFor(plan).ifPresent(request::setComputeAtSite);
        }
        return request;
    }

    /**
     * Only its senders hold a job that is fetched later to the limit on bytes between sites. To refuse its result for
     * bytes that have crossed already would refuse it for good.
     */
    JobLimits limitsOnDelivery(JobPlan plan, FetchRequest request) {
        boolean isRun = !plan.record().getDetached()
                && (request.hasSubmission() || request.getIsResumed() || request.getPart() == FetchRequest.Part.LAST);
        return isRun ? limits : new JobLimits(limits.resultBytes(), Long.MAX_VALUE);
    }

    private ChunkDispatcher dispatcherOf(
            JobPlan plan,
            MergerPlacement placement,
            Supplier<Optional<MemoryPool.Hold>> relayMemory,
            JobTrafficCounter traffic) {
        // Chunks that are kept at another site would cross twice.
        List<String> otherSites = catalog.federation().sites().stream()
                .filter(site -> !site.equals(network.self().site())
                        && network.isAtThisSite(placement.owners().getFirst()))
                .toList();
        return new ChunkDispatcher(network, placement, relayMemory, traffic)
                .asSmallIf(shareOf(plan).isSmall())
                .favouring(
                        plan.job().mayReuse()
                                ? SiteAffinity.favouritesOf(
                                        plan, catalog.federation().sites())
                                : _ -> "")
                .sharedWith(
                        otherSites,
                        siteChooser::isIdle,
                        pathOf(plan).remoteShare(),
                        plan.record().getDetached());
    }

    /** A small job overtakes the large ones, so for it the site is never busy. */
    private int rivalsOf(JobPlan plan) {
        return shareOf(plan).isSmall() ? 0 : siteChooser.largeJobsHere();
    }

    private IntSupplier windowFor(JobPlan plan, int calls) {
        // A long chunk counts as all those that it stands for.
        int weight = Math.max(1, plan.record().getChunkLength());
        return ChunkWindow.closedWhile(
                network::isSiteCold,
                shareOf(plan),
                () -> Math.ceilDiv(ChunkWindow.sizeFor(siteCores(), rivalsOf(plan), calls), weight));
    }

    private ResultPath pathOf(JobPlan plan) {
        return ResultPath.of(plan, siteCores(), limits);
    }

    private int siteCores() {
        int siteNodes = Math.max(
                1, catalog.federation().membersAt(network.self().site()).size());
        return siteNodes * Runtime.getRuntime().availableProcessors();
    }

    private MergerPlacement placementOf(JobPlan plan, FetchRequest request, ChunkSelection chunks) {
        MergerPlacement usual = placement(plan, request.getIsResumed());
        // The owners of a submitted job's chunks have kept them.
        return request.getPart() == FetchRequest.Part.LAST && !plan.record().getDetached()
                ? usual.forLeftovers(chunks.missing().findFirst().orElse(0))
                : usual;
    }

    private MergerPlacement placement(JobPlan plan, boolean isResumed) {
        return MergerPlacement.of(plan, isResumed, network, catalog, limits, siteChooser, nearLimit);
    }

    static JobShare shareOf(JobPlan plan) {
        return plan.share(plan.withInputs().stream()
                .mapToLong(each -> each.estimate().cells())
                .reduce(0, LongMath::saturatedAdd));
    }
}
