package org.trixel.node.query.coordinator;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.StragglerDetector;
import org.trixel.node.scheduler.memory.MemoryPool;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Sends the chunks of one job to mergers, a few at a time, with failover and hedged requests. It goes down the list that
 * the {@link MergerPlacement} gives for each chunk, until a merger has sent all of it. Beside that, {@link
 * ChunkAttempts} may hedge.
 */
final class ChunkDispatcher {
    private static final int MAX_CHUNKS_A_SITE = 16;

    /** A chunk of a fine map has few tiles, and its merge is serial. */
    private static final int CORES_A_CHUNK = 2;

    /** The fractions of its multiples are spread evenly. */
    private static final double GOLDEN_RATIO = 1.618_033_988_749_895;

    /** A merger that fails after so long a silence is likely frozen or cut off, and the rest of its site with it. */
    private static final Duration LONG_SILENCE = Duration.ofSeconds(2);

    /** What follows a call to a merger. */
    private enum Next {
        NOTHING,
        NEXT_MERGER,
        /** Each silent merger costs seconds of the job's timeout, so this node merges the chunk itself, if it may. */
        THIS_NODE,
        NEXT_CANDIDATES
    }

    private final PeerNetwork network;
    private final MergerPlacement placement;
    private final Supplier<Optional<MemoryPool.Hold>> relayMemory;
    private final JobTrafficCounter traffic;
    private final StragglerDetector stragglerDetector = new StragglerDetector(ChronoUnit.FOREVER.getDuration());

    /** That any chunk has taken. Negative until one is done. */
    private final AtomicLong longestNanos = new AtomicLong(-1);

    private Collection<String> otherSites = List.of();
    private Predicate<String> isIdle = _ -> false;
    private double remoteShare;
    private boolean areKept;
    private boolean isStripe;
    private boolean isSmall;
    private IntFunction<String> favouriteSites = _ -> "";
    private IntSupplier windowSize = () -> Integer.MAX_VALUE;

    /** @param relayMemory for the blocks of one call to another node, if there is room */
    ChunkDispatcher(
            PeerNetwork network,
            MergerPlacement placement,
            Supplier<Optional<MemoryPool.Hold>> relayMemory,
            JobTrafficCounter traffic) {
        this.network = network;
        this.placement = placement;
        this.relayMemory = relayMemory;
        this.traffic = traffic;
    }

    /**
     * Lets each of these other sites, if it is idle, compute up to this share of the chunks.
     *
     * @param areKept whether owners keep their chunks, and so must be the ones to ask those sites
     */
    ChunkDispatcher sharedWith(Collection<String> sites, Predicate<String> isIdle, double share, boolean areKept) {
        otherSites = sites;
        this.isIdle = isIdle;
        this.areKept = areKept;
        remoteShare = share;
        return this;
    }

    /** See {@link SiteAffinity}. */
    ChunkDispatcher favouring(IntFunction<String> sites) {
        favouriteSites = sites;
        return this;
    }

    /** See {@link ChunkWindow}. */
    ChunkDispatcher limitedTo(IntSupplier windowSize) {
        this.windowSize = windowSize;
        return this;
    }

    /** A small job's chunks are hedged sooner. */
    ChunkDispatcher asSmallIf(boolean isSmall) {
        this.isSmall = isSmall;
        return this;
    }

    /** For one of many calls that work on the job at once. */
    ChunkDispatcher asStripeIf(boolean isStripe) {
        this.isStripe = isStripe;
        return this;
    }

    /**
     * Returns when each of the chunks has been sent whole. Frames may come twice, which does no harm: blocks hold final
     * values, and the client counts a chunk's cells once.
     *
     * @param receivers gives, for a chunk, a receiver for the frames of one merger
     */
    void mergeAll(ChunkSelection chunks, MergeRequest template, IntFunction<Consumer<JobFrame>> receivers) {
        AtomicBoolean hasFailed = new AtomicBoolean();
        ChunkWindow window = new ChunkWindow(windowSize);
        try (ChunkSlots slots = new ChunkSlots(network.self().site(), chunksAtOnceAtASite(chunks));
                TaskGroup tasks = new TaskGroup(MAX_CHUNKS_A_SITE * (otherSites.size() + 2))) {
            invite(slots, chunks);
            SiteAffinity left = new SiteAffinity(chunks.missing(), favouriteSites);
            while (left.hasNext() && !hasFailed.get()) {
                window.enter();
                ChunkSlots.Slot slot = slots.take();
                int chunk = slots.areShared() ? left.takeFor(slot.site()) : left.takeFirst();
                tasks.start(() -> {
                    try {
                        if (!hasFailed.get()) {
                            merge(
                                    template.toBuilder().setChunk(chunk).build(),
                                    slot.merger().get(),
                                    () -> receivers.apply(chunk));
                        }
                    } catch (RuntimeException e) {
                        hasFailed.set(true);
                        throw e;
                    } finally {
                        slots.free(slot);
                        window.leave();
                    }
                });
            }
            tasks.awaitAll();
        }
    }

