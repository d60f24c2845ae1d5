package org.trixel.node.maintenance.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.node.data.SwathCatalog;

class ExpectedPiecePagesTest {
    private static final PieceKey KEY = new PieceKey(new BatchId(new UUID(0, 0), 0), SwathCatalog.TILE);
    /** The size of each page, and the name of each batch that is done with. */
    private final List<Object> events = new ArrayList<>();

    private final ExpectedPiecePages pages =
            new ExpectedPiecePages(page -> events.add(page.size()), (id, _) -> events.add(id.name()));

    @Test
    void aBatchThatFillsSeveralPagesIsDoneWithAfterTheLast() {
        add("small", 1, 0);
        add("large", 2 * ExpectedPiecePages.MAX_PIECES, 0);
        pages.flush();

        assertThat(events)
                .containsExactly(ExpectedPiecePages.MAX_PIECES, "small", ExpectedPiecePages.MAX_PIECES, 1, "large");
    }

    @Test
    void largeRecordsEndAPage() {
        for (String name : List.of("a", "b", "c")) {
            add(name, 1, (int) ExpectedPiecePages.MAX_BATCH_BYTES / 2);
        }

        assertThat(events).containsExactly(2, "a", "b");
    }

    @Test
    void batchesThatLackNothingAreNotKeptForEver() {
        for (int batch = 0; batch < ExpectedPiecePages.MAX_PIECES; batch++) {
            add("whole", 0, 0);
        }

        assertThat(events).hasSize(ExpectedPiecePages.MAX_PIECES).containsOnly("whole");
    }

    private void add(String name, int pieces, int heapBytes) {
        StoredBatch batch = Reflection.newProxy(StoredBatch.class, (_, _, _) -> heapBytes);
        pages.add(
                new DatasetId(name, 0),
                batch,
                Stream.generate(() -> new ExpectedPiece(SwathCatalog.SWATH, batch, KEY, 0, false))
                        .limit(pieces));
    }
}
