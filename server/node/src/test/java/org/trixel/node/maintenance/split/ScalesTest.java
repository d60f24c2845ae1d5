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
import org.trixel.node.scheduler.Cpu;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.scheduler.memory.PieceWork;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.rpc.Waits;
import org.trixel.protocol.v1.WeighRequest;

class ScalesTest {
    @Test
    void aFewTilesAreWeighedAtOnceAndTheirBatchesAreNotListed() {
        AtomicInteger running = new AtomicInteger();
        AtomicInteger peak = new AtomicInteger();
        CatalogView catalog = Reflection.newProxy(CatalogView.class, (_, method, _) -> switch (method.getName()) {
            case "datasets" -> List.of(SWATH);
            case "visitBatches" -> {
                peak.accumulateAndGet(running.incrementAndGet(), Math::max);
                Waits.sleep(Duration.ofMillis(20));
                yield running.decrementAndGet();
            }
            default -> throw new UnsupportedOperationException(method.getName());
        });
        WeighRequest request =
                WeighRequest.newBuilder().setTile(ModelWire.encode(TILE)).build();
        try (Cpu cpu = new Cpu(1)) {
            Scales scales = new Scales(catalog, null, null, new PieceWork(cpu, ParentBudget.ofThisHeap(() -> 0)));

            Crew.forEach(IntStream.range(0, 4 * Scales.MAX_AT_ONCE).boxed().toList(), _ -> scales.weigh(request));
        }

        assertThat(peak.get()).isBetween(1, Scales.MAX_AT_ONCE);
    }
}
