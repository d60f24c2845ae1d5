package org.trixel.compute.match.reduce;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.trixel.compute.match.Matcher;
import org.trixel.compute.match.search.Queries;
import org.trixel.compute.match.search.Timeline;
import org.trixel.compute.task.TileMemory;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.join.Eligibility;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.mesh.Cover;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Trixel;
import org.trixel.model.cells.Unit;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.Pause;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;

/**
 * Serves a {@code trixel} match whose trixels are larger than a tile. Each tile in the trixel reduces its own cells,
 * exactly, for each distinct time; a driving tile then needs only those summaries.
 *
 * <p>A summary is the number of its times; for each, ascending, the step from the time before it (at first from 0)
 * and, under {@code within: bounds}, its bounds; and then each time's {@link Totals}.
 */
public final class TrixelSummary implements Matcher {
    private record Part(Patch patch, BitSet cells) {}

    private final Timeline timeline;
    private final Totals byTime;
    private final RunReducer reducer;

    public TrixelSummary(Join join, List<byte[]> summaries) {
        List<WireReader> readers = summaries.stream().map(WireReader::new).toList();
        Timeline.Builder all = new Timeline.Builder(join.eligibility());
        List<long[]> times =
                readers.stream().map(in -> readTimes(join, in, all)).toList();
        timeline = all.build();
        byTime = totals(join, timeline.size());
        MemoryAccount.current().add(MemoryUse.PARTNERS, byTime.bytes() + (long) Long.BYTES * timeline.size());
        for (int summary = 0; summary < readers.size(); summary++) {
            WireReader in = readers.get(summary);
            for (long time : times.get(summary)) {
                byTime.merge(timeline.numberOf(time), in);
            }
            in.require(in.isAtEnd());
        }
        reducer = new RunReducer(byTime, timeline.size());
    }

    /** Summarises the cells in a trixel, of those of the join's dataset that one tile owns. */
    public static byte[] of(Join join, Trixel trixel, List<Patch> owned) {
        MemoryAccount.current().raiseTo(MemoryUse.LAYERS, TileMemory.layerBytes(join.layers().length, owned));
        MemoryAccount.current().add(MemoryUse.PATCHES, (long) owned.size() * Patch.MAX_CELLS / Byte.SIZE);
        List<Part> parts = owned.stream()
                .map(patch -> new Part(patch, cellsIn(trixel, patch)))
                .filter(part -> !part.cells().isEmpty())
                .toList();
        Timeline.Builder times = new Timeline.Builder(join.eligibility());
        parts.forEach(part -> times.add(part.patch(), part.cells().stream()));
        Timeline timeline = times.build();
        Totals totals = totals(join, timeline.size());
        parts.forEach(part -> addValues(part, join.layers(), timeline, totals));
        WireWriter out = new WireWriter();
        writeTimes(join, timeline, out);
        for (int number = 0; number < timeline.size(); number++) {
            totals.write(number, out);
        }
        return out.toBytes();
    }

    @Override
    public Partners partnersOf(Patch driver) {
        return (step, cells, count, values) -> {
            long[] times = Queries.times(driver, step, cells, count);
            Totals totals = byTime.alike(count);
            int unmatched = 0;
            int first = 0;
            for (int i = 0; i < count; i++) {
                if (i == 0 || times[i] != times[first]) {
                    first = i;
                    for (Timeline.Span span : timeline.eligible(times[i])) {
                        reducer.addTo(totals, i, span.from(), span.to());
                    }
                }
                unmatched += totals.finish(first, values, i) ? 0 : 1;
            }
            return unmatched;
        };
    }

    private static Totals totals(Join join, int times) {
        return new Totals(((Match.InTrixel) join.match()).reduce(), join.layers().length, times);
    }

    private static BitSet cellsIn(Trixel trixel, Patch patch) {
        Pause.offer();
        BitSet cells = new BitSet();
        if (Cover.surelyHolds(trixel, patch.extent())) {
            cells.set(0, patch.cellCount());
        } else if (Cover.mayTouch(trixel, patch.extent())) {
            HtmLocator locator = new HtmLocator(trixel.level());
            for (int cell = 0; cell < patch.cellCount(); cell++) {
                cells.set(cell, locator.idOf(patch.latitude(cell), patch.longitude(cell)) == trixel.id());
            }
        }
        return cells;
    }

    private static void addValues(Part part, int[] layers, Timeline timeline, Totals totals) {
        Pause.offer();
        Patch patch = part.patch();
        List<Layer> stored = Arrays.stream(layers).mapToObj(patch::layer).toList();
        double[][] values = new double[layers.length][Patch.MAX_CELLS];
        for (int step = 0; step < patch.stepCount(); step++) {
            for (int layer = 0; layer < layers.length; layer++) {
                stored.get(layer).decode(step, values[layer]);
            }
            boolean sharesTime = patch.unit(step) instanceof Unit.Step;
            for (int from = part.cells().nextSetBit(0); from >= 0; ) {
                int to = sharesTime ? part.cells().nextClearBit(from) : from + 1;
                totals.add(timeline.numberOf(patch.time(step, from)), values, from, to);
                from = part.cells().nextSetBit(to);
            }
        }
    }

    private static void writeTimes(Join join, Timeline timeline, WireWriter out) {
        out.writeUnsigned(timeline.size());
        for (int number = 0; number < timeline.size(); number++) {
            out.writeSigned(timeline.time(number) - (number == 0 ? 0 : timeline.time(number - 1)));
            if (join.eligibility() instanceof Eligibility.Bounds) {
                out.writeSigned(timeline.bounds(number).start());
                out.writeSigned(timeline.bounds(number).end());
            }
        }
    }

    private static long[] readTimes(Join join, WireReader in, Timeline.Builder all) {
        long[] times = new long[in.readLength()];
        for (int number = 0; number < times.length; number++) {
            times[number] = in.readSigned() + (number == 0 ? 0 : times[number - 1]);
            if (join.eligibility() instanceof Eligibility.Bounds) {
                long start = in.readSigned();
                long end = in.readSigned();
                in.require(start <= end);
                all.add(new Unit.Step(times[number], new TimeRange(start, end)));
            } else {
                all.add(times[number]);
            }
        }
        return times;
    }
}
