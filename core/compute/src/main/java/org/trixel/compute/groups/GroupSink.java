package org.trixel.compute.groups;

import org.trixel.compute.state.ValueState;

import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.state.Moments;

/**
 * Folds totals by column into the states of their groups. A scanner adds up the rows that share their {@link GroupRuns},
 * calls {@link #enter} with their counts, and then gives each state the parts that it needs:
 *
 * <pre>{@code
 * if (band.endsAt(row)) {
 *     sink.enter(band.runsOf(row), from, to, period, category, counts, origin);
 *     sink.addCounts(moments);
 *     sink.addSums(moments, units, origin, exponent);
 * }
 * }</pre>
 *
 * <p>Column {@code x} of the band is at {@code origin + x} in each array, and no array is changed. Totals for each step,
 * or for each category, are entered once for each, with their own origins. Not thread-safe.
 */
public final class GroupSink {
    private final ScanState state;

    // The runs that have a value.
    private int[] starts = {};
    private int[] ends = {};
    private int[] groupIndexes = {};
    private long[] runCounts = {};
    private int size;

    public GroupSink(ScanState state) {
        this.state = state;
    }

    /**
     * Says whose totals come next. Columns outside {@code from} and {@code to} are never read, nor are those of a run
     * whose counts are all 0. It must be called anew after a drain.
     *
     * @param counts how many values each column has
     */
    public void enter(GroupRuns runs, int from, int to, int period, int category, int[] counts, int origin) {
        if (starts.length < runs.count()) {
            starts = new int[2 * runs.count()];
            ends = new int[starts.length];
            groupIndexes = new int[starts.length];
            runCounts = new long[starts.length];
        }
        long keyOffset = state.chunk().keyOf(period, category, 0);
        size = 0;
        for (int run = 0; run < runs.count(); run++) {
            int start = Math.max(from, runs.starts[run]);
            int end = Math.min(to, runs.ends[run]);
            long count = 0;
            for (int x = start; x < end; x++) {
                count += counts[origin + x];
            }
            int groupIndex = count == 0 ? GroupState.NO_GROUP : state.groupIndexOf(keyOffset + runs.groups[run]);
            if (groupIndex != GroupState.NO_GROUP) {
                starts[size] = start;
                ends[size] = end;
                groupIndexes[size] = groupIndex;
                runCounts[size++] = count;
            }
        }
    }

    public void addCounts(Moments moments) {
        moments.addCounts(groupIndexes, runCounts, size);
    }

    /**
     * Adds {@code units * 2^exponent}, exactly, for any exponent. A run's total may exceed a long. A sum of several limbs
     * takes a call for each.
     */
    public void addSums(Moments moments, long[] units, int origin, int exponent) {
        addFixed(moments, Moments.Part.SUM, units, origin, exponent);
    }

    /** As {@link #addSums}, for the sums of squares. */
    public void addSquares(Moments moments, long[] units, int origin, int exponent) {
        addFixed(moments, Moments.Part.SQUARES, units, origin, exponent);
    }

    private void addFixed(Moments moments, Moments.Part part, long[] units, int origin, int exponent) {
        for (int run = 0; run < size; run++) {
            long highs = 0;
            long lows = 0;
            for (int x = origin + starts[run]; x < origin + ends[run]; x++) {
                highs += units[x] >> Integer.SIZE;
                lows += units[x] & 0xffffffffL;
            }
            moments.addFixed(part, groupIndexes[run], highs, lows, exponent);
        }
    }

    /** Adds a finite number to the sums once for each value, for a scanner that has added up distances from it. */
    public void addCentre(Moments moments, double centre) {
        for (int run = 0; run < size; run++) {
            moments.addToSum(groupIndexes[run], centre, runCounts[run]);
        }
    }

    /** A column without a value must hold the opposite infinity, or NaN. An array is read only if the state needs it. */
    public void addExtremes(Moments moments, double[] least, double[] greatest, int origin) {
        boolean needsLeast = moments.needs(Moments.Part.MIN);
        boolean needsGreatest = moments.needs(Moments.Part.MAX);
        for (int run = 0; run < size; run++) {
            for (int x = origin + starts[run]; x < origin + ends[run]; x++) {
                moments.addExtremes(
                        groupIndexes[run], needsLeast ? least[x] : Double.NaN, needsGreatest ? greatest[x] : Double.NaN);
            }
        }
    }

    /**
     * For a job that {@code notesOccupiedRegions}, whatever its filter lets pass.
     *
     * @param cells a bit for each column of the band at which the tile has a cell in the chunk, in rows with these runs
     */
    public void noteOccupied(GroupRuns runs, long[] cells) {
        for (int run = 0; run < runs.count(); run++) {
            for (int x = runs.starts[run]; x < runs.ends[run]; x++) {
                if ((cells[x / Long.SIZE] >>> x & 1) != 0) {
                    state.cellCounts().addOccupied(new long[] {runs.groups[run]});
                    break;
                }
            }
        }
    }

    /** Adds a finite value once for each that the counts tell of, in place of the other calls. */
    public void addRepeated(ValueState target, double value) {
        for (int run = 0; run < size; run++) {
            target.addRepeated(groupIndexes[run], value, runCounts[run]);
        }
    }
}
