package org.trixel.compute.match.grid;

import com.google.common.primitives.ImmutableLongArray;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.match.search.CellGroup;
import org.trixel.model.cells.IngestUnit;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/**
 * All patches of a partner grid that have exactly the same cells, stacked in time. Their positions are then indexed
 * only once, for all their steps.
 */
final class PositionStack {
    private final Patch first;
    private final CellGroup positions;
    private final Map<Long, Slice> slices = new HashMap<>();

    /** The stack's cells at one time. */
    record Slice(Patch patch, int step) {}

    private PositionStack(Patch first) {
        this.first = first;
        positions = CellGroup.ofPositions(first);
    }

    static List<PositionStack> of(List<Patch> patches) {
        Map<ImmutableLongArray, PositionStack> stacks = new LinkedHashMap<>();
        for (Patch patch : patches) {
            PositionStack stack = stacks.computeIfAbsent(identityOf(patch), _ -> new PositionStack(patch));
            for (int step = 0; step < patch.stepCount(); step++) {
                stack.slices.put(((IngestUnit.Step) patch.unit(step)).time(), new Slice(patch, step));
            }
        }
        return List.copyOf(stacks.values());
    }

    /** Names a cell of a rectilinear grid. The cells of one patch have neighbouring sites, in their own order. */
    static long siteAt(int row, int column) {
        long block = (long) (row / GridPatch.ROWS) << 24 | column / GridPatch.COLUMNS;
        return (block * GridPatch.ROWS + row % GridPatch.ROWS) * GridPatch.COLUMNS + column % GridPatch.COLUMNS;
    }

    /** What names each cell in its grid, whichever stack holds it. */
    long[] sites() {
        return sitesOf(first);
    }

    /** Any of the stack's patches. */
    Patch patch() {
        return first;
    }

    CellGroup positions() {
        return positions;
    }

    @Nullable
    Slice at(long time) {
        return slices.get(time);
    }

    private static ImmutableLongArray identityOf(Patch patch) {
        return switch (patch) {
            case PointPatch points -> ImmutableLongArray.copyOf(sitesOf(points));
            case GridPatch grid ->
                ImmutableLongArray.builder()
                        .add(siteAt(grid.firstRow(), grid.firstColumn()))
                        .addAll(IntStream.range(0, GridPatch.ROWS).mapToLong(grid::rowMask))
                        .build();
        };
    }

    private static long[] sitesOf(Patch patch) {
        long[] sites = new long[patch.cellCount()];
        switch (patch) {
            case PointPatch points -> Arrays.setAll(sites, points::indexInFile);
            case GridPatch grid -> {
                int cell = 0;
                for (int row = 0; row < GridPatch.ROWS; row++) {
                    for (long bits = grid.rowMask(row); bits != 0; bits &= bits - 1) {
                        sites[cell++] =
                                siteAt(grid.firstRow() + row, grid.firstColumn() + Long.numberOfTrailingZeros(bits));
                    }
                }
            }
        }
        return sites;
    }
}
