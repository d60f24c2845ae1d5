package org.trixel.compute.grid;

import org.trixel.compute.eval.LayerCondition;

/** A {@link GridFilter} for a condition on one of the driver's layers. It reads no block whose bounds show that all cells pass. */
final class DriverFilter implements GridFilter {
    private final LayerCondition test;
    private long patchNumber = -1;
    private boolean allPass;

    DriverFilter(LayerCondition test) {
        this.test = test;
    }

    @Override
    public void narrow(GridStep at, long[] cells) {
        if (patchNumber != at.patchNumber()) {
            patchNumber = at.patchNumber();
            allPass = !test.value().isSelectedPerVisit() && test.holdsThroughout(at.boundsOf(test.value()));
        }
        if (!allPass) {
            test.narrow(at.driver(test.value()).layer(), at.step(), cells);
        }
    }
}
