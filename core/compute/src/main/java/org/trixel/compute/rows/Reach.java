package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.ROWS;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.stencil.StencilFinder;
import org.trixel.compute.stencil.StencilLine;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.RectilinearGrid;

/** The space half of a join, for one {@link Layout}: where the partners of its cells lie. */
final class Reach {
    private static final int POINT_BYTES = 2048;

    /** If rows map to rows and columns to columns. */
    final @Nullable PointMap points;

    /** How many cells have no partner at any step. */
    final int unmatched;

    final long bytesHeld;
    private final Supplier<Sweep> sweep;

    private Reach(RectilinearGrid grid, long[] cells, PointMap points) {
        this.points = points;
        unmatched = points.unmatched;
        bytesHeld = POINT_BYTES;
        sweep = Suppliers.memoize(() -> RunSweep.of(grid, cells, points));
    }

    private Reach(Sweep sweep, long bytesHeld) {
        this.bytesHeld = bytesHeld;
        this.sweep = () -> sweep;
        points = null;
        unmatched = IntStream.range(0, ROWS)
                .map(row -> Long.bitCount(sweep.unmatched(row)))
                .sum();
    }

    /** Null if the cells have too many partners. */
    static @Nullable Reach of(Join join, Optional<StencilFinder> finder, Layout layout, PatchFootprint cells) {
        RectilinearGrid grid = PartnerGrid.gridOf(join);
        return switch (join.match()) {
            case Match.Cell _ -> new Reach(grid, cells.rows(), PointMap.of(grid, layout, 0, 0));
            case Match.Offset(int rows, int columns) ->
                new Reach(grid, cells.rows(), PointMap.of(grid, layout, rows, columns));
            case Match.Window window -> {
                Sweep sweep = WindowSweep.of(grid, window, cells);
                yield sweep == null ? null : new Reach(sweep, POINT_BYTES);
            }
            case Match.Nearest _ -> {
                List<StencilLine> lines = finder.orElseThrow().linesOf(cells);
                PointMap points = PointMap.of(grid, cells.rows(), lines);
                yield points == null ? ofRuns(grid, cells, lines) : new Reach(grid, cells.rows(), points);
            }
            case Match.Radius _ -> ofRuns(grid, cells, finder.orElseThrow().linesOf(cells));
            case Match.InTrixel _ -> null;
        };
    }

    private static @Nullable Reach ofRuns(RectilinearGrid grid, PatchFootprint cells, List<StencilLine> lines) {
        RunSweep sweep = RunSweep.of(grid, cells.rows(), lines);
        return sweep == null ? null : new Reach(sweep, sweep.bytesHeld());
    }

    Sweep sweep() {
        return sweep.get();
    }
}
