package org.trixel.node.maintenance.repair;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.tile.PieceKey;

/**
 * Repair's backlog: records the batches of which this node lacks pieces or halo supplements. {@link AntiEntropyScan}
 * fills it, {@link RepairService} works it off, and {@code status} and completeness proofs read its totals.
 *
 * <p>Its memory is bounded. A wiped node may lack many millions of pieces, so only their number and their slots are
 * kept, and their keys are worked out again when they are fetched. It may lack millions of batches too, so only a
 * limited number are listed one by one, and the others are summed by ranges of the catalog's log. Thread-safe.
 */
public final class MissingPieces {
    /** Each listed batch takes 200 bytes, and up to 1 KiB for its slots. */
    static final int MAX_LISTED = 1 << 14;

    /** So 100 million entries of the log have 6,000 sums. */
    private static final int SERIALS_PER_RANGE = 1 << 14;

    /** The number of missing pieces and supplements, and the tile map's slots in which a piece is missing. */
    public record Total(long pieces, BitSet slots) {}

    private record Place(long serial, int number) {
        static Place of(StoredBatch batch) {
            return new Place(batch.serial(), batch.id().number());
        }
    }

    /**
     * Counts what one batch, or a range of batches, lacks. The pending counts are of pieces that only a pending split
     * or move needs. It is not changed once it is in a map.
     */
    private static final class Gap {
        private final BitSet slots = new BitSet(0);
        private final BitSet pendingSlots = new BitSet(0);
        private long pieces;
        private long pendingPieces;

        void add(ExpectedPiece expected) {
            if (expected.isPending()) {
                pendingPieces++;
            } else {
                pieces++;
            }
            // A supplement can be gathered again from any copies of its neighbours, so lacking one puts no data at
            // risk.
            if (!expected.isSupplement()) {
                (expected.isPending() ? pendingSlots : slots).set(expected.slot());
            }
        }

        void addAll(Gap other) {
slots.or(other.slots);
pendingSlots.or(other.pendingSlots);
pieces += other.pieces;
pendingPieces += other.pendingPieces;
}

Gap plus(Gap other) {
Gap sum = new Gap();
sum.addAll(this);
sum.addAll(other);
            return sum;
        }

        boolean isEmpty() {
            return pieces + pendingPieces == 0;
        }
    }

    private final ExpectedPieces expectedPieces;
    private final Predicate<PieceKey> isHere;

    private final NavigableMap<Place, Gap> gaps =
            new ConcurrentSkipListMap<>(Comparator.comparingLong(Place::serial).thenComparingInt(Place::number));

    /** The size of {@link #gaps}, which that map would have to count. */
    private int listed;

    /**
     * The sums of the batches that are not listed, by the first serial of their range. A sum may be too high until its
     * range is next walked, but never lacks a slot. Read this before {@link #gaps}, since a batch may move from here
     * to there.
     */
    private final NavigableMap<Long, Gap> unlisted = new ConcurrentSkipListMap<>();

    MissingPieces(ExpectedPieces expectedPieces, Predicate<PieceKey> isHere) {
        this.expectedPieces = expectedPieces;
        this.isHere = isHere;
    }

    /**
     * Compares a batch with the disk, and returns whether anything is missing. Reviews run one at a time, so that an
     * older finding never replaces a newer one.
     */
    synchronized boolean review(DatasetId dataset, StoredBatch batch) {
        Gap shortfall = gapOf(dataset, batch);
        if (!tryToList(Place.of(batch), shortfall)) {
            unlisted.merge(batch.serial() - batch.serial() % SERIALS_PER_RANGE, shortfall, Gap::plus);
        }
        return !shortfall.isEmpty();
    }

    /**
     * Counts pieces without listing them: with its supplements and split tiles, one batch can have tens of millions.
     */
    private Gap gapOf(DatasetId dataset, StoredBatch batch) {
        Gap shortfall = new Gap();
        expectedPieces
                .all(dataset, batch)
                .filter(expected -> !isHere.test(expected.key()))
                .forEach(shortfall::add);
        return shortfall;
    }

