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
import java.util.concurrent.atomic.AtomicLong;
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
 * limited number are listed one by one, and for the rest it keeps one count for each range of log indexes. Thread-safe.
 */
public final class MissingPieces {
    /** Each listed batch takes 200 bytes, and up to 1 KiB for its slots. */
    static final int MAX_LISTED = 1 << 14;

    /** So 100 million entries of the log have 6,000 sums. */
    private static final int SERIALS_PER_RANGE = 1 << 14;

    /**
     * The number of missing pieces and supplements, and the tile map's slots in which a piece is missing.
     *
     * @param areAllHinted whether the catalog lists hinted copies of each missing piece
     */
    public record Total(long pieces, BitSet slots, boolean areAllHinted) {}

    private record BatchPosition(long serial, int number) {
        static BatchPosition of(StoredBatch batch) {
            return new BatchPosition(batch.serial(), batch.id().number());
        }
    }

    /**
     * Counts what one batch, or a range of batches, lacks. The pending counts are of pieces that only a pending split
     * or move needs. It is not changed once it is in a map.
     */
    private static final class Shortfall {
        private final BitSet slots = new BitSet(0);
        private final BitSet pendingSlots = new BitSet(0);
        private long pieces;
        private long pendingPieces;
        /** Those of {@link #pieces} that are no supplements. Only kept for one batch. */
        private long atRisk;

        private boolean areAllHinted = true;

        void add(ExpectedPiece expected) {
            if (expected.isPending()) {
                pendingPieces++;
            } else {
                pieces++;
                atRisk += expected.isSupplement() ? 0 : 1;
                areAllHinted = areAllHinted
                        && (expected.isSupplement()
                                || !expected.batch()
                                        .handoffNodes(expected.key().tile())
                                        .isEmpty());
            }
            // A supplement can be gathered again from any copies of its neighbours, so lacking one puts no data at
            // risk.
            if (!expected.isSupplement()) {
                (expected.isPending() ? pendingSlots : slots).set(expected.slot());
            }
        }

        void addAll(Shortfall other) {
            slots.or(other.slots);
            pendingSlots.or(other.pendingSlots);
            pieces += other.pieces;
            areAllHinted &= other.areAllHinted;
            pendingPieces += other.pendingPieces;
        }

        Shortfall plus(Shortfall other) {
            Shortfall sum = new Shortfall();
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
    private final Predicate<ExpectedPiece> isExcused;

    private final NavigableMap<BatchPosition, Shortfall> listed = new ConcurrentSkipListMap<>(
            Comparator.comparingLong(BatchPosition::serial).thenComparingInt(BatchPosition::number));

    /** The size of {@link #listed}, which that map would have to count. */
    private int listedCount;

    /**
     * The sums of the batches that are not listed, by the first serial of their range. A sum may be too high until its
     * range is next walked, but never lacks a slot. Read this before {@link #listed}, since a batch may move from here
     * to there.
     */
    private final NavigableMap<Long, Shortfall> unlisted = new ConcurrentSkipListMap<>();

    private final AtomicLong found = new AtomicLong();

    MissingPieces(ExpectedPieces expectedPieces, Predicate<PieceKey> isHere, Predicate<ExpectedPiece> isExcused) {
        this.isExcused = isExcused;
        this.expectedPieces = expectedPieces;
        this.isHere = isHere;
    }

    /**
     * Compares a batch with the disk, and returns whether anything is missing. Reviews run one at a time, so that an
     * older finding never replaces a newer one.
     */
    synchronized boolean review(DatasetId dataset, StoredBatch batch) {
        Shortfall shortfall = shortfallOf(dataset, batch);
        Shortfall known = listed.get(BatchPosition.of(batch));
        found.addAndGet(Math.max(0, shortfall.atRisk - (known == null ? 0 : known.atRisk)));
        if (!tryToList(BatchPosition.of(batch), shortfall)) {
            unlisted.merge(batch.serial() - batch.serial() % SERIALS_PER_RANGE, shortfall, Shortfall::plus);
        }
        return !shortfall.isEmpty();
    }

    /**
     * Counts pieces without listing them: with its supplements and split tiles, one batch can have tens of millions.
     */
    private Shortfall shortfallOf(DatasetId dataset, StoredBatch batch) {
        Shortfall shortfall = new Shortfall();
        expectedPieces
                .all(dataset, batch)
                .filter(expected -> !isHere.test(expected.key()) && !isExcused.test(expected))
                .forEach(shortfall::add);
        return shortfall;
    }

    /** Lists a batch, or strikes it off if its shortfall is empty. Returns false if the list is full. */
    private synchronized boolean tryToList(BatchPosition position, Shortfall shortfall) {
        if (shortfall.isEmpty()) {
            listedCount -= listed.remove(position) == null ? 0 : 1;
        } else if (listedCount < MAX_LISTED || listed.containsKey(position)) {
            listedCount += listed.put(position, shortfall) == null ? 1 : 0;
        } else {
            return false;
        }
        return true;
    }

    /** How many pieces in use have been found missing since the start. Those of unlisted batches may count again. */
    long piecesFound() {
        return found.get();
    }

    boolean isEmpty() {
        return unlisted.isEmpty() && listed.isEmpty();
    }

    /** Whether a listed batch lacks a piece that is in use. Supplements do not count. */
    boolean lacksPiecesOf(StoredBatch batch) {
        Shortfall shortfall = listed.get(BatchPosition.of(batch));
        return shortfall != null && !shortfall.slots.isEmpty();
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
            if (!listed.containsKey(BatchPosition.of(batch))) {
                action.accept(dataset, batch);
            }
        });
    }

