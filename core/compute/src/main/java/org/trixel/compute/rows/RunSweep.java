package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;
import static org.trixel.piece.rows.Sheet.LANES;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.rows.loops.Fold;
import org.trixel.compute.rows.loops.LimbLoops;
import org.trixel.compute.rows.loops.SweepLoops;
import org.trixel.compute.stencil.StencilLine;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * Partners that lie in runs along the partner's rows, a run for each driving column: those of {@code radius}, and the
 * single ones of other matches. A run's sum is the difference of two prefix sums, so a longer one costs no more.
 */
final class RunSweep implements Sweep {
    /** In the ring's columns. Both ends are negative for a column that has no run here. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    private record Runs(int partnerRow, int[] from, int[] to, int longest) {}

    private final long[] cells;
    private final RingColumns columns;
    private final List<List<Runs>> byRow =
            Stream.<List<Runs>>generate(ArrayList::new).limit(ROWS).toList();
    private final int[][] partnerRows = new int[ROWS][];
    private final double[][] counts = new double[ROWS][];
    private final long[] unmatched;
    private final int[] firstStrips = new int[STRIPS];
    private final int[] endStrips = new int[STRIPS];
    private int firstPartnerRow = Integer.MAX_VALUE;
    private int endPartnerRow;
    private boolean isShifted;
    private int shift;
    private int depth = 1;
    private int maxTerms;
    private int arrays;

    private RunSweep(long[] cells, RingColumns columns) {
        this.cells = cells;
        this.columns = columns;
        unmatched = cells.clone();
        Arrays.fill(firstStrips, columns.strips());
    }

    static RunSweep of(RectilinearGrid grid, long[] cells, PointMap map) {
        int[] from = new int[COLUMNS];
        RunSweep sweep = new RunSweep(cells, RingColumns.around(grid, map.columns, from));
        int[] to = Arrays.stream(from).map(place -> place < 0 ? -1 : place + 1).toArray();
        long matched = sweep.reach(from, to);
        sweep.shift = from[0];
        sweep.isShifted = IntStream.range(0, COLUMNS).allMatch(x -> from[0] >= 0 && from[x] == from[0] + x);
        for (int row = 0; row < ROWS; row++) {
            if (map.rows[row] != PointMap.OUTSIDE) {
                sweep.byRow.get(row).add(new Runs(map.rows[row], from, to, 1));
                sweep.unmatched[row] &= ~matched;
            }
        }
        return sweep.finish();
    }

    /** Null if it would be too large. */
    static @Nullable RunSweep of(RectilinearGrid grid, long[] cells, List<StencilLine> lines) {
        int least = Integer.MAX_VALUE;
        int end = Integer.MIN_VALUE;
        for (StencilLine line : lines) {
            for (long left = cells[line.row()]; left != 0; left &= left - 1) {
                int x = Long.numberOfTrailingZeros(left);
                least = line.from()[x] < line.to()[x] ? Math.min(least, line.from()[x]) : least;
                end = line.from()[x] < line.to()[x] ? Math.max(end, line.to()[x]) : end;
            }
        }
        if (lines.size() > StencilLine.MAX_LINES || (long) end - least > RowRing.MAX_CELLS) {
            return null;
        }
        // A run's sum needs the prefix sum before it.
        RunSweep sweep = new RunSweep(
                cells,
                least < end ? RingColumns.between(grid, least - 1, end, true) : RingColumns.between(grid, 0, 1, true));
        lines.forEach(sweep::add);
        return sweep.finish().depth * (long) sweep.columns.strips() * LANES > RowRing.MAX_CELLS ? null : sweep;
    }

    private void add(StencilLine line) {
        int[] from = new int[COLUMNS];
        int[] to = new int[COLUMNS];
        int longest = 0;
        for (int x = 0; x < COLUMNS; x++) {
            int length = (cells[line.row()] >>> x & 1) == 0 ? 0 : line.to()[x] - line.from()[x];
            from[x] = length == 0 ? -1 : line.from()[x] - columns.origin();
            to[x] = from[x] + length;
            longest = Math.max(longest, length);
        }
        if (longest > 0) {
            byRow.get(line.row()).add(new Runs(line.partnerRow(), from, to, longest));
            unmatched[line.row()] &= ~reach(from, to);
        }
    }

    /** Widens the strips' reach to some runs, and returns the columns that have one. */
    private long reach(int[] from, int[] to) {
        arrays += 2;
        long matched = 0;
        for (int x = 0; x < COLUMNS; x++) {
            if (from[x] >= 0) {
                matched |= 1L << x;
                firstStrips[x / LANES] = Math.min(firstStrips[x / LANES], from[x] / LANES);
                endStrips[x / LANES] = Math.max(endStrips[x / LANES], (to[x] - 1) / LANES + 1);
            }
        }
        return matched;
    }

