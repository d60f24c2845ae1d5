package org.trixel.piece.cut;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.trixel.mesh.Trixel;
import org.trixel.piece.GridPatch;
import org.trixel.piece.GridShape;
import org.trixel.piece.PatchShape;

/**
 * Some patches of one band that go to the same trixel, and are spooled and read back together. They are few enough to
 * be held in memory at all their steps, and many enough to be worth a read.
 *
 * @param isInside whether the trixel owns their cells, rather than having them in its halo
 * @param selections their indexes among the band's {@link PatchSelection}s
 * @param cells of one step
 * @param shapeBytes at least what their shapes take in a piece's header
 */
record PatchGroup(
        Trixel trixel, boolean isInside, int[] selections, List<PatchShape> shapes, int cells, int shapeBytes) {
    /** At 32 steps, these take about 4 MiB at most. */
    private static final int MAX_VALUES = 16 << 10;

    private static final int MAX_PATCHES = 32;

    /** With a patch's flags and counts. */
    private static final int POINT_SHAPE_BYTES = 80;

    private static final int RECTANGLE_BYTES = 32;

    /** Groups the selections that have the given indexes, by trixel. */
    static List<PatchGroup> covering(
            List<PatchSelection> selections, IntStream indexes, IntPredicate isInside, int layers) {
        Comparator<Integer> order = Comparator.comparing(
                        (Integer index) -> selections.get(index).trixel())
                .thenComparing(index -> !isInside.test(index));
        List<Integer> sorted = indexes.boxed().sorted(order).toList();
        List<PatchGroup> groups = new ArrayList<>();
        for (int from = 0, to; from < sorted.size(); from = to) {
            long values = 0;
            for (to = from; to < sorted.size() && to - from < MAX_PATCHES; to++) {
                values += (long) layers * selections.get(sorted.get(to)).shape().cellCount();
                if (to > from && (values > MAX_VALUES || order.compare(sorted.get(from), sorted.get(to)) != 0)) {
                    break;
                }
            }
            groups.add(of(selections, sorted.subList(from, to), isInside.test(sorted.get(from))));
        }
        return groups;
    }

    private static PatchGroup of(List<PatchSelection> selections, List<Integer> indexes, boolean isInside) {
        List<PatchShape> shapes =
                indexes.stream().map(index -> selections.get(index).shape()).toList();
        return new PatchGroup(
                selections.get(indexes.getFirst()).trixel(),
                isInside,
                indexes.stream().mapToInt(Integer::intValue).toArray(),
                shapes,
                shapes.stream().mapToInt(PatchShape::cellCount).sum(),
                shapes.stream().mapToInt(PatchGroup::headerBytesOf).sum());
    }

    boolean hasPoints() {
        return !(shapes.getFirst() instanceof GridShape);
    }

    /** Roughly the memory that it takes, with its shapes. */
    long heapBytes() {
        long bytes = 5L * CutBudget.ARRAY_OVERHEAD_BYTES;
        for (PatchShape shape : shapes) {
            bytes += shape instanceof GridShape grid
                    ? 3 * CutBudget.ARRAY_OVERHEAD_BYTES + (grid.isFull() ? 0 : GridPatch.ROWS * Long.BYTES)
                    : 6 * CutBudget.ARRAY_OVERHEAD_BYTES;
        }
        return bytes;
    }

    private static int headerBytesOf(PatchShape shape) {
        if (!(shape instanceof GridShape grid)) {
            return POINT_SHAPE_BYTES;
        }
        int bytes = RECTANGLE_BYTES;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long mask = grid.rowMask(row);
            bytes += mask == (row == 0 ? 0 : grid.rowMask(row - 1)) ? 0 : 1 + Long.bitCount(mask ^ mask << 1);
        }
        return bytes;
    }
}
