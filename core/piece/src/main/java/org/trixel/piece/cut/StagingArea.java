package org.trixel.piece.cut;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.PatchSteps;

/**
 * An external transposition. Files give whole maps one step at a time, while a piece holds a small area at many steps.
 * So encoded bands wait here, in a {@link Spool}, until their time bucket is whole, and then go to the
 * {@link BatchPlanner}. The heap holds only where they lie, so the shape of the pieces does not depend on its size.
 *
 * <p>While times rise, a bucket is whole once they have left it. Otherwise everything waits until the spool is full.
 * Not thread-safe.
 */
final class StagingArea implements AutoCloseable {
    /** Whole buckets wait for more until they have this much, so that a coarse dataset has few batches. */
    private static final long MIN_BATCH_BYTES = 32 << 20;

    private final CutBudget budget;
    private final BatchPlanner planner;

    /** With those of the batches that are still being sent. */
    private final Set<Spool> openSpools = ConcurrentHashMap.newKeySet();

    private Map<Object, StagedBand> bands = new LinkedHashMap<>();
    private Spool spool;
    private long heapBytes;

    private @Nullable TimeRange earliestReached;
    private boolean doTimesRise = true;
    private long sizeAtLastUnit;

    StagingArea(CutBudget budget, BatchPlanner planner) {
        this.budget = budget;
        this.planner = planner;
        this.spool = newSpool();
    }

    /** Says which buckets the next step, or the next band of a granule, reaches. It is the best time to end a batch. */
    void advanceTo(Collection<TimeRange> buckets) {
        TimeRange earliest = buckets.stream()
                .filter(bucket -> !bucket.equals(TimeRange.ALWAYS))
                .min(Comparator.comparingLong(TimeRange::start))
                .orElse(TimeRange.ALWAYS);
        long moved = earliestReached == null ? 0 : earliest.start() - earliestReached.start();
        earliestReached = earliest;
        doTimesRise &= moved >= 0;
        if (!hasRoom(spool, spool.size() + (spool.size() - sizeAtLastUnit), heapBytes)) {
            drain();
        } else if (doTimesRise && moved > 0) {
            drainWholeBuckets(earliest);
        }
        sizeAtLastUnit = spool.size();
    }

    /**
     * @param band the same for every step that has the same selections
     * @param groups of the selections that go to these buckets
     */
    void add(
            Object band,
            List<PatchSelection> selections,
            List<PatchGroup> groups,
            PatchSteps.Entry unit,
            BandFrames frames,
            Set<TimeRange> buckets) {
        if (groups.isEmpty()) {
            return;
        }
        if (!hasRoom(spool, spool.size() + frames.bytesOf(groups), heapBytes)) {
            drain();
        }
        heapBytes -= bands.containsKey(band) ? bands.get(band).heapBytes() : 0;
        StagedBand staged = bands.computeIfAbsent(band, _ -> StagedBand.of(spool, selections, groups));
        staged.add(unit, frames, buckets);
        heapBytes += staged.heapBytes();
    }

    /** Hands over all that it holds. */
    void drain() {
        if (!bands.isEmpty()) {
            handOver(newSpool(), new LinkedHashMap<>());
        }
    }

    /** The batches that it has handed over can no longer be read. */
    @Override
    public void close() {
        openSpools.forEach(this::release);
    }

    private void drainWholeBuckets(TimeRange firstOpen) {
        boolean isHalfFull = !hasRoom(spool, 2 * spool.size(), 2 * heapBytes);
        if (spool.size() < MIN_BATCH_BYTES && !isHalfFull) {
            return;
        }
        long openBytes = bands.values().stream()
                .mapToLong(band -> band.bytesFrom(firstOpen))
                .sum();
        // If most is still open, the buckets before it have only the halo of what is to come.
        if (2 * openBytes > spool.size()) {
            return;
        }
        Spool next = newSpool();
        Map<Object, StagedBand> open = new LinkedHashMap<>();
        if (hasRoom(next, openBytes, 0)) {
            bands.forEach((key, band) -> band.moveTo(next, firstOpen).ifPresent(rest -> open.put(key, rest)));
        }
        handOver(next, open);
    }

    private void handOver(Spool next, Map<Object, StagedBand> open) {
        Spool full = spool;
        List<StagedBand> whole = List.copyOf(bands.values());
        spool = next;
        bands = open;
        heapBytes = open.values().stream().mapToLong(StagedBand::heapBytes).sum();
        sizeAtLastUnit = next.size();
        planner.plan(whole, () -> release(full));
    }

    /** Without scratch space, the spool is all on the heap. */
    private boolean hasRoom(Spool in, long spoolBytes, long listBytes) {
        return spoolBytes + listBytes <= budget.spoolHeapBytes()
                || (in.canHold(spoolBytes) ? Math.min(spoolBytes, budget.spoolHeapBytes()) : spoolBytes) + listBytes
                        <= budget.stageBytes();
    }

    private Spool newSpool() {
        Spool made = new Spool(budget.cutterLimits().scratch(), budget.spoolHeapBytes());
        openSpools.add(made);
        return made;
    }

    private void release(Spool done) {
        done.close();
        openSpools.remove(done);
    }
}