    /** Lists a batch, or strikes it off if its shortfall is empty. Returns false if the list is full. */
    private synchronized boolean tryToList(Place position, Gap shortfall) {
        if (shortfall.isEmpty()) {
            listed -= gaps.remove(position) == null ? 0 : 1;
        } else if (listed < MAX_LISTED || gaps.containsKey(position)) {
            listed += gaps.put(position, shortfall) == null ? 1 : 0;
        } else {
            return false;
        }
        return true;
    }

    boolean isEmpty() {
        return unlisted.isEmpty() && gaps.isEmpty();
    }

    /** Visits the listed batches, oldest first, and then all other batches in the ranges that lack something. */
    void forEachBatch(BiConsumer<DatasetId, StoredBatch> action) {
        forEachListed(action);
        for (long first : List.copyOf(unlisted.keySet())) {
            forEachUnlisted(first, action);
            recount(first);
        }
    }

    private void forEachUnlisted(long first, BiConsumer<DatasetId, StoredBatch> action) {
        expectedPieces.forEachBatchBetween(first, first + SERIALS_PER_RANGE - 1, (dataset, batch) -> {
            if (!gaps.containsKey(Place.of(batch))) {
                action.accept(dataset, batch);
            }
        });
    }

    private synchronized void recount(long first) {
        Gap sum = new Gap();
        forEachUnlisted(first, (dataset, batch) -> {
            Gap shortfall = gapOf(dataset, batch);
            if (!tryToList(Place.of(batch), shortfall)) {
                sum.addAll(shortfall);
            }
        });
        unlisted.compute(first, (_, _) -> sum.isEmpty() ? null : sum);
    }

    /** Also strikes off the batches that have been removed from the catalog. */
    private void forEachListed(BiConsumer<DatasetId, StoredBatch> action) {
        // Batches that are listed meanwhile wait for the next round, so that this one ends.
        long last = Optional.ofNullable(gaps.lastEntry())
                .map(entry -> entry.getKey().serial())
                .orElse(-1L);
        for (Place next = gaps.ceilingKey(new Place(0, 0));
                next != null && next.serial() <= last;
                next = gaps.ceilingKey(new Place(next.serial() + 1, 0))) {
            Set<Place> unseen = new HashSet<>(
                    gaps.subMap(next, new Place(next.serial() + 1, 0)).keySet());
            expectedPieces.forEachBatchAt(next.serial(), (dataset, batch) -> {
                if (unseen.remove(Place.of(batch))) {
                    action.accept(dataset, batch);
                }
            });
            unseen.forEach(position -> tryToList(position, new Gap()));
        }
    }

    /** Leaves out the pieces that only pending splits and moves need. */
    Total total() {
        long pieces = 0;
        BitSet slots = new BitSet();
        for (Gap shortfall : through(Long.MAX_VALUE)) {
            pieces += shortfall.pieces;
            slots.or(shortfall.slots);
        }
        return new Total(pieces, slots);
    }

    long pendingPieces() {
        return through(Long.MAX_VALUE).stream()
                .mapToLong(shortfall -> shortfall.pendingPieces)
                .sum();
    }

    /** Returns a superset of the slots that lack a piece of any batch up to a serial, pending pieces included. */
    BitSet slotsThrough(long serial) {
        BitSet slots = new BitSet();
        for (Gap shortfall : through(serial)) {
            slots.or(shortfall.slots);
            slots.or(shortfall.pendingSlots);
        }
        return slots;
    }

    private List<Gap> through(long serial) {
        List<Gap> all = new ArrayList<>(unlisted.headMap(serial, true).values());
        all.addAll(gaps.headMap(new Place(serial, Integer.MAX_VALUE), true).values());
        return all;
    }
}
