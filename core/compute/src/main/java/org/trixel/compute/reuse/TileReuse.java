package org.trixel.compute.reuse;

import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.compute.ChunkScan;
import org.trixel.compute.plain.JoinMatchers;
import org.trixel.compute.scan.PatchPruner;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.task.TileInput;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Box;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.Patch;
import org.trixel.piece.StepSelection;

/**
 * Adds one tile to a lane's scan, from summaries as far as there are any, and leaves summaries of what it has to scan.
 * The state is the same as after {@link ChunkScan#add}.
 *
 * <p>A summary is a {@link Partial}, in one of two shapes. A {@link DaySummary} is by degree and day, and serves many jobs.
 * Where those do not suit, a <i>tile summary</i> is in the job's own groups, and serves the same job over any range of
 * time.
 */
final class TileReuse implements TileWork {
    /** A tile with fewer may be a corner of the job's region, and says nothing about the others. */
    private static final int TELLING_GROUPS = 1024;

    private static final long MAX_STATE_BYTES = 1 << 20;

    /** Each day's scan copies and checks a patch's whole block again. */
    private static final long MAX_PATCH_MILLIS = 8 * Calendar.DAY_MILLIS;

    private final ChunkReuse chunk;
    private final Job job;
    private final ReusePolicy policy;
    private final List<DayReuse> days;
    private final HashCode key;
    private final long firstKey;
    private final Map<HashCode, byte[]> found;
    private final Map<HashCode, byte[]> made = new LinkedHashMap<>();
    private TileInput input;
    private long cellsReused;

    TileReuse(
            ChunkReuse chunk,
            Tile tile,
            List<DayReuse> days,
            HashCode key,
            long firstKey,
            Map<HashCode, byte[]> found) {
        this.chunk = chunk;
        this.job = chunk.reuse.job;
        this.policy = chunk.reuse.policy;
        this.days = days;
        this.key = key;
        this.firstKey = firstKey;
        this.found = found;
        // As they were read, and as they were parsed.
        MemoryAccount.current().raiseTo(MemoryUse.PARTIALS, 2 * summaryBytesRead());
        input = new TileInput(tile, List.of(), Map.of(), Map.of());
    }

    @Override
    public boolean needsCells() {
        return !found.containsKey(key) && (hasOtherTimes() || days.stream().anyMatch(DayReuse::needsCells));
    }

    /** Whether the chunk has any of the tile's times outside its whole days. */
    private boolean hasOtherTimes() {
        TimeRange times = chunk.timesIn(input.tile().period());
        long inDays = 0;
        for (DayReuse day : days) {
            inDays += day.times().intersection(times).length();
        }
        return days.isEmpty() || inDays < times.length();
    }

    @Override
    public TileInput plan(TileInput whole) {
        input = whole;
        if (days.isEmpty()) {
            return whole;
        }
        input = with(new PatchPruner(chunk.chunk).patchesOf(whole));
        List<Patch> read = new ArrayList<>();
        days.forEach(day -> read.addAll(day.choosePatches(input.driving())));
        if (days.stream().noneMatch(DayReuse::isServed)) {
            return whole;
        }
        read.addAll(outside(days));
        Map<String, List<Patch>> partners = new HashMap<>();
        job.joins().forEach(join -> partners.put(join.alias(), partnersNear(read, join)));
        return new TileInput(whole.tile(), read, partners, whole.summaries());
    }

    private List<Patch> partnersNear(List<Patch> driving, Join join) {
        List<Patch> all = input.partnersOf(join);
        if (!(join.eligibility() instanceof TimeEligibility.Within within)
                || 2 * driving.size() > input.driving().size()) {
            return all;
        }
        Map<TimeRange, List<Box>> reached = new HashMap<>();
        driving.forEach(
                patch -> reached.computeIfAbsent(patch.times().widenedBy(within.reachMillis()), _ -> new ArrayList<>())
                        .add(JoinMatchers.reachAround(patch.extent(), join)));
        return all.stream().filter(partner -> isWithin(partner, reached)).toList();
    }

