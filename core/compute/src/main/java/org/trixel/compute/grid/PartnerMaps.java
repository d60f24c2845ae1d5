package org.trixel.compute.grid;

import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.cell.RowMap;
import org.trixel.compute.stencil.SeparableMaps;
import org.trixel.compute.stencil.Stencil;
import org.trixel.compute.stencil.StencilFinder;
import org.trixel.compute.stencil.StencilLine;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;

/**
 * The part of a {@link GridLayout} that says where the partners of its cells lie. A join has a {@link RowMap} if it takes rows to rows
 * and columns to columns, and otherwise a {@link Stencil}, unless that would be too large.
 */
final class PartnerMaps {
    private static final long ROW_MAP_BYTES = 2048;

    private final @Nullable RowMap[] rowMaps;
    private final @Nullable Stencil[] stencils;
    private boolean areComplete = true;
    private long bytesHeld;

    PartnerMaps(PatchFootprint cells, RectangleAxes axes) {
        RectangleAxes.Rows rows = axes.rowsFrom(cells.firstRow());
        RectangleAxes.Columns columns = axes.columnsFrom(cells.firstColumn());
        rowMaps = new RowMap[axes.joins().size()];
        stencils = new Stencil[rowMaps.length];
        for (int join = 0; areComplete && join < rowMaps.length; join++) {
            bytesHeld += ROW_MAP_BYTES;
            StencilFinder finder = axes.finderOf(join).orElse(null);
            if (finder == null) {
                rowMaps[join] =
                        new RowMap(rows.partners().get(join), columns.partners().get(join), cells.rows());
            } else {
                keep(join, axes.joins().get(join), cells, finder.linesOf(cells));
            }
        }
    }

    private void keep(int number, Join join, PatchFootprint cells, List<StencilLine> lines) {
        if (!(join.match() instanceof Match.Reducing)) {
            rowMaps[number] = SeparableMaps.of(PartnerGrid.gridOf(join), cells.rows(), lines)
                    .orElse(null);
        }
        if (rowMaps[number] == null) {
            Stencil stencil = Stencil.of(join, cells, lines).orElse(null);
            stencils[number] = stencil;
            bytesHeld += stencil == null ? 0 : stencil.bytesHeld();
            areComplete = stencil != null && bytesHeld <= GridScanner.LAYOUT_BYTES;
        }
    }

    /** Whether every join has one or the other. If not, the cells are left to the general path. */
    boolean areComplete() {
        return areComplete;
    }

    /** Null if the join has a row map instead. */
    @Nullable
    Stencil stencil(int join) {
        return stencils[join];
    }

    RowMap rowMap(int join) {
        return Objects.requireNonNull(rowMaps[join]);
    }

    /** The greatest measure of any row map, and at least 1. */
    int greatest(ToIntFunction<RowMap> measure) {
        int max = 1;
        for (RowMap map : rowMaps) {
            max = map == null ? max : Math.max(max, measure.applyAsInt(map));
        }
        return max;
    }

    /** How many cells of a row bitmap have no partner at any step. */
    int countUnmatched(int join, long[] cells) {
        Stencil stencil = stencils[join];
        return stencil == null ? rowMap(join).countOutside(cells) : stencil.countUnmatched(cells);
    }

    long bytesHeld() {
        return bytesHeld;
    }
}