    /**
     * Enough to keep the owners' cores busy while others are sent. With more, the first blocks of all would be late. Stripes
     * are many, so each counts as one owner.
     */
    private int chunksAtOnceAtASite(ChunkSelection chunks) {
        int owners = placement.owners().size();
        long ownersUsed = chunks.missing()
                .limit(isStripe ? 1 : owners)
                .map(chunk -> chunk % owners)
                .distinct()
                .count();
        // Chunks that other nodes merge need memory for their relay, and without it would be computed again here.
        boolean mergesHere = isStripe || placement.owners().equals(List.of(network.self()));
        int ofAnOwner = mergesHere ? Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_A_CHUNK) : 1;
        long busy = ownersUsed * ofAnOwner + (isStripe ? 2 : 1);
        // This site begins first, and must not take the others' chunks before they have answered.
        long own = chunks.missingCount() - chunksOfOtherSites(chunks, otherSites.size());
        return Math.clamp(Math.min(busy, own), 1, MAX_CHUNKS_A_SITE);
    }

    /**
     * The most that the first so many other sites may take together. A job's stripes have equally many chunks, and few. So
     * each rounds in its own way, or all would leave the same site their odd ones.
     */
    long chunksOfOtherSites(ChunkSelection chunks, int sites) {
        int count = chunks.missingCount();
        double ofOne = count > 1 ? count * Math.min(remoteShare, 1.0 / (otherSites.size() + 1)) : 0;
        double dither = chunks.missing().findFirst().orElse(0) * GOLDEN_RATIO % 1;
        return isStripe ? (long) (sites * ofOne + dither) : sites * Math.round(ofOne);
    }

    private void invite(ChunkSlots slots, ChunkSelection chunks) {
        int before = 0;
        for (String site : otherSites) {
            long maxChunks = chunksOfOtherSites(chunks, before + 1) - chunksOfOtherSites(chunks, before);
            if (maxChunks > 0) {
                slots.invite(network, site, isIdle, maxChunks);
            }
            before++;
        }
    }

    private void merge(MergeRequest request, Optional<Member> remote, Supplier<Consumer<JobFrame>> receivers) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        ChunkWatch watch = new ChunkWatch();
        Supplier<Consumer<JobFrame>> watched = () -> watch.following(receivers.get());
        ChunkAttempts attempts = new ChunkAttempts(network, placement.owners(), watch, timeout).briefIf(isSmall);
        MergeRequest first = remote.filter(_ -> areKept)
                .map(node -> request.toBuilder().setComputeAtSite(node.site()).build())
                .orElse(request);
        Stopwatch taken = new Stopwatch();
        stragglerDetector.started();
        attempts.race(
                () -> askInTurn(
                        () -> placement.forChunk(request.getChunk(), remote.filter(_ -> !areKept)),
                        first,
                        watched,
                        (merger, terms) -> attempts.firstAsks(merger, placement.termsBeside(merger, terms))),
                times -> stragglerDetector.isLate(taken.elapsed().dividedBy(times))
                        || (remote.isPresent() && !areKept && times == 1 && isRemoteLate(taken)),
                (merger, terms) -> hedges(merger, attempts, terms.applyTo(request), watched.get()));
        stragglerDetector.finishedIn(taken.elapsed());
        longestNanos.accumulateAndGet(taken.elapsed().toNanos(), Math::max);
    }

    /** Other sites may hold most of the chunks under way, and yet the job must never depend on them. */
    private boolean isRemoteLate(Stopwatch taken) {
        long longest = longestNanos.get();
        return longest >= 0 && taken.elapsed().compareTo(LONG_SILENCE.plusNanos(3 * longest)) > 0;
    }

    /** Returns whether it has sent the chunk. */
    private boolean hedges(Member merger, ChunkAttempts attempts, MergeRequest request, Consumer<JobFrame> frames) {
        MergeRequest once =
                request.toBuilder().clearTimeoutMillis().setSkipCache(true).build();
        Optional<MemoryPool.Hold> room = roomToRelayFrom(merger);
        if (room.isEmpty()) {
            return false;
        }
        try (var _ = room.get()) {
            call(merger, once, ChunkWatch.onProbation(frames));
            return true;
        } catch (TrixelException e) {
            TrixelException.throwIfInterrupted();
            // Its bytes may not fit in the job's limit between sites, though the first merger's do.
            if (e.code().isRefusal() && e.code() != ErrorCode.LIMIT_EXCEEDED) {
                throw e;
            }
        }
        traffic.countRetry();
        placement.wholeSites().ifPresent(sites -> attempts.checkUplinkAfter(merger, sites));
        return false;
    }

    private void askInTurn(
            Supplier<List<MergerPlacement.Candidates>> list,
            MergeRequest request,
            Supplier<Consumer<JobFrame>> receivers,
            BiConsumer<Member, MergerPlacement.Terms> beforeEach) {
        OtherSiteWait wait = new OtherSiteWait(Duration.ofMillis(request.getTimeoutMillis()));
        BiFunction<Member, MergerPlacement.Terms, Next> ask = (merger, terms) -> {
            beforeEach.accept(merger, terms);
            return ask(merger, terms, request, receivers.get(), wait::note);
        };
        while (list.get().stream().noneMatch(candidates -> isMergedBy(candidates, ask))) {
            wait.pause(receivers.get());
        }
    }

    private boolean isMergedBy(
            MergerPlacement.Candidates candidates, BiFunction<Member, MergerPlacement.Terms, Next> ask) {
        boolean skipsOthers = false;
        for (Member merger : candidates.mergers()) {
            if (merger.equals(network.self()) || !(skipsOthers || network.isSuspect(merger))) {
                switch (ask.apply(merger, candidates.terms())) {
                    case NOTHING -> {
                        return true;
                    }
                    case NEXT_CANDIDATES -> {
                        return false;
                    }
                    case THIS_NODE -> skipsOthers = candidates.mergers().contains(network.self());
                    case NEXT_MERGER -> {}
                }
            }
        }
        return false;
    }

    private Next ask(
            Member merger,
            MergerPlacement.Terms terms,
            MergeRequest request,
            Consumer<JobFrame> frames,
            Consumer<TrixelException> failures) {
        Optional<MemoryPool.Hold> room = roomToRelayFrom(merger);
        if (room.isEmpty()) {
            return Next.NEXT_MERGER;
        }
        Stopwatch silence = new Stopwatch();
        try (var _ = room.get()) {
            call(merger, terms.applyTo(request), frames.andThen(_ -> silence.restart()));
            return Next.NOTHING;
        } catch (TrixelException e) {
            Next next = after(e.code(), merger, terms, silence.elapsed()).orElseThrow(() -> e);
            failures.accept(e);
            if (next != Next.NEXT_CANDIDATES) {
                JobLog.note(
                        request.getJob(),
                        "goes on, and chunk %d moves on from %s: %s"
                                .formatted(request.getChunk(), merger, e.getMessage()));
            }
            traffic.countRetry();
            return next;
        }
    }

    /** A chunk that is kept is computed apart from the calls that wait for it. */
    private void call(Member merger, MergeRequest request, Consumer<JobFrame> frames) {
        if (areKept || request.getKeepOnly()) {
            traffic.ask(merger, PeersGrpc.getMergeMethod(), request, frames);
        } else {
            traffic.merge(merger, request, frames);
        }
    }

    /** A merge on this node buffers no blocks. */
    private Optional<MemoryPool.Hold> roomToRelayFrom(Member merger) {
        return merger.equals(network.self()) ? Optional.of(() -> {}) : relayMemory.get();
    }

    /** The table from a merger's failure to what follows. Empty if the job fails with it. */
    private Optional<Next> after(ErrorCode failure, Member merger, MergerPlacement.Terms terms, Duration silence) {
        if (failure == ErrorCode.CANCELLED || Thread.currentThread().isInterrupted()) {
            return Optional.empty();
        }
        if (failure == ErrorCode.DATA_UNAVAILABLE) {
            return terms == MergerPlacement.Terms.ANYWHERE ? Optional.empty() : Optional.of(Next.NEXT_CANDIDATES);
        }
        if (merger.equals(network.self()) || (failure.isRefusal() && network.isAtThisSite(merger))) {
            return Optional.empty();
        }
        if (failure.isRefusal()) {
            // It may only be that the chunk must not cross, for the job's limit. If not, this node will refuse it too.
            return Optional.of(terms == MergerPlacement.Terms.ANYWHERE ? Next.THIS_NODE : Next.NEXT_CANDIDATES);
        }
        return Optional.of(silence.compareTo(LONG_SILENCE) > 0 ? Next.THIS_NODE : Next.NEXT_MERGER);
    }
}
