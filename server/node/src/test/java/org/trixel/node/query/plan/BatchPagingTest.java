package org.trixel.node.query.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.data.SwathCatalog.SWATH;

import com.google.common.collect.ImmutableList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.mesh.Trixel;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.CacheAllowance;
import org.trixel.model.work.MemoryAccount;
import org.trixel.node.data.SwathCatalog;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/** A swath's batches together take several times the memory that its job is given. */
class BatchPagingTest {
    private static final int BUCKETS = 100;
    private static final int BATCHES_A_BUCKET = 100;
    private static final long LIMIT_BYTES = 1 << 20;
    private static final Tiling TILING = Tiling.DEFAULT;

    private final MemoryAccount account =
            new MemoryAccount(LIMIT_BYTES, bytes -> bytes, new CacheAllowance(new AtomicLong()));
    private final List<Tile> tiles = new ArrayList<>();
    private final CpuScheduler cpu = new CpuScheduler(1);
    private UnreplicatedCatalog catalog;
    private JobPlan plan;

    @BeforeEach
    void ingest(@TempDir Path folder) {
        catalog = SwathCatalog.open(folder);
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            tiles.add(new Tile(new Trixel(128 + bucket), TILING.bucketOf(bucket * TILING.bucketMillis())));
            SwathCatalog.ingest(catalog, tiles.getLast(), BATCHES_A_BUCKET);
        }
        String text = "{from: swath, time: [1969-01-01, 1980-01-01], compute: {n: count(swath.v)}}";
        plan = new JobPlan(
                JobRecord.newBuilder().setSnapshot(catalog.view().version()).build(),
                Job.bind(JobSpec.parse(text), "", catalog.view()::dataset),
                TILING,
                catalog.view(),
                new PlanMemory(cpu, JobMemory.within(ParentBudget.ofThisHeap(() -> 0))));
    }

    @AfterEach
    void close() {
        catalog.close();
        cpu.close();
    }

    @Test
    void tilesAreListedAndCountedAPageAtATime() {
        assertThat(account.call(() -> ImmutableList.copyOf(plan.tiles()))).isEqualTo(tiles);
        assertThat(account.call(plan::estimate).cells()).isEqualTo(BUCKETS * BATCHES_A_BUCKET);
        assertThat(account.total()).isPositive();
    }

    @Test
    void batchesThatAreNeededAtOnceAreCharged() {
        assertThatThrownBy(() -> account.call(() -> plan.batches(SWATH, TimeRange.ALWAYS)))
                .isInstanceOf(TrixelException.class)
                .hasMessageContainingAll("batches", "'within'");
    }
}
