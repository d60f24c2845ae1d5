package org.trixel.node.query.coordinator;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.FakeNetwork.A1;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.federation.Federation;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.query.merge.ChunkResultCache;
import org.trixel.node.query.merge.MergeService;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.query.plan.PlanMemory;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.JobQueue;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.node.scheduler.memory.MemoryPool;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.SubmitRequest;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/** Nobody waits for the work that is done ahead for a submitted job, so it must limit itself. */
@Timeout(120)
class AheadLimitsTest {
    private static final Duration FOR_EVER = Duration.ofDays(1);
    private static final long MIB = 1 << 20;

    /** Its plan is reckoned at about 200 KB. */
    private static final String LONG_JOB =
            "{from: rain, time: [2020-01-01, 2020-01-02], compute: {cells: count(rain.v)}} #" + "-".repeat(7000);

    private final FakeNetwork network = new FakeNetwork();
    private final CpuScheduler cpu = new CpuScheduler(1);
    private final MemoryPool planPool = new MemoryPool(8 * MIB, ParentBudget.ofThisHeap(() -> 0));
    private final JobMemory memory = new JobMemory(
            budget(), budget(), budget(), planPool, new MemoryPool(MIB, ParentBudget.ofThisHeap(() -> 0)), MIB);
    private final CountDownLatch isStuck = new CountDownLatch(1);
    private final CountDownLatch goOn = new CountDownLatch(1);

    @TempDir
    Path folder;

    private UnreplicatedCatalog catalog;
    private JobPlanner plans;
    private JobAdmission admission;

    @BeforeEach
    void start() {
        catalog = new UnreplicatedCatalog(folder.resolve("catalog"), new Federation(List.of(A1), Tiling.DEFAULT));
        Schema schema = new Schema(
                new Geometry.Swath(),
                Schema.Timing.INSTANTS,
                Calendar.STANDARD,
                List.of(new Variable("v", "", List.of())));
        catalog.create(UUID.randomUUID(), new Dataset("rain", schema, Halo.DEFAULT, Map.of()), FOR_EVER);
        PlanMemory planMemory = new PlanMemory(cpu, memory);
        plans = new JobPlanner(catalog, new DatasetLookup(catalog), Tiling.DEFAULT, planMemory);
        admission = new JobAdmission(network, catalog, plans, planMemory, JobLimits.DEFAULT);
    }

    @AfterEach
    void stop() {
        goOn.countDown();
        cpu.close();
        catalog.close();
    }

    @Test
    void jobsThatNeverEndLeaveMostOfThePlansMemoryToOthers() throws InterruptedException {
        network.routes.stream(PeersGrpc.getMergeMethod(), PEER, (_, _, _) -> getStuck());
        try (JobLeaseRenewer running = new JobLeaseRenewer(catalog.retention())) {
            JobCoordinator coordinator = new JobCoordinator(
                    network,
                    catalog.view(),
                    admission,
                    JobLimits.DEFAULT,
                    running,
                    new JobQueue(1),
                    new SiteChooser(network, List::of, () -> 0, JobLimits.DEFAULT, Runnable::run),
                    memory.relays());

            for (int job = 0; job < 60; job++) {
                coordinator.submit(submission(), JobCaller.NODE);
            }

            isStuck.await();
            assertThat(planPool.tryHold(new Object(), planPool.capacity() * 3 / 4))
                    .isPresent();
        }
    }

    @Test
    void aChunkThatMakesNoProgressIsGivenUpAndComputedWhenItIsFetched() throws IOException, InterruptedException {
        Duration maxStandstill = Duration.ofMillis(300);
        ChunkResultCache kept = new ChunkResultCache(folder.resolve("kept"), () -> true);
        MergeRequest fetch = MergeRequest.newBuilder()
                .setJob(admission.confirm(submission(), JobCaller.NODE, _ -> {}).reference())
                .build();
        List<JobFrame> frames = new ArrayList<>();
        try (TaskGroup rival = new TaskGroup(1)) {
            rival.start(() -> cpu.run(cpu.maintenance(), this::getStuck));
            isStuck.await();
            Stopwatch taken = new Stopwatch();

            merger(kept, maxStandstill)
                    .merge(A1, fetch.toBuilder().setKeepOnly(true).build(), frames::add);

            assertThat(taken.elapsed()).isGreaterThanOrEqualTo(maxStandstill);
            planPool.tryHold(new Object(), planPool.capacity()).orElseThrow().close();
            goOn.countDown();
        }
        merger(kept, FOR_EVER).merge(A1, fetch, frames::add);
        assertThat(frames).filteredOn(JobFrame::hasDone).hasSize(1);
    }

    private void getStuck() {
        isStuck.countDown();
        awaitUninterruptibly(goOn);
    }

    private MergeService merger(ChunkResultCache kept, Duration maxStandstill) {
        return new MergeService(
                network, catalog.view(), plans, kept, JobLimits.DEFAULT, cpu, memory.merges(), maxStandstill);
    }

    private static SubmitRequest submission() {
        return SubmitRequest.newBuilder()
                .setId(UUID.randomUUID().toString())
                .setText(LONG_JOB)
                .setDetached(true)
                .setTimeoutMillis(FOR_EVER.toMillis())
                .build();
    }

    private static MemoryBudget budget() {
        return new MemoryBudget(64 * MIB, ParentBudget.ofThisHeap(() -> 0), ParentBudget.Role.WORKER);
    }
}
