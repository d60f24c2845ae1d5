package org.trixel.node.maintenance.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.DatasetId;

/** Collects duties so that small batches share their calls, and hands them on a page at a time. For one thread. */
final class ExpectedPiecePages {
    static final int MAX_DUTIES = 4096;

    /** A duty keeps its batch's record alive, and one record may take megabytes. */
    static final long MAX_BATCH_BYTES = 16 << 20;

    private final Consumer<List<ExpectedPieces.Duty>> work;
    private final BiConsumer<DatasetId, StoredBatch> afterBatch;
    private final List<Map.Entry<DatasetId, StoredBatch>> batches = new ArrayList<>();
    private final List<ExpectedPieces.Duty> duties = new ArrayList<>();
    private long batchBytes;

    /** @param afterBatch is told of each batch once, after the work on its last duty: one may fill many pages */
    ExpectedPiecePages(Consumer<List<ExpectedPieces.Duty>> work, BiConsumer<DatasetId, StoredBatch> afterBatch) {
        this.work = work;
        this.afterBatch = afterBatch;
    }

    void add(DatasetId dataset, StoredBatch batch, Stream<ExpectedPieces.Duty> itsDuties) {
        itsDuties.forEach(duty -> {
            duties.add(duty);
            if (duties.size() == MAX_DUTIES) {
                flush();
            }
        });
        batches.add(Map.entry(dataset, batch));
        batchBytes += batch.heapBytes();
        if (duties.size() + batches.size() >= MAX_DUTIES || batchBytes >= MAX_BATCH_BYTES) {
            flush();
        }
    }

    void flush() {
        if (!duties.isEmpty()) {
            work.accept(List.copyOf(duties));
        }
        batches.forEach(batch -> afterBatch.accept(batch.getKey(), batch.getValue()));
        batches.clear();
        duties.clear();
        batchBytes = 0;
    }
}
