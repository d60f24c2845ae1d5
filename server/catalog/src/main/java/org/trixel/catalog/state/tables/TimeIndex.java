package org.trixel.catalog.state.tables;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;

/**
 * An interval index that finds a dataset's batches by time, which is how a job finds the batches to scan. Batches are
 * sorted by their start, but within <i>span classes</i>: class n has those that last less than 2^n ms. A search then
 * has to begin only that much early, and one long batch does not slow the search among short ones.
 *
 * <p>A row: dataset, span class, start, serial, batch number → end, the batch's version, the version that hid its last
 * unit, and the start and end of its live units' times.
 */
public final class TimeIndex {
    public interface Visitor {
        void visit(long serial, int number);
    }

    private interface Lifetime {
        boolean test(long version, long goneAt);
    }

    private TimeIndex() {}

    /** Returns the batch's span class. */
    public static int put(PendingWrites pendingWrites, BatchRecord batch) {
        TimeRange times = ModelWire.decode(batch.getTimes());
        TimeRange live = liveTimes(batch).orElse(times);
        long goneAt = batch.getHiddenAtList().contains(0L) ? Long.MAX_VALUE : Collections.max(batch.getHiddenAtList());
        pendingWrites.put(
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

    public static void remove(PendingWrites pendingWrites, BatchRecord batch) {
        pendingWrites.remove(keyOf(batch));
    }

    /** Visits, in no useful order, the batches that overlap a range and have a unit visible at a snapshot. */
    public static void search(KeyValueStore store, DatasetId dataset, TimeRange range, long snapshot, Visitor visitor) {
        search(store, dataset, range, (version, goneAt) -> version <= snapshot && goneAt > snapshot, visitor);
    }

    /**
     * The earliest time by which more than so many batches of one span class have started in a range, or else its end.
     */
    public static long startAfter(KeyValueStore store, DatasetId dataset, TimeRange range, int batches) {
        AtomicLong end = new AtomicLong(range.end());
        for (long classes = BatchTable.totals(store, dataset).getSpanClasses(); classes != 0; classes &= classes - 1) {
            StoreKey prefix = prefix(dataset, Long.numberOfTrailingZeros(classes));
            AtomicInteger met = new AtomicInteger();
            store.scan(prefix.and(range.start()), prefix.and(range.end()), (key, _) -> {
                if (met.incrementAndGet() > batches) {
                    end.accumulateAndGet(key.numberFromEnd(2), Math::min);
                }
                return met.get() <= batches;
            });
        }
        return end.get();
    }

    /**
     * Visits at least the batches, hidden ones too, that have a piece in a period or may be given a halo supplement
     * there.
     */
    public static void searchAround(KeyValueStore store, Dataset dataset, TimeRange period, Visitor visitor) {
        long reach = Math.max(
                dataset.ingestHalo().millis(),
                BatchTable.totals(store, dataset.id()).getOverhangMillis());
        search(store, dataset.id(), period.widenedBy(reach), (_, _) -> true, visitor);
    }

    /** Visits all of a dataset's batches, hidden ones too. */
    public static void searchAll(KeyValueStore store, DatasetId dataset, Visitor visitor) {
        search(store, dataset, TimeRange.ALWAYS, (_, _) -> true, visitor);
    }

    /** Likewise, those whose version passes a test. */
    public static void searchVersions(KeyValueStore store, DatasetId dataset, LongPredicate wanted, Visitor visitor) {
        search(store, dataset, TimeRange.ALWAYS, (version, _) -> wanted.test(version), visitor);
    }

    /** By how much a batch's times must be widened to overlap all its pieces' periods. Its manifest may name any. */
    public static long overhang(BatchRecord batch) {
        TimeRange times = ModelWire.decode(batch.getTimes());
        return batch.getFootprint().getPeriodsList().stream()
                .map(period -> ModelWire.decode(period.getPeriod()))
                .mapToLong(period -> 1 + Math.max(period.start() - times.end(), times.start() - period.end()))
                .max()
                .orElse(0);
    }

    private static void search(
            KeyValueStore store, DatasetId dataset, TimeRange range, Lifetime wanted, Visitor visitor) {
        TimeRange times = range.intersection(TimeRange.ALWAYS);
        long classes =
                times.start() < times.end() ? BatchTable.totals(store, dataset).getSpanClasses() : 0;
        for (; classes != 0; classes &= classes - 1) {
            int spanClass = Long.numberOfTrailingZeros(classes);
            StoreKey prefix = prefix(dataset, spanClass);
            store.scan(prefix.and(times.start() - (1L << spanClass)), prefix.and(times.end()), (key, value) -> {
                ByteBuffer row = ByteBuffer.wrap(value);
                long end = row.getLong();
                long version = row.getLong();
                if (end > times.start() && wanted.test(version, row.getLong())) {
                    visitor.visit(key.numberFromEnd(1), (int) key.numberFromEnd(0));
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

    /** From the first start to the last end of the live units. Reads the two ends of the index only. */
    public static Optional<TimeRange> span(KeyValueStore store, DatasetId dataset) {
        List<TimeRange> ends = new ArrayList<>();
        for (long classes = BatchTable.totals(store, dataset).getSpanClasses(); classes != 0; classes &= classes - 1) {
            int spanClass = Long.numberOfTrailingZeros(classes);
            StoreKey prefix = prefix(dataset, spanClass);
            Optional<TimeRange> first = firstOf(store, prefix);

            first.ifPresent(times -> ends.add(times.span(lastOf(store, prefix, 1L << spanClass, times))));
        }
        return ends.stream().reduce(TimeRange::span);
    }

    private static Optional<TimeRange> firstOf(KeyValueStore store, StoreKey prefix) {
        AtomicReference<@Nullable TimeRange> span = new AtomicReference<>();
        store.scan(prefix, prefix.end(), (key, row) -> {
            liveTimes(row).ifPresent(times -> span.updateAndGet(sofar -> sofar == null ? times : sofar.span(times)));
            return span.get() == null || key.numberFromEnd(2) < span.get().start();
        });
        return Optional.ofNullable(span.get());
    }

    /** Looks further and further back, until no batch that starts earlier could end later. */
    private static TimeRange lastOf(KeyValueStore store, StoreKey prefix, long maxSpan, TimeRange first) {
        AtomicReference<TimeRange> span = new AtomicReference<>(first);
        long from = store.lastKey(prefix).map(key -> key.numberFromEnd(2)).orElse(first.start());
        StoreKey to = prefix.end();
        for (long step = maxSpan; ; from -= step, step *= 2) {
            store.scan(prefix.and(from), to, (key, row) -> {
                liveTimes(row).ifPresent(times -> span.accumulateAndGet(times, TimeRange::span));
                return true;
            });
            to = prefix.and(from);
            TimeRange found = requireNonNull(span.get());
            if (from + maxSpan <= found.end()) {
                return found;
            }
        }
    }

    private static Optional<TimeRange> liveTimes(byte[] value) {
        ByteBuffer row = ByteBuffer.wrap(value).position(Long.BYTES);
        return row.getLong() != BatchTable.STAGED && row.getLong() == Long.MAX_VALUE
                ? Optional.of(new TimeRange(row.getLong(), row.getLong()))
                : Optional.empty();
    }

    private static StoreKey keyOf(BatchRecord batch) {
        TimeRange times = ModelWire.decode(batch.getTimes());
        return prefix(DatasetId.parse(batch.getDataset()), spanClass(times))
                .and(times.start())
                .and(batch.getSerial())
                .and(batch.getId().getNumber());
    }

    private static int spanClass(TimeRange times) {
        return Long.SIZE - Long.numberOfLeadingZeros(times.end() - times.start());
    }

    private static StoreKey prefix(DatasetId dataset, int spanClass) {
        return CatalogTable.TIME_INDEX.key.and(dataset).and(spanClass);
    }
}
