package org.trixel.node.maintenance.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.DatasetId;

/**
 * Collects the missing pieces of successive batches into pages of bounded size, and hands each page to the code that
 * fetches it. So small batches share their calls, and a huge batch is never in memory whole. The caller must
 * {@link #flush} at the end. Not thread-safe.
 */
final class ExpectedPiecePages {
    static final int MAX_PIECES = 4096;

    /** An expected piece keeps its batch's record alive, and one record may take megabytes. */
    static final long MAX_BATCH_BYTES = 16 << 20;

    private final Consumer<List<ExpectedPiece>> work;
    private final BiConsumer<DatasetId, StoredBatch> afterBatch;
    private final List<Map.Entry<DatasetId, StoredBatch>> batches = new ArrayList<>();
    private final List<ExpectedPiece> page = new ArrayList<>();
    private long batchBytes;

    /**
     * Creates an empty page.
     *
     * @param work is given each full page
     * @param afterBatch is told of each batch once, after the work on its last piece: one batch may fill many pages
     */
    ExpectedPiecePages(Consumer<List<ExpectedPiece>> work, BiConsumer<DatasetId, StoredBatch> afterBatch) {
        this.work = work;
        this.afterBatch = afterBatch;
    }

    void add(DatasetId dataset, StoredBatch batch, Stream<ExpectedPiece> itsPieces) {
        itsPieces.forEach(expected -> {
            page.add(expected);
            if (page.size() == MAX_PIECES) {
                flush();
            }
        });
        batches.add(Map.entry(dataset, batch));
        batchBytes += batch.heapBytes();
        if (page.size() + batches.size() >= MAX_PIECES || batchBytes >= MAX_BATCH_BYTES) {
            flush();
        }
    }

    void flush() {
        if (!page.isEmpty()) {
            work.accept(List.copyOf(page));
        }
        batches.forEach(batch -> afterBatch.accept(batch.getKey(), batch.getValue()));
        batches.clear();
        page.clear();
        batchBytes = 0;
    }
}
