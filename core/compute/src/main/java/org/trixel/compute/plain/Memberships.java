package org.trixel.compute.plain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.scan.PatchGrouping;
import org.trixel.compute.state.LongIndex;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.Regridding;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;

/**
 * The regridding weights of one patch, as a sparse matrix in coordinate form: each entry is a cell, one of its groups in
 * the chunk, and its weight there. They are cut into batches that an {@link ExpressionProgram} can take at once. Patches
 * with the same footprint share them.
 */
final class Memberships {
    private static final long BYTES_PER_ENTRY = 24;

    /** The local groups are by entry. The cells ascend, and may repeat. */
    record Batch(int[] cells, double[] weights, LocalGroups groups) {}

    private final List<Batch> batches = new ArrayList<>();
    private final int[] cells;
    private final int[] counted;

    Memberships(Chunk chunk, Regridding regridding, GridPatch patch) {
        IntStream.Builder members = IntStream.builder();
        IntStream.Builder owned = IntStream.builder();
        LongStream.Builder groups = LongStream.builder();
        DoubleStream.Builder weights = DoubleStream.builder();
        for (int row = 0, next = 0; row < GridPatch.ROWS; row++) {
            YieldPoint.offer();
            for (long bits = patch.rowMask(row); bits != 0; bits &= bits - 1) {
                int cell = next++;
                int column = patch.firstColumn() + Long.numberOfTrailingZeros(bits);
                long first = regridding.firstGroupOf(patch.firstRow() + row, column);
                if (chunk.holdsSpace(first)) {
                    owned.add(cell);
                }
                if (first >= 0) {
                    regridding.forEachGroupOf(
                            patch.firstRow() + row, column, chunk.firstSpace(), chunk.endSpace(), (group, weight) -> {
                                members.add(cell);
                                groups.add(group);
                                weights.add(weight);
                            });
                }
            }
        }
        int[] all = members.build().toArray();
        MemoryAccount.current().raiseTo(MemoryUse.OVERLAPS, 3 * BYTES_PER_ENTRY * all.length);
        cells = IntStream.range(0, all.length)
                .filter(i -> i == 0 || all[i] != all[i - 1])
                .map(i -> all[i])
                .toArray();
        counted = owned.build().toArray();
        cut(all, groups.build().toArray(), weights.build().toArray());
    }

    private void cut(int[] members, long[] groups, double[] weights) {
        for (int from = 0; from < members.length; from += ExpressionProgram.LENGTH) {
            int to = Math.min(members.length, from + ExpressionProgram.LENGTH);
            LongIndex met = new LongIndex();
            met.add(PatchGrouping.OUTSIDE);
            int[] sheet = new int[to - from];
            for (int entry = from; entry < to; entry++) {
                sheet[entry - from] = met.add(groups[entry]);
            }
            long[] local = new long[met.size()];
            Arrays.setAll(local, met::key);
            batches.add(new Batch(
                    Arrays.copyOfRange(members, from, to),
                    Arrays.copyOfRange(weights, from, to),
                    new LocalGroups(List.of(sheet), local)));
        }
    }

    List<Batch> batches() {
        return batches;
    }

    /** The cells that belong to any group of the chunk, ascending. */
    int[] cells() {
        return cells;
    }

    /** Those of them that this chunk, and no other, counts as scanned. */
    int[] counted() {
        return counted;
    }

    long bytesHeld() {
        return 512
                + 2L * Integer.BYTES * cells.length
                + BYTES_PER_ENTRY
                        * batches.stream()
                                .mapToLong(batch -> batch.cells.length)
                                .sum();
    }
}
