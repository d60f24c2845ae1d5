package org.trixel.compute.match;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.match.reduce.RunReducer;
import org.trixel.compute.match.reduce.Totals;
import org.trixel.compute.match.search.Queries;
import org.trixel.compute.match.search.Timeline;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.join.Eligibility;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.cells.Unit;
import org.trixel.model.time.TimeRange;
import org.trixel.storage.piece.Layer;
import org.trixel.storage.piece.Patch;

/**
 * Serves a {@code trixel} match whose trixels are larger than a tile. Each tile in the trixel reduces its own cells,
 * exactly, for each distinct time; a driving tile then needs only those summaries.
 *
 * <p>A summary is the number of its times; for each, ascending, the step from the time before it (at first from 0)
 * and, under {@code within: bounds}, its bounds; and then each time's {@link Totals}.
 */
public final class TrixelSummary implements Matcher {
    private final Timeline timeline;
    private final Totals byTime;
    private final RunReducer reducer;

    TrixelSummary(Join join, List<byte[]> summaries) {
        List<WireReader> readers = summaries.stream().map(WireReader::new).toList();
        Timeline.Builder all = new Timeline.Builder(join.eligibility());
        List<long[]> times =
                readers.stream().map(in -> readTimes(join, in, all)).toList();
        timeline = all.build();
        byTime = totals(join, timeline.size());
        for (int summary = 0; summary < readers.size(); summary++) {
            WireReader in = readers.get(summary);
            for (long time : times.get(summary)) {
                byTime.merge(timeline.numberOf(time), in);
            }
            in.require(in.isAtEnd());
        }
        reducer = new RunReducer(byTime, timeline.size());
    }

    /** Summarises the patches of the join's dataset that one tile owns. */
    public static byte[] of(Join join, List<Patch> owned) {
        Timeline timeline = Timeline.of(join.eligibility(), owned);
        Totals totals = totals(join, timeline.size());
        owned.forEach(patch -> addValues(patch, join.layers(), timeline, totals));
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

    private static void addValues(Patch patch, int[] layers, Timeline timeline, Totals totals) {
        List<Layer> stored = Arrays.stream(layers).mapToObj(patch::layer).toList();
        double[][] values = new double[layers.length][Patch.MAX_CELLS];
        for (int step = 0; step < patch.stepCount(); step++) {
            for (int layer = 0; layer < layers.length; layer++) {
                stored.get(layer).decode(step, values[layer]);
            }
            if (patch.unit(step) instanceof Unit.Step(long time, var _)) {
                totals.add(timeline.numberOf(time), values, 0, patch.cellCount());
            } else {
                for (int cell = 0; cell < patch.cellCount(); cell++) {
                    totals.add(timeline.numberOf(patch.time(step, cell)), values, cell, cell + 1);
                }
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
