package org.trixel.compute.reuse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;

/**
 * How many driving cells a {@link DaySummary} stands for in each box, which a job that takes only some of the boxes must
 * report. Neighbouring boxes mostly have as many, so it is run-length encoded: the gap before each run, its length, and
 * its count.
 */
final class BoxCensus {
    private Map<PatchFootprint, Integer> lastSteps = Map.of();
    private byte[] last = {};

    /** It remembers its last answer, since one day's patches are as a rule like the next one's. */
    byte[] of(List<Patch> patches, RectilinearGrid grid) {
        Map<PatchFootprint, Integer> steps = new HashMap<>();
        patches.forEach(patch -> steps.merge(new PatchFootprint((GridPatch) patch), patch.stepCount(), Integer::sum));
        if (!steps.equals(lastSteps)) {
            long[][] counts = new long[BoxGroups.ROWS][0];
            steps.forEach((footprint, times) -> count(footprint, times, grid, counts));
            last = encode(counts);
            lastSteps = steps;
        }
        return last;
    }

    private static void count(PatchFootprint footprint, long steps, RectilinearGrid grid, long[][] counts) {
        int[] boxes = new int[GridPatch.COLUMNS];
        long[] columns = new long[GridPatch.COLUMNS];
        int runs = 0;
        for (int column = 0; column < Math.min(GridPatch.COLUMNS, grid.columns() - footprint.firstColumn()); column++) {
            int box = BoxGroups.BOXES.columnOf(grid.longitude(footprint.firstColumn() + column));
            if (runs == 0 || boxes[runs - 1] != box) {
                boxes[runs++] = box;
            }
            columns[runs - 1] |= 1L << column;
        }
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long cells = footprint.rows()[row];
            if (cells != 0) {
                int band = BoxGroups.BOXES.rowOf(grid.latitude(footprint.firstRow() + row));
                if (counts[band].length == 0) {
                    counts[band] = new long[BoxGroups.COLUMNS];
                }
                for (int run = 0; run < runs; run++) {
                    counts[band][boxes[run]] += steps * Long.bitCount(cells & columns[run]);
                }
            }
        }
    }

    private static byte[] encode(long[][] counts) {
        WireWriter out = new WireWriter();
        int next = 0;
        for (int band = 0; band < counts.length; band++) {
            long[] row = counts[band];
            for (int from = 0, to = 0; from < row.length; from = to) {
                while (to < row.length && row[to] == row[from]) {
                    to++;
                }
                if (row[from] > 0) {
                    out.writeUnsigned((long) band * BoxGroups.COLUMNS + from - next);
                    out.writeUnsigned((long) to - from);
                    out.writeUnsigned(row[from]);
                    next = band * BoxGroups.COLUMNS + to;
                }
            }
        }
        return out.toBytes();
    }

    /** Adds up a function of each box that has cells, and of their number. */
    static long sum(byte[] census, LongBinaryOperator ofBoxAndCells) {
        long sum = 0;
        long box = 0;
        for (WireReader in = new WireReader(census); !in.isAtEnd(); ) {
            box += in.readUnsigned();
            long end = box + in.readUnsigned();
            for (long cells = in.readUnsigned(); box < end; box++) {
                sum += ofBoxAndCells.applyAsLong(box, cells);
            }
        }
        return sum;
    }
}