    private static boolean isWithin(Patch patch, Map<TimeRange, List<Box>> places) {
        for (Map.Entry<TimeRange, List<Box>> at : places.entrySet()) {
            if (at.getKey().overlaps(patch.times()) && Iterables.any(at.getValue(), patch.extent()::overlaps)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void addTo(LaneScans scans) {
        byte[] ofTile = found.get(key);
        if (ofTile != null) {
            addTileSummary(new WireReader(ofTile), scans.total().state());
            return;
        }
        cellsReused = days.stream().mapToLong(DayReuse::cellsServed).sum();
        List<DayReuse> lacking = days.stream().filter(day -> !day.isServed()).toList();
        if (!lacking.isEmpty() && isWorthSummarising(lacking, scans)) {
            long bytes = summaryBytesRead();
            for (int day = 0; day < lacking.size() && bytes < SummaryStore.MAX_BYTES_AT_ONCE / 2; day++) {
                bytes += lacking.get(day).summarise(input, scans, made);
                MemoryAccount.current().raiseTo(MemoryUse.PARTIALS, 2 * bytes);
            }
        }
        List<DayReuse> served = days.stream().filter(DayReuse::isServed).toList();
        if (served.isEmpty()) {
            scanWhole(scans);
            return;
        }
        served.forEach(day -> day.addTo(scans, input, made));
        List<Patch> rest = outside(served);
        if (!rest.isEmpty()) {
            scans.total().add(with(rest));
        }
    }

    /** No job scans a cell outside its region or its time for the sake of a summary. */
    private boolean isWorthSummarising(List<DayReuse> lacking, LaneScans scans) {
        return DayRecipe.cellsOf(input.driving()) >= Math.max(1, policy.minCells)
                && lacking.getFirst().isInside
                && Iterables.all(input.driving(), patch -> patch.times().length() <= MAX_PATCH_MILLIS)
                && (lacking.size() < days.size() || Iterables.any(lacking, day -> day.fillsItsBoxes(scans)));
    }

    private List<Patch> outside(List<DayReuse> some) {
        return StepSelection.of(
                input.driving(), job.driver().schema(), step -> !Iterables.any(some, day -> day.holds(step)));
    }

    private TileInput with(List<Patch> driving) {
        return new TileInput(input.tile(), driving, input.partners(), input.summaries());
    }

    private void addTileSummary(WireReader summary, ScanState total) {
        long before = total.cellCounts().cellsScanned();
        long distance = firstKey - summary.readUnsigned();
        total.add(summary.readBytes(), ScanState.KeyTranslation.shiftedBy(distance));
        cellsReused = total.cellCounts().cellsScanned() - before;
    }

    /** Leaves a tile summary, if that is worth keeping. */
    private void scanWhole(LaneScans scans) {
        ChunkScan scan = DayRecipe.cellsOf(input.driving()) < policy.minCells
                ? null
                : scans.ofOneTile().orElse(null);
        if (scan == null) {
            scans.total().add(input);
            return;
        }
        scan.add(input);
        long cells = scan.state().cellCounts().cellsScanned();
        int groups = scan.state().filledGroupCount();
        boolean reduces = cells >= policy.minCellsPerGroup * groups;
        if (scan.bytesHeld() > MAX_STATE_BYTES || (!reduces && groups >= TELLING_GROUPS)) {
            scans.stopKeepingTilesApart();
            return;
        }
        byte[] partial = scan.state().drainStates();
        scans.total().state().add(partial, ScanState.KeyTranslation.shiftedBy(0));
        if (reduces && cells >= policy.minCells) {
            WireWriter summary = new WireWriter();
            summary.writeUnsigned(firstKey);
            summary.writeBytes(partial);
            made.put(key, summary.toBytes());
        }
    }

    @Override
    public void save() {
        if (!made.isEmpty()) {
            chunk.reuse.store.putAll(made);
            chunk.onSaved.accept(input.tile(), made.keySet());
        }
    }

    @Override
    public long cellsReused() {
        return cellsReused;
    }

    @Override
    public long summaryBytesRead() {
        return found.values().stream().mapToLong(bytes -> bytes.length).sum();
    }
}
