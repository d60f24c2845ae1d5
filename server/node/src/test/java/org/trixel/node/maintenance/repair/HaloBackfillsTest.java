package org.trixel.node.maintenance.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.rpc.FakeNetwork.A1;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.node.data.SamplePiece;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

/** A dataset of batches that have few halo supplements, but records so large that only two may be held at once. */
@Timeout(120)
class HaloBackfillsTest {
    private static final int BATCHES = 6;
    private static final Halo WIDER = new Halo(1000, 0);
    private static final TimeRange PERIOD = Tiling.DEFAULT.bucketOf(0);
    private static final Dataset DATASET =
            new Dataset("rain", SamplePiece.dataset().schema(), Halo.NONE, Map.of());

    private final TileMap map = TileMap.of(new Federation(List.of(A1), Tiling.DEFAULT));
    private final AtomicInteger loaded = new AtomicInteger();
    private final HaloBackfills backfills = new HaloBackfills(new ExpectedPieces(A1, catalog(), () -> map), _ -> false);

    @Test
    void largeRecordsAreHeldAFewAtATime() {
        List<Long> held = new ArrayList<>();

        run(supplements -> held.add(supplements.stream()
                .map(supplement -> supplement.key().batch())
                .distinct()
                .count()));

        assertThat(held).containsExactly(2L, 2L, 2L);
    }

    @Test
    void aCancelledCallEndsTheWalk() {
        assertFails(ErrorCode.CANCELLED, () -> run(_ -> Thread.currentThread().interrupt()));

        assertThat(Thread.interrupted()).isTrue();
        assertThat(loaded).hasValueLessThan(BATCHES);
    }

    @Test
    void aSupersededHaloEndsTheWalk() {
        assertFails(ErrorCode.WIDENING_CANCELLED, () -> backfills.run(DATASET, WIDER, () -> loaded.get() < 2, _ -> {}));

        assertThat(loaded).hasValue(2);
    }

    @Test
    void oneTooManyLoadsNothingAndLeavesWhenItIsSuperseded() {
        Semaphore gathering = new Semaphore(0);
        try (TaskGroup taskGroup = new TaskGroup(HaloBackfills.MAX_RUNNING)) {
            for (int i = 0; i < HaloBackfills.MAX_RUNNING; i++) {
                taskGroup.start(() -> run(_ -> {
                    gathering.release();
                    InterruptibleWaits.acquire(new Semaphore(0), 1);
                }));
            }
            InterruptibleWaits.acquire(gathering, HaloBackfills.MAX_RUNNING);
            loaded.set(0);
            AtomicInteger asked = new AtomicInteger();

            assertFails(
                    ErrorCode.WIDENING_CANCELLED,
                    () -> backfills.run(DATASET, WIDER, () -> asked.incrementAndGet() == 1, _ -> {}));

            assertThat(loaded).hasValue(0);
        }
        run(_ -> {});
        assertThat(loaded).as("once the others have given their turns back").hasValue(BATCHES);
    }

    private void run(Consumer<List<ExpectedPiece>> gather) {
        backfills.run(DATASET, WIDER, () -> true, gather);
    }

    private static void assertFails(ErrorCode code, Runnable work) {
        assertThatThrownBy(work::run)
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    private CatalogView catalog() {
        return Reflection.newProxy(CatalogView.class, (_, method, _) -> switch (method.getName()) {
            case "index" -> (long) BATCHES;
            case "ingestsOf" -> LongStream.rangeClosed(1, BATCHES).mapToObj(this::load);
            case "ingestsAfter" -> List.of();
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }

    private CatalogView.Ingest load(long serial) {
        loaded.incrementAndGet();
        BatchId id = new BatchId(UUID.randomUUID(), 0);
        StoredBatch batch = Reflection.newProxy(StoredBatch.class, (_, method, _) -> switch (method.getName()) {
            case "id" -> id;
            case "halo" -> Halo.NONE;
            case "has" -> true;
            case "heapBytes" -> (int) ExpectedPiecePages.MAX_BATCH_BYTES / 2;
            case "footprint" -> List.of(new Tile(new Trixel(128), PERIOD));
            case "ownedTimes" -> List.of(new OwnedTimes(PERIOD, PERIOD));
            default -> throw new UnsupportedOperationException(method.getName());
        });
        return new CatalogView.Ingest(serial, DATASET.id(), List.of(batch));
    }
}
