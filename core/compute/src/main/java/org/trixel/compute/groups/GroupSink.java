package org.trixel.compute.groups;

import org.jspecify.annotations.Nullable;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.GroupState;
import org.trixel.compute.state.Moments;
import org.trixel.compute.state.ValueState;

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
    private long[] runTotals = {};
    private int size;

    private int from;
    private int to;

    // Those runs of the latest call that may lie between the two.
    private @Nullable GroupRuns latest;
    private int firstRun;
    private int endRun;

    /** By column. A run's total is the difference of two, which spares a loop whose length no branch could foresee. */
    private long[] prefixes = {};

    public GroupSink(ScanState state) {
        this.state = state;
    }

    /**
     * Says whose totals come next. Columns outside {@code from} and {@code to} are never read, and a run
     * whose counts are all 0 is left out. It must be called anew after a drain.
     *
     * @param counts how many values each column has
     */
    @SuppressWarnings("ReferenceEquality") // Each step of a row comes with the very same runs.
    public void enter(GroupRuns runs, int from, int to, int period, int category, int[] counts, int origin) {
        makeRoom(runs.count(), to);
        // Near a trixel's edge most of a row has no cells.
        while (from < to && counts[origin + to - 1] == 0) {
            to--;
        }
        while (from < to && counts[origin + from] == 0) {
            from++;
        }
        if (runs != latest || from != this.from || to != this.to) {
            latest = runs;
            firstRun = runs.firstReaching(from);
            endRun = runs.firstBeyond(to);
        }
        this.from = from;
        this.to = to;
        long[] before = prefixes;
        long sum = 0;
        for (int x = from; x < to; x++) {
            before[x] = sum;
            sum += counts[origin + x];
        }
        before[to] = sum;
        int found = 0;
        for (int run = firstRun; sum != 0 && run < endRun; run++) {
            int start = Math.min(to, Math.max(from, runs.starts[run]));
            int end = Math.max(start, Math.min(to, runs.ends[run]));
            long count = before[end] - before[start];
            starts[found] = start;
            ends[found] = end;
            runCounts[found] = count;
            runTotals[found] = runs.groups[run];
            found += (int) (-count >>> 63);
        }
        findGroupIndexes(found, state.chunk().keyOf(period, category, 0));
    }

    private void makeRoom(int runs, int columns) {
        if (starts.length < runs) {
            starts = new int[2 * runs];
            ends = new int[starts.length];
            groupIndexes = new int[starts.length];
            runCounts = new long[starts.length];
            runTotals = new long[starts.length];
        }
        prefixes = prefixes.length > columns ? prefixes : new long[2 * columns + 1];
    }

    /** Drops the runs that this pass does not ask about. Their groups in space are in place of their totals. */
    private void findGroupIndexes(int found, long keyOffset) {
        int absent = 0;
        for (int run = 0; run < found; run++) {
            absent |= groupIndexes[run] = state.groupIndexOf(keyOffset + runTotals[run]);
        }
        size = absent < 0 ? 0 : found;
        for (int run = 0; absent < 0 && run < found; run++) {
            starts[size] = starts[run];
            ends[size] = ends[run];
            runCounts[size] = runCounts[run];
            groupIndexes[size] = groupIndexes[run];
            size += groupIndexes[run] == GroupState.NO_GROUP ? 0 : 1;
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
        long[] before = prefixes;
        long sum = 0;
        long magnitudes = 0;
        long any = 0;
        for (int x = size == 0 ? to : from; x < to; x++) {
            long each = units[origin + x];
            before[x] = sum;
            sum += each;
            magnitudes |= each ^ each >> 63;
            any |= each;
        }
        before[to] = sum;
        if (Long.numberOfLeadingZeros(magnitudes) <= Integer.SIZE + 1 - Integer.numberOfLeadingZeros(to - from)) {
            addInHalves(moments, part, units, origin, exponent);
        } else if (any != 0) {
            for (int run = 0; run < size; run++) {
                runTotals[run] = before[ends[run]] - before[starts[run]];
            }
            moments.addFixed(part, groupIndexes, runTotals, size, exponent);
        }
    }

    /** For totals that may exceed a long. */
    private void addInHalves(Moments moments, Moments.Part part, long[] units, int origin, int exponent) {
        for (int shift = 0; shift < Long.SIZE; shift += Integer.SIZE) {
            for (int run = 0; run < size; run++) {
                runTotals[run] = 0;
                for (int x = origin + starts[run]; x < origin + ends[run]; x++) {
                    runTotals[run] += shift == 0 ? units[x] & 0xffffffffL : units[x] >> Integer.SIZE;
                }
            }
            moments.addFixed(part, groupIndexes, runTotals, size, exponent + shift);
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
                        groupIndexes[run],
                        needsLeast ? least[x] : Double.NaN,
                        needsGreatest ? greatest[x] : Double.NaN);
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
