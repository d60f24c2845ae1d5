package org.trixel.node.query.merge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.data.SwathCatalog.SWATH;
import static org.trixel.node.data.SwathCatalog.TILE;
import static org.trixel.node.rpc.FakeNetwork.A1;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.compute.ChunkScan;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.data.SwathCatalog;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.query.plan.PlanMemory;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.Threads;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.PieceCutter;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Progress;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.testing.catalog.UnreplicatedCatalog;
import org.trixel.testing.fixtures.ArraySource;

/** A merge that cannot go on leaves its memory to others, and still ends once it can. */
@Timeout(120)
class StalledMergeTest {
    private static final Duration FOR_EVER = Duration.ofDays(1);
    private static final long MIB = 1 << 20;
    private static final JobFrame SIGN =
            JobFrame.newBuilder().setProgress(Progress.getDefaultInstance()).build();
    private static final JobRecord MAP = JobRecord.newBuilder()
            .setId("5d0c2c9e-6b7e-4c53-9c53-0e2b1f6f7a11")
            .setText("{from: swath, time: [1970-01-01, 1970-01-02], group: {degrees: 1}, compute: {m: mean(swath.v)}}")
            .addDatasets(SWATH.id().toString())
            .setSnapshot(1)
            .build();

    private final FakeNetwork network = new FakeNetwork();
    private final CpuScheduler cpu = new CpuScheduler(1);
    private final ParentBudget heap = ParentBudget.ofThisHeap(() -> 0);
    private final MemoryBudget memory = new MemoryBudget(32 * MIB, heap, ParentBudget.Role.HOLDER);
    private final TaskGroup calls = new TaskGroup(1);
    private final List<JobFrame> frames = new CopyOnWriteArrayList<>();
    private final AtomicInteger scans = new AtomicInteger();
    private volatile BiConsumer<ScanRequest, Consumer<JobFrame>> holder = this::answer;
    private volatile List<TileInput> scanned = List.of();

    @TempDir
    Path folder;

    private UnreplicatedCatalog catalog;
    private JobPlanner plans;
    private MergeService merger;

    @BeforeEach
    void start() throws IOException {
        catalog = SwathCatalog.open(folder.resolve("catalog"));
        SwathCatalog.ingest(catalog, TILE, 1);
        plans = new JobPlanner(
                catalog, new DatasetLookup(catalog), Tiling.DEFAULT, new PlanMemory(cpu, JobMemory.within(heap)));
        ChunkResultCache kept = new ChunkResultCache(folder.resolve("kept"), () -> true);
        merger = new MergeService(network, catalog.view(), plans, kept, JobLimits.DEFAULT, cpu, memory, FOR_EVER);
        network.routes.stream(PeersGrpc.getScanMethod(), PEER, (_, request, replies) -> {
            BiConsumer<ScanRequest, Consumer<JobFrame>> present = holder;
            scans.incrementAndGet();
            present.accept(request, replies);
        });
    }

    @AfterEach
    void stop() {
        calls.close();
        cpu.close();
        catalog.close();
    }

    @Test
    void aLostTileIsAwaitedWithoutMemory() {
        holder = (_, _) -> {};
        Future<?> merge = begin(MAP, FOR_EVER, frames::add);

        takeAllMemory(() -> {
            int before = scans.get();
            Threads.until(() -> scans.get() > before + 1);
            holder = this::answer;
        });

        assertEndsOnce(merge);
    }

    @Test
    void theTimeoutOfALostTileRunsOnWhileOthersHaveTheMemory() {
        holder = (_, _) -> {};
        Future<?> merge = begin(MAP, Duration.ofSeconds(6), frames::add);

        takeAllMemory(() -> assertThatThrownBy(() -> InterruptibleWaits.join(merge))
                .hasMessageContainingAll("After waiting 6s", "trixels 128"));
    }

    @Test
    void theWaitOfATryToComputeAheadCountsAgainstTheTimeoutOfItsFetch() {
        JobRecord submitted = MAP.toBuilder().setDetached(true).build();
        holder = (_, _) -> {};
        assertThatThrownBy(() -> InterruptibleWaits.join(begin(submitted, Duration.ZERO, frames::add)))
                .hasMessageContaining("trixels 128");
        int scansWithoutWaiting = scans.getAndSet(0);

        Duration timeout = Duration.ofSeconds(3);
        holder = (_, _) -> {
            holder = (_, _) -> {};
            InterruptibleWaits.sleep(timeout);
        };
        assertThatThrownBy(() -> InterruptibleWaits.join(begin(submitted, timeout, frames::add)))
                .hasMessageContainingAll("After waiting 3s", "trixels 128");

        assertThat(scans).hasValueLessThanOrEqualTo(scansWithoutWaiting);
    }

    @Test
    void theFetchOfASubmittedJobEndsWhenItsLostTileIsBack() {
        holder = (_, _) -> {};
        Future<?> merge = begin(MAP.toBuilder().setDetached(true).build(), FOR_EVER, frames::add);
        Threads.until(() -> scans.get() > 12);
        holder = this::answer;

        assertEndsOnce(merge);
    }

