package org.trixel.compute.grid;

import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.cell.RowMap;
import org.trixel.compute.stencil.BoxStencil;
import org.trixel.compute.stencil.RunStencil;
import org.trixel.compute.stencil.SeparableMaps;
import org.trixel.compute.stencil.Stencil;
import org.trixel.compute.stencil.StencilLine;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * The part of a {@link GridLayout} that says where the partners of its cells lie. A join has a {@link RowMap} if it takes rows
 * to rows and columns to columns, and otherwise a {@link Stencil}, unless that would be too large. An offset has both: the first for its
 * filters, and the second for its values.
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
        for (int number = 0; areComplete && number < rowMaps.length; number++) {
            Join join = axes.joins().get(number);
            RectilinearGrid grid = PartnerGrid.gridOf(join);
            List<StencilLine> lines =
                    axes.finderOf(number).map(finder -> finder.linesOf(cells)).orElse(List.of());
            RowMap rowMap = switch (join.match()) {
                case Match.Cell _, Match.Offset _ ->
                    new RowMap(rows.partners().get(number), columns.partners().get(number), cells.rows());
                case Match.Nearest _ ->
                    SeparableMaps.of(grid, cells.rows(), lines).orElse(null);
                case Match.Radius _, Match.Window _, Match.InTrixel _ -> null;
            };
            Stencil stencil = switch (join.match()) {
                case Match.Offset offset -> BoxStencil.of(grid, offset, cells);
                case Match.Window window -> BoxStencil.of(grid, window, cells).orElse(null);
                case Match.Nearest _, Match.Radius _ ->
                    rowMap == null ? RunStencil.of(grid, cells.rows(), lines).orElse(null) : null;
                case Match.Cell _, Match.InTrixel _ -> null;
            };
            rowMaps[number] = rowMap;
            stencils[number] = stencil;
            bytesHeld += ROW_MAP_BYTES + (stencil == null ? 0 : stencil.bytesHeld());
            areComplete = (rowMap != null || stencil != null) && bytesHeld <= GridScanner.LAYOUT_BYTES;
        }
    }

    /** Whether every join has one or the other. If not, the cells are left to the general path. */
    boolean areComplete() {
        return areComplete;
    }

    @Nullable
    Stencil stencil(int join) {
        return stencils[join];
    }

    boolean hasRowMap(int join) {
        return rowMaps[join] != null;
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
