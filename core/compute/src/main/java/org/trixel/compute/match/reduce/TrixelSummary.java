package org.trixel.compute.match.reduce;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.match.search.EligibleTimes;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.task.TileMemory;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;

/**
 * The {@link JoinMatcher} for a {@code trixel} match whose trixel is larger than a tile, by partial aggregation. Each
 * tile in the trixel reduces its own cells, exactly, for each distinct time ({@link #of}). A driving tile then needs
 * only those summaries, which a node's {@code TrixelSummaryService} gathers, and none of the partners' cells. Along a track each
 * cell has its own time, so a summary is no less than its cells, unless it is reduced by a driving grid's
 * {@link StepWindows}.
 *
 * <p>A serialised summary holds the number of its times; for each time, ascending, its distance from the one before (at
 * first from 0) and, under {@code within: bounds}, its bounds; and then each time's {@link PartnerTotals}.
 */
public final class TrixelSummary implements JoinMatcher {
    /** A total of fewer cells tells nearly as much as they do, and is nearly as large. */
    private static final int MIN_CELLS_A_TIME = 8;

    /** The edge of a swath leaves a tile a few thin totals, as it may leave any job's partial. */
    private static final int FEW_TOTALS = 8;

    /** @param isReduced false if its totals have so few cells that they are, in effect, those cells */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record Serialised(byte[] bytes, boolean isReduced) {}

    private record Part(Patch patch, BitSet cells) {
        /** Of a swath's cells. */
        LongStream times() {
            return cells.stream().mapToLong(cell -> patch.time(0, cell));
        }

        /** Likewise. */
        Part within(StepWindows windows) {
            BitSet admitted = new BitSet();
            cells.stream().filter(cell -> windows.admits(patch.time(0, cell))).forEach(admitted::set);
            return new Part(patch, admitted);
        }
    }

    private final Join join;
    private final EligibleTimes eligibleTimes;
    private final PartnerTotals byTime;
    private final RunReducer reducer;

    public TrixelSummary(Join join, List<byte[]> summaries) {
        this.join = join;
        List<WireReader> readers = summaries.stream().map(WireReader::new).toList();
        EligibleTimes.Builder all = new EligibleTimes.Builder(join.eligibility());
        List<long[]> times =
                readers.stream().map(in -> readTimes(join, in, all)).toList();
        eligibleTimes = all.build();
        byTime = totals(join, eligibleTimes.size());
        MemoryAccount.current().add(MemoryUse.PARTNERS, byTime.bytes() + (long) Long.BYTES * eligibleTimes.size());
        for (int summary = 0; summary < readers.size(); summary++) {
            WireReader in = readers.get(summary);
            for (long time : times.get(summary)) {
                byTime.merge(eligibleTimes.numberOf(time), in);
            }
            in.require(in.isAtEnd());
        }
        reducer = new RunReducer(byTime, eligibleTimes.size());
    }

    /**
     * Summarises the cells in a trixel, of those of the join's dataset that one tile owns.
     *
     * @param steps as given by {@link StepWindows#stepsOf}; if present, the summary serves only these driving times
     */
    public static Serialised of(Join join, Trixel trixel, List<Patch> owned, Optional<List<Long>> steps) {
        Optional<StepWindows> windows =
                steps.map(times -> new StepWindows((TimeEligibility.Within) join.eligibility(), times));
        LongUnaryOperator countsAt = windows.isPresent() ? windows.get()::startOfStretch : time -> time;
        MemoryAccount.current().raiseTo(MemoryUse.LAYERS, TileMemory.layerBytes(join.layers().length, owned));
        MemoryAccount.current().add(MemoryUse.PATCHES, (long) owned.size() * Patch.MAX_CELLS / Byte.SIZE);
        List<Part> parts = owned.stream()
                .map(patch -> new Part(patch, cellsIn(trixel, patch)))
                .map(part -> windows.map(part::within).orElse(part))
                .filter(part -> !part.cells().isEmpty())
                .toList();
        EligibleTimes.Builder times = new EligibleTimes.Builder(join.eligibility());
        for (Part part : parts) {
            if (windows.isPresent()) {
                part.times().map(countsAt).distinct().forEach(times::add);
            } else {
                times.add(part.patch(), part.cells().stream());
            }
        }
        EligibleTimes eligibleTimes = times.build();
        PartnerTotals totals = totals(join, eligibleTimes.size());
        int[] cellsByTime = new int[eligibleTimes.size()];
        parts.forEach(part -> addValues(part, join.layers(), countsAt, eligibleTimes, totals, cellsByTime));
        WireWriter out = new WireWriter();
        writeTimes(join, eligibleTimes, out);
        for (int number = 0; number < eligibleTimes.size(); number++) {
            totals.write(number, out);
        }
        boolean isBySteps = steps.isPresent() || !(join.dataset().schema().geometry() instanceof Geometry.Swath);
        return new Serialised(out.toBytes(), isReduced(cellsByTime, isBySteps));
    }