    @Test
    void anEndlessScanOfASubmittedJobIsStoppedAndItsFetchHearsThatItWorks() {
        holder = StalledMergeTest::workForEver;
        Future<?> merge = begin(MAP.toBuilder().setDetached(true).build(), Duration.ZERO, frames::add);
        Threads.until(() -> frames.size() >= 4);
        assertThat(frames).allMatch(JobFrame::hasProgress);

        takeAllMemory(() -> holder = this::answer);

        assertEndsOnce(merge);
    }

    @Test
    void aClientThatDoesNotReadKeepsNoMemoryFromOthers() {
        CountDownLatch reads = new CountDownLatch(1);
        Future<?> merge = begin(MAP, FOR_EVER, frame -> {
            Threads.await(reads);
            frames.add(frame);
        });

        takeAllMemory(reads::countDown);

        assertEndsOnce(merge);
    }

    @Test
    void aBlockByTrixelThatIsSentInASecondTurnSaysSo() {
        JobRecord byTrixel = MAP.toBuilder()
                .setText(MAP.getText().replace("degrees: 1", "trixel: 10"))
                .build();
        scanned = List.of(oneCell());
        CountDownLatch reads = new CountDownLatch(1);
        Future<?> merge = begin(byTrixel, FOR_EVER, frame -> {
            frames.add(frame);
            if (frame.hasBlock()) {
                Threads.await(reads);
            }
        });
        Threads.until(() -> frames.stream().anyMatch(JobFrame::hasBlock) || merge.isDone());

        takeAllMemory(reads::countDown);

        assertEndsOnce(merge);
        assertThat(frames)
                .filteredOn(JobFrame::hasBlock)
                .hasSizeGreaterThan(1)
                .allMatch(frame -> frame.hasValuesDone() && frame.getValuesDone() == 0);
    }

    @Test
    void aHungScanGivesNoSignOfProgressAndItsTilesAreNamed() {
        holder = (_, _) -> InterruptibleWaits.sleep(FOR_EVER);
        var _ = begin(MAP, FOR_EVER, frames::add);

        Threads.until(() -> frames.stream()
                .anyMatch(
                        frame -> frame.getProgress().getObstacle().getMessage().contains("trixels 128")));
        int told = frames.size();
        InterruptibleWaits.sleep(Duration.ofSeconds(3));

        assertThat(frames).hasSize(told);
    }

    @ParameterizedTest
    @ValueSource(strings = {"honest", ""})
    void noJobTimesOutBehindAMergeWhoseScanHangs(String user) {
        holder = (_, _) -> InterruptibleWaits.sleep(FOR_EVER);
        var _ = begin(MAP, FOR_EVER, frames::add);
        awaitSecondTurn();

        JobShare honest = new JobShare(user, Threads.LARGE);
        Future<?> wait = calls.compute(() -> memory.computeWithAccount(honest, 32 * MIB, _ -> true));

        assertHasSignsUntilItHasItsMemory(honest, wait);
    }

    @Test
    void noJobTimesOutBehindItsOwnUsersMergeThatNobodyReads() {
        var _ = begin(MAP, FOR_EVER, _ -> InterruptibleWaits.sleep(FOR_EVER));
        awaitSecondTurn();

        JobShare next = new JobShare(MAP.getUser(), Threads.LARGE);
        Future<?> wait = calls.compute(
                () -> memory.computePreemptibly(next, 16 * MIB, /* startsDemoted= */ true, (_, _) -> true));

        assertHasSignsUntilItHasItsMemory(next, wait);
    }

    @Test
    void aJobHasSignsOfProgressWhileItWaitsBehindOneThatComputes() {
        holder = StalledMergeTest::workForEver;
        Future<?> merge = begin(MAP, FOR_EVER, frames::add);
        awaitSecondTurn();

        JobShare honest = new JobShare("honest", Threads.LARGE);
        Future<?> wait = calls.compute(() -> memory.computeWithAccount(honest, 32 * MIB, _ -> true));

        assertHasSignsUntil(honest, () -> honest.steps() >= 3);
        merge.cancel(true);
        assertHasSignsUntilItHasItsMemory(honest, wait);
    }

    @Test
    void aHungMergeThatGaveItsMemoryBackStillTimesOut() {
        holder = (_, _) -> InterruptibleWaits.sleep(FOR_EVER);
        Future<?> merge = begin(MAP, Duration.ofSeconds(6), frames::add);

        takeAllMemory(() -> {});

        assertThatThrownBy(() -> InterruptibleWaits.join(merge)).hasMessageContaining("trixels 128");
    }

    /** As a holder does that asks in vain for the halo of its tile. */
    @Test
    void theEffortOfAskingForALostTileDoesNotPutOffTheTimeout() {
        holder = (_, _) -> {};
        Future<?> merge = begin(MAP, Duration.ofSeconds(4), frames::add);
        Threads.until(
                () -> frames.stream().anyMatch(frame -> frame.getProgress().hasObstacle()) || merge.isDone());
        holder = StalledMergeTest::workForEver;
        int told = frames.size();

        assertThatThrownBy(() -> InterruptibleWaits.join(merge))
                .hasMessageContainingAll("After waiting 4s", "trixels 128");
        assertThat(frames.stream().skip(told))
                .allMatch(frame -> frame.getProgress().hasObstacle());
    }

