package org.trixel.compute.plain;

import java.util.Arrays;
import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.match.PartnerReader;
import org.trixel.job.join.Join;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.Patch;

/** The {@link PartnerReader}s of a join that searches for its partners, and so gathers all their layers at once. */
final class GatheredPartners {
    private final int[] layers;

    /** By the join's layer, and by place in the list of cells. */
    private final double[][] gathered;

    private final int[] placeOfCell = new int[Patch.MAX_CELLS];

    GatheredPartners(Join join) {
        layers = join.layers();
        MemoryAccount.current().add(MemoryUse.FORMULAS, (long) layers.length * Double.BYTES * Patch.MAX_CELLS);
        gathered = new double[layers.length][Patch.MAX_CELLS];
    }

    /** Valid until the next one is used. */
    PartnerReader readerOf(JoinMatcher.Partners partners) {
        return new PartnerReader() {
            @Override
            public int moveTo(int step, int[] cells) {
                for (int place = 0; place < cells.length; place++) {
                    placeOfCell[cells[place]] = place;
                }
                return partners.gather(step, cells, cells.length, gathered);
            }

            @Override
            public void read(int layer, int[] cells, int count, double[] values) {
                double[] column = gathered[Arrays.binarySearch(layers, layer)];
                for (int i = 0; i < count; i++) {
                    values[i] = column[placeOfCell[cells[i]]];
                }
            }
        };
    }
}
