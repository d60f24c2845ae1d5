package org.trixel.catalog.state;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.catalog.store.Changes;
import org.trixel.catalog.store.Key;
import org.trixel.catalog.store.Store;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;

/**
 * Finds a dataset's batches by time. They are sorted by their start, but within <i>span classes</i>: class n has those
 * that last less than 2^n ms. A search then has to begin only that much early, and one long batch does not slow the
 * search among short ones.
 *
 * <p>A row: dataset, span class, start, serial, batch number → end, its version, the version that hid the batch's last unit,
 * and the start and end of its live units' times.
 */
final class TimeIndex {
    interface Visitor {
        /** The times are those of its live units, as far as they are known apart. */
        void visit(long serial, int number, long start, long end);
    }

    private TimeIndex() {}

    /** Returns the batch's span class. */
    static int put(Changes changes, BatchRecord batch) {
        TimeRange times = ModelWire.decode(batch.getTimes());
        TimeRange live = liveTimes(batch).orElse(times);
        long goneAt = batch.getHiddenAtList().contains(0L) ? Long.MAX_VALUE : Collections.max(batch.getHiddenAtList());
        changes.put(
                keyOf(batch),
                ByteBuffer.allocate(5 * Long.BYTES)
                        .putLong(times.end())
                        .putLong(batch.getVersion())
                        .putLong(goneAt)
                        .putLong(live.start())
                        .putLong(live.end())
                        .array());
        return spanClass(times);
    }

    static void remove(Changes changes, BatchRecord batch) {
        changes.remove(keyOf(batch));
    }

    /** Visits, in no useful order, the batches that overlap a range and have a unit visible at a snapshot. */
    static void search(Store store, String dataset, TimeRange range, long snapshot, Visitor visitor) {
        TimeRange times = range.intersection(TimeRange.ALWAYS);
        long classes =
                times.start() < times.end() ? Units.totals(store, dataset).getSpanClasses() : 0;
        for (; classes != 0; classes &= classes - 1) {
            int spanClass = Long.numberOfTrailingZeros(classes);
            Key prefix = prefix(dataset, spanClass);
            store.scan(prefix.and(times.start() - (1L << spanClass)), prefix.and(times.end()), (key, value) -> {
                ByteBuffer row = ByteBuffer.wrap(value);
                long end = row.getLong();
                long version = row.getLong();
                if (end > times.start() && version <= snapshot && row.getLong() > snapshot) {
                    visitor.visit(key.numberFromEnd(1), (int) key.numberFromEnd(0), row.getLong(), row.getLong());
                }
                return true;
            });
        }
    }

    private static Optional<TimeRange> liveTimes(BatchRecord batch) {
        return IntStream.range(0, batch.getOriginsCount())
                .filter(place -> batch.getHiddenAt(place) == 0)
                .mapToObj(place -> ModelWire.decode(batch.getOrigins(place).getTimes()))
                .reduce(TimeRange::span);
    }

    private static Key keyOf(BatchRecord batch) {
        TimeRange times = ModelWire.decode(batch.getTimes());
        return prefix(batch.getDataset(), spanClass(times))
                .and(times.start())
                .and(batch.getSerial())
                .and(batch.getId().getNumber());
    }

    private static int spanClass(TimeRange times) {
        return Long.SIZE - Long.numberOfLeadingZeros(times.end() - times.start());
    }

    private static Key prefix(String dataset, int spanClass) {
        return Table.TIMES.key.and(dataset).and(spanClass);
    }
}
