package org.trixel.node.maintenance.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.data.SwathCatalog.SWATH;
import static org.trixel.node.data.SwathCatalog.TILE;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.view.CatalogView;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.SplitEstimateRequest;

class SplitEstimatorTest {
    @Test
    @SuppressWarnings("NullAway") // The catalog gives no batch, so no piece is read.
    void aFewSplitsAreEstimatedAtOnceAndTheirBatchesAreNotListed() {
        AtomicInteger running = new AtomicInteger();
        AtomicInteger peak = new AtomicInteger();
        CatalogView catalog = Reflection.newProxy(CatalogView.class, (_, method, _) -> switch (method.getName()) {
            case "datasets" -> List.of(SWATH);
            case "visitBatches" -> {
                peak.accumulateAndGet(running.incrementAndGet(), Math::max);
                InterruptibleWaits.sleep(Duration.ofMillis(20));
                yield running.decrementAndGet();
            }
            default -> throw new UnsupportedOperationException(method.getName());
        });
        SplitEstimateRequest request = SplitEstimateRequest.newBuilder()
                .setTile(ModelWire.encode(TILE))
                .build();
        try (CpuScheduler cpu = new CpuScheduler(1)) {
            SplitEstimator splitEstimator =
                    new SplitEstimator(catalog, null, null, new PieceTaskRunner(cpu, ParentBudget.ofThisHeap(() -> 0)));

            TaskGroup.forEach(
                    IntStream.range(0, 4 * SplitEstimator.MAX_AT_ONCE).boxed().toList(),
                    _ -> splitEstimator.estimate(request));
        }

        assertThat(peak.get()).isBetween(1, SplitEstimator.MAX_AT_ONCE);
    }
}