    private synchronized void recount(long first) {
        Shortfall sum = new Shortfall();
        forEachUnlisted(first, (dataset, batch) -> {
            Shortfall shortfall = shortfallOf(dataset, batch);
            if (!tryToList(BatchPosition.of(batch), shortfall)) {
                sum.addAll(shortfall);
            }
        });
        unlisted.compute(first, (_, _) -> sum.isEmpty() ? null : sum);
    }

    /** Also strikes off the batches that have been removed from the catalog. */
    private void forEachListed(BiConsumer<DatasetId, StoredBatch> action) {
        // Batches that are listed meanwhile wait for the next round, so that this one ends.
        long last = Optional.ofNullable(listed.lastEntry())
                .map(entry -> entry.getKey().serial())
                .orElse(-1L);
        for (BatchPosition next = listed.ceilingKey(new BatchPosition(0, 0));
                next != null && next.serial() <= last;
                next = listed.ceilingKey(new BatchPosition(next.serial() + 1, 0))) {
            Set<BatchPosition> unseen = new HashSet<>(
                    listed.subMap(next, new BatchPosition(next.serial() + 1, 0)).keySet());
            expectedPieces.forEachBatchAt(next.serial(), (dataset, batch) -> {
                if (unseen.remove(BatchPosition.of(batch))) {
                    action.accept(dataset, batch);
                }
            });
            unseen.forEach(position -> tryToList(position, new Shortfall()));
        }
    }

    /** Leaves out the pieces that only pending splits and moves need. */
    Total total() {
        long pieces = 0;
        boolean areAllHinted = true;
        BitSet slots = new BitSet();
        for (Shortfall shortfall : through(Long.MAX_VALUE)) {
            pieces += shortfall.pieces;
            areAllHinted &= shortfall.areAllHinted;
            slots.or(shortfall.slots);
        }
        return new Total(pieces, slots, areAllHinted);
    }

    long pendingPieces() {
        return through(Long.MAX_VALUE).stream()
                .mapToLong(shortfall -> shortfall.pendingPieces)
                .sum();
    }

    /** Returns a superset of the slots that lack a piece of any batch up to a serial, pending pieces included. */
    BitSet slotsThrough(long serial) {
        BitSet slots = new BitSet();
        for (Shortfall shortfall : through(serial)) {
            slots.or(shortfall.slots);
            slots.or(shortfall.pendingSlots);
        }
        return slots;
    }

    private List<Shortfall> through(long serial) {
        List<Shortfall> all = new ArrayList<>(unlisted.headMap(serial, true).values());
        all.addAll(listed.headMap(new BatchPosition(serial, Integer.MAX_VALUE), true)
                .values());
        return all;
    }
}
