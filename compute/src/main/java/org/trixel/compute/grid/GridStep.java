package org.trixel.compute.grid;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.eval.LayerTest;
import org.trixel.compute.eval.Program;
import org.trixel.compute.scan.DriverLayers;
import org.trixel.compute.state.Tally;
import org.trixel.job.expression.Expression;
import org.trixel.storage.piece.Layer;
import org.trixel.storage.piece.Patch;

/** Where a grid scan stands: one step of one driving patch, and the matching step of each partner. */
final class GridStep {
    private final DriverLayers layers = new DriverLayers();
    private final int[] partnerSteps;
    private List<PartnerGrid> partners = List.of();
    private GridLayout layout;
    private int step;

    GridStep(int joins) {
        partnerSteps = new int[joins];
    }

    void enter(GridLayout layout, Patch patch, List<PartnerGrid> partners) {
        this.layout = layout;
        this.partners = partners;
        layers.enter(patch);
    }

    void moveTo(int step, long time) {
        this.step = step;
        Arrays.setAll(partnerSteps, join -> partners.get(join).stepAt(time));
    }

    GridLayout layout() {
        return layout;
    }

    int step() {
        return step;
    }

    Layer driverLayer(int layer) {
        return layers.layer(layer);
    }

    void count(Tally tally) {
        int cells = layout.placement().cells().length;
        tally.addScanned(cells);
        for (int join = 0; join < partnerSteps.length; join++) {
            tally.addUnmatched(join, partnerSteps[join] == PartnerGrid.NO_STEP ? cells : layout.cellsOutside(join));
        }
    }

    /** Clears the cells of a row bitmap that fail a test of the driver's or a partner's value. */
    void narrow(int join, LayerTest test, long[] bitmap) {
        if (join == Expression.Value.DRIVER) {
            test.narrow(driverLayer(test.layer()), step, bitmap);
        } else {
            layout.rowMap(join).narrow(partners.get(join), partnerSteps[join], test, bitmap);
        }
    }

    /** Runs a program for the cells of a row bitmap. Writes their numbers, and returns how many there are. */
    int evaluate(Program program, long[] bitmap, int[] cells) {
        int count = layout.list(bitmap, cells);
        for (Program.Input input : program.inputs()) {
            if (!(input.expression() instanceof Expression.Value(var _, int join, int layer))) {
                DriverLayers.pick(layout.valuesOf(input.expression()), cells, count, input.values());
            } else if (join == Expression.Value.DRIVER) {
                layers.read(layer, step, cells, count, input.values());
            } else {
                layout.rowMap(join).gather(partners.get(join), partnerSteps[join], layer, bitmap, input.values());
            }
        }
        program.run(count);
        return count;
    }
}
