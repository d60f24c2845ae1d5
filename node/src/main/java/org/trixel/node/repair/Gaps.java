package org.trixel.node.repair;

import com.google.common.primitives.Shorts;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.StoredBatch;
import org.trixel.model.tile.PieceKey;

/**
 * The batches of which this node lacks something. A wiped node may lack many millions of pieces, so only their number
 * and their slots are kept; which they are is worked out again when they are fetched. Thread-safe.
 */
final class Gaps {
    /** @param slots of the tile map, in which a piece is missing */
    record Total(long pieces, BitSet slots) {}

    private record Place(long serial, int number) {
        static Place of(StoredBatch batch) {
            return new Place(batch.serial(), batch.id().number());
        }
    }

    /** @param slotsAhead those in which only a pending change lacks something */
    private record Gap(int pieces, short[] slots, short[] slotsAhead) {}

    private final Duties duties;
    private final Predicate<PieceKey> isHere;
    private final Map<Place, Gap> gaps =
            new ConcurrentSkipListMap<>(Comparator.comparingLong(Place::serial).thenComparingInt(Place::number));

    Gaps(Duties duties, Predicate<PieceKey> isHere) {
        this.duties = duties;
        this.isHere = isHere;
    }

    Stream<Duties.Duty> lacking(String dataset, StoredBatch batch) {
        return duties.all(dataset, batch).filter(duty -> !isHere.test(duty.key()));
    }

    /**
     * Compares a batch with the disk, and tells whether anything is missing. One at a time, so that an older finding
     * never replaces a newer one.
     */
    synchronized boolean review(String dataset, StoredBatch batch) {
        List<Duties.Duty> lacking = lacking(dataset, batch).toList();
        if (lacking.isEmpty()) {
            gaps.remove(Place.of(batch));
            return false;
        }
        int due = (int) lacking.stream().filter(duty -> !duty.isAhead()).count();
        gaps.put(Place.of(batch), new Gap(due, slots(lacking, false), slots(lacking, true)));
        return true;
    }

    /** A rim can be gathered again from any copies of its neighbours, so lacking one puts nothing at risk. */
    private static short[] slots(List<Duties.Duty> lacking, boolean ahead) {
        return Shorts.toArray(lacking.stream()
                .filter(duty -> !duty.isRim() && duty.isAhead() == ahead)
                .map(Duties.Duty::slot)
                .distinct()
                .toList());
    }

    boolean isEmpty() {
        return gaps.isEmpty();
    }

    /** Oldest first. Forgets the gaps of batches that have been removed from the catalog. */
    void forEachBatch(BiConsumer<String, StoredBatch> action) {
        Map<Long, Set<Place>> bySerial =
                gaps.keySet().stream().collect(Collectors.groupingBy(Place::serial, TreeMap::new, Collectors.toSet()));
        bySerial.forEach((serial, unseen) -> {
            duties.forEachBatchAt(serial, (dataset, batch) -> {
                if (unseen.remove(Place.of(batch))) {
                    action.accept(dataset, batch);
                }
            });
            unseen.forEach(gaps::remove);
        });
    }

    /** Leaves out what only pending changes need. */
    Total total() {
        long pieces = 0;
        BitSet slots = new BitSet();
        for (Gap gap : gaps.values()) {
            pieces += gap.pieces();
            mark(gap.slots(), slots);
        }
        return new Total(pieces, slots);
    }

    /** The slots in which anything is missing of the batches up to a serial. */
    BitSet slotsThrough(long serial) {
        BitSet slots = new BitSet();
        gaps.forEach((place, gap) -> {
            if (place.serial() <= serial) {
                mark(gap.slots(), slots);
                mark(gap.slotsAhead(), slots);
            }
        });
        return slots;
    }

    private static void mark(short[] some, BitSet slots) {
        for (short slot : some) {
            slots.set(slot);
        }
    }
}
