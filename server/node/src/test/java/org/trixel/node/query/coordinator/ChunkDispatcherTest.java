package org.trixel.node.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.FakeNetwork.A2;
import static org.trixel.node.rpc.FakeNetwork.B1;
import static org.trixel.node.rpc.FakeNetwork.B2;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.node.rpc.Fitness;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.Threads;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.ChunkSet;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.Obstacle;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Progress;

class ChunkDispatcherTest {
    private static final JobFrame DONE =
            JobFrame.newBuilder().setDone(ChunkDone.getDefaultInstance()).build();
    private static final JobFrame SIGN =
            JobFrame.newBuilder().setProgress(Progress.getDefaultInstance()).build();
    private static final JobFrame LACK = JobFrame.newBuilder()
            .setProgress(Progress.newBuilder().setObstacle(Obstacle.newBuilder().setIsData(true)))
            .build();

    @Test
    @Timeout(60)
    void theChunksOfOtherSitesThatHangAreMergedHere() {
        FakeNetwork network = new FakeNetwork();
        CountDownLatch othersHang = new CountDownLatch(2);
        Set<Integer> mergedHere = ConcurrentHashMap.newKeySet();
        network.routes.stream(PeersGrpc.getMergeMethod(), PEER, (_, request, _) -> {
            if (request.getStayAtSite()) {
                othersHang.countDown();
                InterruptibleWaits.sleep(Duration.ofDays(1));
            }
            Threads.await(othersHang);
            mergedHere.add(request.getChunk());
        });
        MergerPlacement placement =
                new MergerPlacement(network.self(), List.of(network.self()), Optional.empty(), Optional::empty);

        new ChunkDispatcher(network, placement, () -> Optional.of(() -> {}), new JobTrafficCounter(network))
                .sharedWith(List.of("b", "c"), _ -> true, 0.5, /* areKept= */ false)
                .mergeAll(
                        new ChunkSelection(FetchRequest.getDefaultInstance(), 6),
                        MergeRequest.getDefaultInstance(),
                        _ -> _ -> {});

        assertThat(mergedHere).hasSize(6);
    }

    @Test
    @Timeout(60)
    void thisSiteLeavesTheOthersTheirShareThoughItHasRoomForAllChunks() {
        FakeNetwork network = new FakeNetwork();
        CountDownLatch othersHaveTheirs = new CountDownLatch(2);
        network.routes.stream(PeersGrpc.getMergeMethod(), PEER, (_, request, _) -> {
            if (request.getStayAtSite()) {
                othersHaveTheirs.countDown();
            }
            Threads.await(othersHaveTheirs);
        });
        MergerPlacement placement =
                new MergerPlacement(network.self(), List.of(network.self(), A2), Optional.empty(), Optional::empty);

        new ChunkDispatcher(network, placement, () -> Optional.of(() -> {}), new JobTrafficCounter(network))
                .sharedWith(List.of("b", "c"), _ -> true, 0.5, /* areKept= */ false)
                .mergeAll(
                        new ChunkSelection(FetchRequest.getDefaultInstance(), 3),
                        MergeRequest.getDefaultInstance(),
                        _ -> _ -> {});

        assertThat(othersHaveTheirs.getCount()).isZero();
    }

    @Test
    void stripesOfFewChunksGiveEachSiteAThirdBetweenThem() {
        FakeNetwork network = new FakeNetwork();
        MergerPlacement placement =
                new MergerPlacement(network.self(), List.of(network.self()), Optional.empty(), Optional::empty);
        ChunkDispatcher dispatcher = new ChunkDispatcher(
                        network, placement, Optional::empty, new JobTrafficCounter(network))
                .sharedWith(List.of("b", "c"), _ -> true, 0.5, /* areKept= */ false)
                .asStripeIf(true);
        List<ChunkSelection> stripes = IntStream.range(0, 30)
                .mapToObj(stripe -> ChunkSet.newBuilder()
                        .addAllIndices(IntStream.range(0, 7)
                                .mapToObj(turn -> stripe + 30 * turn)
                                .toList()))
                .map(own -> new ChunkSelection(
                        FetchRequest.newBuilder().setOnly(own).build(), 210))
                .toList();

        for (int sites : new int[] {1, 2}) {
            assertThat(stripes.stream()
                            .mapToLong(stripe -> dispatcher.chunksOfOtherSites(stripe, sites))
                            .sum())
                    .isBetween(70L * sites - 2, 70L * sites + 2);
        }
    }

    @Test
    @Timeout(60)
    void aLoneChunkWhoseMergerSaysNothingGoesToAnother() {
        List<JobFrame> frames = mergeLoneChunk((request, replies) -> {
            InterruptibleWaits.sleep(Duration.ofDays(request.getSkipCache() ? 0 : 1));
            replies.accept(DONE);
        });

        assertThat(frames).containsExactly(DONE);
    }

    @Test
    @Timeout(60)
    void aMergerThatReachesNoHolderDoesNotEndAChunkThatAnotherIsComputing() {
        CountDownLatch standInIsAtWork = new CountDownLatch(5);

        List<JobFrame> frames = mergeLoneChunk((request, replies) -> {
            if (!request.getSkipCache()) {
                replies.accept(LACK);
                Threads.await(standInIsAtWork);
                throw new TrixelException(ErrorCode.DATA_UNAVAILABLE, "No holder answers.");
            }
            for (int second = 0; second < 7; second++) {
                replies.accept(SIGN);
                standInIsAtWork.countDown();
                InterruptibleWaits.sleep(Duration.ofSeconds(1));
            }
            replies.accept(DONE);
        });

        assertThat(frames).contains(SIGN).endsWith(DONE);
    }