    private static boolean isReduced(int[] cellsByTime, boolean isBySteps) {
        long cells = Arrays.stream(cellsByTime).asLongStream().sum();
        return isBySteps
                ? cellsByTime.length <= Math.max(FEW_TOTALS, cells / MIN_CELLS_A_TIME)
                : Arrays.stream(cellsByTime).allMatch(ofTime -> ofTime >= MIN_CELLS_A_TIME);
    }

    @Override
    public Partners partnersOf(Patch driver) {
        return (step, cells, count, values) -> {
            long[] times = QueryPoints.times(join, driver, step, cells, count);
            PartnerTotals totals = byTime.alike(count);
            int unmatched = 0;
            int first = 0;
            for (int i = 0; i < count; i++) {
                if (i == 0 || times[i] != times[first]) {
                    first = i;
                    for (EligibleTimes.Span span : eligibleTimes.eligible(times[i])) {
                        reducer.addTo(totals, i, span.from(), span.to());
                    }
                }
                unmatched += totals.finish(first, values, i) ? 0 : 1;
            }
            return unmatched;
        };
    }

    private static PartnerTotals totals(Join join, int times) {
        return new PartnerTotals(((Match.InTrixel) join.match()).reduce(), join.layers().length, times);
    }

    private static BitSet cellsIn(Trixel trixel, Patch patch) {
        YieldPoint.offer();
        BitSet cells = new BitSet();
        if (TrixelCover.surelyHolds(trixel, patch.extent())) {
            cells.set(0, patch.cellCount());
        } else if (TrixelCover.mayTouch(trixel, patch.extent())) {
            HtmLocator locator = new HtmLocator(trixel.level());
            for (int cell = 0; cell < patch.cellCount(); cell++) {
                cells.set(cell, locator.idOf(patch.latitude(cell), patch.longitude(cell)) == trixel.id());
            }
        }
        return cells;
    }

    private static void addValues(
            Part part,
            int[] layers,
            LongUnaryOperator countsAt,
            EligibleTimes eligibleTimes,
            PartnerTotals totals,
            int[] cellsByTime) {
        YieldPoint.offer();
        Patch patch = part.patch();
        List<Layer> stored = Arrays.stream(layers).mapToObj(patch::layer).toList();
        double[][] values = new double[layers.length][Patch.MAX_CELLS];
        for (int step = 0; step < patch.stepCount(); step++) {
            for (int layer = 0; layer < layers.length; layer++) {
                stored.get(layer).decode(step, values[layer]);
            }
            boolean sharesTime = patch.unit(step) instanceof IngestUnit.Step;
            for (int from = part.cells().nextSetBit(0); from >= 0; ) {
                int to = sharesTime ? part.cells().nextClearBit(from) : from + 1;
                int time = eligibleTimes.numberOf(countsAt.applyAsLong(patch.time(step, from)));
                totals.add(time, values, from, to);
                cellsByTime[time] += to - from;
                from = part.cells().nextSetBit(to);
            }
        }
    }

    private static void writeTimes(Join join, EligibleTimes eligibleTimes, WireWriter out) {
        out.writeUnsigned(eligibleTimes.size());
        for (int number = 0; number < eligibleTimes.size(); number++) {
            out.writeSigned(eligibleTimes.time(number) - (number == 0 ? 0 : eligibleTimes.time(number - 1)));
            if (join.eligibility() instanceof TimeEligibility.Bounds) {
                out.writeSigned(eligibleTimes.bounds(number).start());
                out.writeSigned(eligibleTimes.bounds(number).end());
            }
        }
    }

    private static long[] readTimes(Join join, WireReader in, EligibleTimes.Builder all) {
        long[] times = new long[in.readLength()];
        for (int number = 0; number < times.length; number++) {
            times[number] = in.readSigned() + (number == 0 ? 0 : times[number - 1]);
            if (join.eligibility() instanceof TimeEligibility.Bounds) {
                long start = in.readSigned();
                long end = in.readSigned();
                in.require(start <= end);
                all.add(new IngestUnit.Step(times[number], new TimeRange(start, end)));
            } else {
                all.add(times[number]);
            }
        }
        return times;
    }
}
