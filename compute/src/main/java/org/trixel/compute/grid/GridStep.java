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
    private final int[] cellsOutside;
    private List<PartnerGrid> partners = List.of();
    private GridLayout layout;
    private long[] window;
    private int cellCount;
    private int step;

    GridStep(int joins) {
        partnerSteps = new int[joins];
        cellsOutside = new int[joins];
    }

    /** Turns to some of a layout's cells in the chunk. */
    void enter(GridLayout layout, long[] window, List<PartnerGrid> partners) {
        this.layout = layout;
        this.partners = partners;
        this.window = window;
        cellCount = Arrays.stream(window).mapToInt(Long::bitCount).sum();
        Arrays.setAll(cellsOutside, join -> layout.rowMap(join).countOutside(window));
    }

    void enter(Patch patch) {
        layers.enter(patch);
    }

    /** Lets go of the partners' caches, since a scan may wait long for its next tile. */
    void leaveTile() {
        partners = List.of();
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

    /** Counts the window's cells as scanned at this step, and writes their row bitmap. */
    void visit(Tally tally, long[] bitmap) {
        tally.addScanned(cellCount);
        for (int join = 0; join < partnerSteps.length; join++) {
            tally.addUnmatched(join, partnerSteps[join] == PartnerGrid.NO_STEP ? cellCount : cellsOutside[join]);
        }
        System.arraycopy(window, 0, bitmap, 0, window.length);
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