    private RunSweep finish() {
        for (int row = 0; row < ROWS; row++) {
            List<Runs> lines = byRow.get(row);
            partnerRows[row] = new int[lines.size()];
            int terms = 1;
            for (int i = 0; i < lines.size(); i++) {
                partnerRows[row][i] = lines.get(i).partnerRow;
                terms += lines.get(i).longest;
                firstPartnerRow = Math.min(firstPartnerRow, partnerRows[row][i]);
                endPartnerRow = Math.max(endPartnerRow, partnerRows[row][i] + 1);
            }
            maxTerms = Math.max(maxTerms, terms);
            depth = lines.isEmpty()
                    ? depth
                    : Math.max(depth, Ints.max(partnerRows[row]) - Ints.min(partnerRows[row]) + 1);
        }
        return this;
    }

    long bytesHeld() {
        return 300L * arrays + (100L + Double.BYTES * COLUMNS) * ROWS;
    }

    @Override
    public RingColumns columns() {
        return columns;
    }

    @Override
    public int depth() {
        return depth;
    }

    @Override
    public int maxTerms() {
        return maxTerms;
    }

    @Override
    public boolean needsPrefixes() {
        return true;
    }

    @Override
    public int firstPartnerRow() {
        return firstPartnerRow;
    }

    @Override
    public int endPartnerRow() {
        return endPartnerRow;
    }

    @Override
    public int[] partnerRows(int row) {
        return partnerRows[row];
    }

    @Override
    public int firstStrip(int strip) {
        return firstStrips[strip];
    }

    @Override
    public int endStrip(int strip) {
        return endStrips[strip];
    }

    @Override
    public double[] counts(int row) {
        if (counts[row] == null) {
            counts[row] = new double[COLUMNS];
            for (Runs runs : byRow.get(row)) {
                for (int x = 0; x < COLUMNS; x++) {
                    counts[row][x] += runs.to[x] - runs.from[x];
                }
            }
        }
        return counts[row];
    }

    @Override
    public long unmatched(int row) {
        return unmatched[row];
    }

    @Override
    public boolean isCovered(RowRing ring, int row) {
        for (Runs runs : byRow.get(row)) {
            RowRing.Row other = ring.row(runs.partnerRow);
            for (int strip = 0; strip < STRIPS; strip++) {
                long left = cells[row] & 0xffffL << strip * LANES;
                left = RowRing.covers(other, firstStrips[strip] * LANES, endStrips[strip] * LANES) ? 0 : left;
                for (; left != 0; left &= left - 1) {
                    int x = Long.numberOfTrailingZeros(left);
                    if (runs.from[x] >= 0 && !RowRing.covers(other, runs.from[x], runs.to[x])) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    @Override
    public boolean isShifted() {
        return isShifted;
    }

    @Override
    public int shift() {
        return shift;
    }

    @Override
    public void sum(RowRing ring, int[] plane, int row, int[] levels, int[] scratch, int[] out) {
        LimbLoops loops = LimbLoops.best();
        for (int strip = 0; strip < STRIPS; strip++) {
            loops.wipe(levels[strip], out, strip * LANES, LimbLoops.STRIDE);
        }
        for (Runs runs : byRow.get(row)) {
            int start = ring.row(runs.partnerRow).start;
            for (int strip = 0; strip < STRIPS; strip++) {
                if (levels[strip] != 0) {
                    loops.addRuns(plane, start, ring.stride, runs.from, runs.to, strip * LANES, levels[strip], out);
                }
            }
        }
    }

    @Override
    public void fold(Fold fold, RowRing ring, int row, int[] levels, double[] scratch, double[] out) {
        SweepLoops loops = SweepLoops.best();
        for (int strip = 0, x = 0; strip < STRIPS; strip++, x += LANES) {
            loops.fill(fold.identity, levels[strip], out, x, LimbLoops.STRIDE);
            for (Runs runs : levels[strip] == 0 ? List.<Runs>of() : byRow.get(row)) {
                int start = ring.row(runs.partnerRow).start;
                for (int offset = 0; offset < runs.longest; offset++) {
                    loops.pick(
                            fold,
                            ring.values,
                            start,
                            ring.stride,
                            runs.from,
                            runs.to,
                            offset,
                            x,
                            levels[strip],
                            out,
                            x,
                            LimbLoops.STRIDE);
                }
            }
        }
    }

    @Override
    public void forEachPartner(int row, int x, PartnerAction action) {
        for (Runs runs : byRow.get(row)) {
            for (int column = runs.from[x]; column < runs.to[x]; column++) {
                action.accept(runs.partnerRow, column);
            }
        }
    }
}
