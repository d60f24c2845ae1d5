package org.trixel.catalog.state.queries;

import com.google.common.collect.AbstractSequentialIterator;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.TimeIndex;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.view.CatalogView.Ingest;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.DatasetId;

/**
 * Pages through committed ingests and their batches in log order, for the walks of repair and maintenance. A page takes
 * a bounded amount of heap, since no memory budget covers those walks. Nothing is cached: a walk over all batches would
 * only evict the ones that jobs read.
 */
public record IngestPages(KeyValueStore store, StateView view) {
    /** A page ends with the batch that takes it past this, even within an ingest. */
    public static final long MAX_PAGE_BYTES = 4 << 20;

    /** A bitmap of so many takes 2 MiB. */
    private static final int SERIALS_A_SEARCH = 1 << 24;

    /** @param rest the key of the first batch that the last ingest has beyond these */
    private record Page(List<Part> parts, @Nullable StoreKey rest) {}

    private record Part(long serial, DatasetId dataset, List<StoredBatch> batches) {}

    List<Ingest> after(long serial, int limit) {
        long newest = view.index();
        if (serial >= newest) {
            return List.of();
        }
        Page page = read(CatalogTable.BATCHES.key.and(serial + 1), newest, limit);
        return page.parts().stream()
                .map(part -> new Ingest(
                        part.serial(),
                        part.dataset(),
                        part.serial() == page.parts().getLast().serial()
                                ? withRest(part, page.rest())
                                : part.batches()))
                .toList();
    }

    /**
     * The ingests up to a serial whose batches a search of the time index visits, in order. It may be run many times.
     */
    Stream<Ingest> foundBy(Consumer<TimeIndex.Visitor> search, long lastSerial) {
        return LongStream.iterate(0, first -> first <= lastSerial, first -> first + SERIALS_A_SEARCH)
                .flatMap(first -> serials(search, first, Math.min(lastSerial, first + SERIALS_A_SEARCH - 1)))
                .boxed()
                .flatMap(serial -> after(serial - 1, 1).stream().filter(ingest -> ingest.serial() == serial));
    }

    private static LongStream serials(Consumer<TimeIndex.Visitor> search, long first, long last) {
        BitSet found = new BitSet();
        search.accept((serial, _) -> {
            if (serial >= first && serial <= last) {
                found.set((int) (serial - first));
            }
        });
        return found.stream().mapToLong(offset -> first + offset);
    }

    private Iterable<StoredBatch> withRest(Part part, @Nullable StoreKey rest) {
        Iterable<Page> pages = () -> new AbstractSequentialIterator<>(new Page(List.of(part), rest)) {
            @Override
            protected @Nullable Page computeNext(Page last) {
                return last.rest() == null ? null : read(last.rest(), part.serial(), 1);
            }
        };
        return Iterables.concat(Iterables.transform(
                pages,
                page -> page.parts().isEmpty()
                        ? List.of()
                        : page.parts().getFirst().batches()));
    }

    private Page read(StoreKey from, long lastSerial, int maxIngests) {
        long completeThrough = view.version();
        long mapIndex = view.tileMap().index();
        List<Part> parts = new ArrayList<>();
        AtomicReference<@Nullable StoreKey> rest = new AtomicReference<>();
        AtomicLong heapBytes = new AtomicLong();
        store.scan(from, CatalogTable.BATCHES.key.and(lastSerial + 1), (key, value) -> {
            long serial = key.numberFromEnd(1);
            // Any of an ingest's batches may have been collected, the first too.
            boolean isNewIngest = parts.isEmpty() || parts.getLast().serial() != serial;
            if (heapBytes.get() >= MAX_PAGE_BYTES || (isNewIngest && parts.size() >= maxIngests)) {
                rest.set(isNewIngest ? null : key);
                return false;
            }
            BatchRecord record = KeyValueStore.parse(value, BatchRecord.parser());
            if (isNewIngest) {
                parts.add(new Part(serial, DatasetId.parse(record.getDataset()), new ArrayList<>()));
            }
            LoadedBatch batch = new LoadedBatch(view, completeThrough, mapIndex, record);
            heapBytes.addAndGet(batch.heapBytes());
            return parts.getLast().batches().add(batch);
        });
        return new Page(parts, rest.get());
    }
}