    @ParameterizedTest
    @EnumSource(names = {"OVERLOADED", "CATALOG_UNAVAILABLE", "NODE_UNREACHABLE"})
    void aHolderThatWasOnlyBusyIsAwaitedWhileItsLineMoves(ErrorCode busy) {
        Duration timeout = Duration.ofSeconds(4);
        holder = (_, _) -> {
            holder = (request, replies) -> {
                for (IdleTimeout line = new IdleTimeout(timeout.plusSeconds(1)); !line.isOver(); ) {
                    replies.accept(SIGN);
                    InterruptibleWaits.sleep(Duration.ofMillis(100));
                }
                answer(request, replies);
            };
            throw new TrixelException(busy, "Not now.");
        };

        assertEndsOnce(begin(MAP, timeout, frames::add));
    }

    @Test
    void aMergerThatHearsEveryoneLateLeavesItsChunkToAnother() {
        holder = (_, _) -> {
            network.health().neighboursAreLate(100);
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "It has stopped answering.");
        };

        assertThatThrownBy(() -> InterruptibleWaits.join(begin(MAP, Duration.ofSeconds(4), frames::add)))
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
    }

    private static void workForEver(ScanRequest request, Consumer<JobFrame> replies) {
        while (true) {
            replies.accept(SIGN);
            InterruptibleWaits.sleep(Duration.ofMillis(100));
        }
    }

    private void awaitSecondTurn() {
        int scansOfFirstTurn = scans.get();
        takeAllMemory(() -> {});
        Threads.until(() -> scans.get() > scansOfFirstTurn && memory.waiting() == 0);
    }

    private static void assertHasSignsUntilItHasItsMemory(JobShare waiter, Future<?> wait) {
        assertHasSignsUntil(waiter, wait::isDone);
        assertThat(wait.state()).isEqualTo(Future.State.SUCCESS);
    }

    /** No gap between two signs may be as long as a client would wait, with a timeout of 1 s. */
    private static void assertHasSignsUntil(JobShare waiter, BooleanSupplier isDone) {
        while (!isDone.getAsBoolean()) {
            long stepsSeen = waiter.steps();
            IdleTimeout client = new IdleTimeout(Duration.ofSeconds(6));
            Threads.until(() -> isDone.getAsBoolean() || waiter.steps() > stepsSeen || client.isOver());
            assertThat(client.isOver()).as("its client has given up").isFalse();
        }
    }

    /** Returns once the merge has its memory. */
    private Future<?> begin(JobRecord job, Duration timeout, Consumer<JobFrame> client) {
        MergeRequest request = MergeRequest.newBuilder()
                .setJob(job)
                .setTimeoutMillis(timeout.toMillis())
                .build();
        Future<?> merge = calls.compute(() -> {
            merger.merge(A1, request, client);
            return true;
        });
        Threads.until(() -> scans.get() > 0 || merge.isDone());
        return merge;
    }

    private void takeAllMemory(Runnable meanwhile) {
        memory.with(
                new JobShare("other", Threads.LARGE),
                32 * MIB,
                () -> memory.with(new JobShare("other", Threads.SMALL), 16 * MIB, meanwhile));
    }

    private void assertEndsOnce(Future<?> merge) {
        InterruptibleWaits.join(merge);
        assertThat(frames).filteredOn(JobFrame::hasDone).hasSize(1);
    }

    private static TileInput oneCell() {
        List<Batch> batches = new ArrayList<>();
        PieceCutter cutter = new PieceCutter(SWATH, Tiling.DEFAULT, MIB, batches::add);
        cutter.add(ArraySource.ofPoints(
                SWATH.schema(),
                List.of(new IngestUnit.Granule("g")),
                new CellPositions(new int[] {-5_000_000}, new int[] {5_000_000}, new long[] {43_200_000}),
                List.of(List.of(new LayerValues.Doubles(new double[1], Packing.NONE)))));
        cutter.finish();
        byte[] piece = batches.getFirst().pieces().get(TILE);
        return new TileInput(
                TILE, Piece.open(PieceBytes.of(requireNonNull(piece))).patches(SWATH, _ -> true), Map.of(), Map.of());
    }

    private void answer(ScanRequest request, Consumer<JobFrame> replies) {
        Job job = plans.ofReference(request.getJob()).job();
        ChunkScan scan = new ChunkScan(job, job.chunk(Longs.toArray(request.getChunkList())), new byte[0], true);
        scanned.forEach(scan::add);
        replies.accept(JobFrame.newBuilder()
                .setPartial(Answer.newBuilder()
                        .addAllItems(IntStream.range(0, request.getTilesCount())
                                .boxed()
                                .toList())
                        .setContent(ByteString.copyFrom(scan.drain().bytes())))
                .build());
    }
}