    @Test
    @Timeout(60)
    void standInsThatLackTheTileTooAreNoProgress() {
        CountDownLatch wasAsked = new CountDownLatch(1);

        List<JobFrame> frames = mergeLoneChunk((request, replies) -> {
            if (request.getSkipCache()) {
                replies.accept(SIGN);
                wasAsked.countDown();
                throw new TrixelException(ErrorCode.DATA_UNAVAILABLE, "No holder answers.");
            }
            replies.accept(LACK);
            Threads.await(wasAsked);
            replies.accept(DONE);
        });

        assertThat(frames).containsExactly(LACK, DONE);
    }

    private static List<JobFrame> mergeLoneChunk(BiConsumer<MergeRequest, Consumer<JobFrame>> merger) {
        FakeNetwork network = new FakeNetwork();
        network.routes.stream(
                PeersGrpc.getMergeMethod(), PEER, (_, request, replies) -> merger.accept(request, replies));
        List<JobFrame> frames = new CopyOnWriteArrayList<>();
        MergerPlacement placement =
                new MergerPlacement(network.self(), List.of(network.self(), A2), Optional.empty(), Optional::empty);
        new ChunkDispatcher(network, placement, () -> Optional.of(() -> {}), new JobTrafficCounter(network))
                .mergeAll(
                        new ChunkSelection(FetchRequest.getDefaultInstance(), 1),
                        MergeRequest.newBuilder().setTimeoutMillis(6000).build(),
                        _ -> frames::add);
        return frames;
    }

    @Test
    @Timeout(60)
    void aQuietMergerIsPingedAndItsChunkIsHedgedOnceItIsDown() {
        FakeNetwork network = new FakeNetwork();
        network.routes.stream(PeersGrpc.getMergeMethod(), PEER, (_, request, replies) -> {
            if (!request.getSkipCache()) {
                // It waits for memory, which is no standstill.
                replies.accept(JobFrame.newBuilder()
                        .setProgress(Progress.newBuilder().setObstacle(Obstacle.getDefaultInstance()))
                        .build());
                Threads.until(() -> network.doubted.contains(A2));
                network.fitness.put(A2, Fitness.DOWN);
                InterruptibleWaits.sleep(Duration.ofDays(1));
            }
            replies.accept(DONE);
        });
        List<JobFrame> frames = new CopyOnWriteArrayList<>();
        MergerPlacement placement =
                new MergerPlacement(network.self(), List.of(A2, network.self()), Optional.empty(), Optional::empty);

        new ChunkDispatcher(network, placement, () -> Optional.of(() -> {}), new JobTrafficCounter(network))
                .asSmallIf(true)
                .mergeAll(
                        new ChunkSelection(FetchRequest.getDefaultInstance(), 1),
                        MergeRequest.newBuilder().setTimeoutMillis(60_000).build(),
                        _ -> frames::add);

        assertThat(frames).endsWith(DONE).containsOnlyOnce(DONE);
    }

    @Test
    @Timeout(60)
    void aLateMergerAtTheOnlySiteWithTheTilesIsHedgedThere() {
        ChunkAttempts attempts = new ChunkAttempts(new FakeNetwork(), List.of(A2), new ChunkWatch(), Duration.ZERO);
        AtomicBoolean hasMovedOn = new AtomicBoolean();
        List<Member> hedged = new CopyOnWriteArrayList<>();

        attempts.race(
                () -> {
                    attempts.firstAsks(A2, MergerPlacement.Terms.WITHIN_SITE);
                    attempts.firstAsks(B1, MergerPlacement.Terms.WITHIN_SITE);
                    hasMovedOn.set(true);
                    InterruptibleWaits.sleep(Duration.ofDays(1));
                },
                times -> times > 1 && hasMovedOn.get(),
                (merger, _) -> hedged.add(merger));

        assertThat(hedged).containsExactly(B2);
    }

    @Test
    void onlyALargeJobWaitsWhileItsSiteIsColdAndThatIsProgress() {
        AtomicBoolean isCold = new AtomicBoolean(true);
        JobShare large = new JobShare("user", Long.MAX_VALUE);
        IntSupplier window = ChunkWindow.closedWhile(isCold::get, large, () -> 5);

        assertThat(ChunkWindow.closedWhile(isCold::get, new JobShare("user", 1), () -> 5)
                        .getAsInt())
                .isEqualTo(5);
        assertThat(window.getAsInt()).isZero();
        assertThat(large.steps()).isPositive();
        isCold.set(false);
        assertThat(window.getAsInt()).isEqualTo(5);
    }

    @Test
    void afterOneSilentMergerTheChunkIsMergedHere() {
        FakeNetwork network = new FakeNetwork();
        AtomicInteger calls = new AtomicInteger();
        network.routes.stream(PeersGrpc.getMergeMethod(), PEER, (_, _, _) -> {
            calls.incrementAndGet();
            InterruptibleWaits.sleep(Duration.ofMillis(2100));
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "It has stopped answering.");
        });
        ChunkDispatcher dispatcher = new ChunkDispatcher(
                network,
                new MergerPlacement(network.self(), List.of(B1, B2, A2), Optional.empty(), Optional::empty),
                () -> Optional.of(() -> {}),
                new JobTrafficCounter(network));

        assertThatThrownBy(() -> dispatcher.mergeAll(
                        new ChunkSelection(FetchRequest.getDefaultInstance(), 1),
                        MergeRequest.getDefaultInstance(),
                        _ -> _ -> {}))
                .hasMessageContaining("stopped answering");

        assertThat(calls).as("the first merger, and this node").hasValue(2);
    }
}
