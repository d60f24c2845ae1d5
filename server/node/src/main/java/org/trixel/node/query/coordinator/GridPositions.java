package org.trixel.node.query.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.job.group.SpaceGroups;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.node.query.plan.PositionsJob;

/** The positions that the layout of a curvilinear result needs. The coordinator first runs a {@link PositionsJob} for them. */
final class GridPositions {
    private final SpaceGroups.CurvilinearCells cells;

    /** The latitudes, and then the longitudes. */
    private final int[][] microdegrees;

    GridPositions(SpaceGroups.CurvilinearCells cells) {
        this.cells = cells;
        microdegrees = new int[2][(int) cells.count()];
        Stream.of(microdegrees).forEach(each -> Arrays.fill(each, ResultAxis.Curvilinear.NOWHERE));
    }

    /** Takes a block of that job's result. */
    void add(ResultBlock block) {
        int first = (int) ((ResultBlock.Dense) block).firstGroup();
        for (int entry = 0; entry < microdegrees.length; entry++) {
            double[] degrees = block.values()[entry];
            for (int i = 0; i < degrees.length; i++) {
                if (!Double.isNaN(degrees[i])) {
                    microdegrees[entry][first + i] = Microdegrees.round(degrees[i]);
                }
            }
        }
    }

    ResultLayout addTo(ResultLayout layout) {
        List<ResultAxis> axes = new ArrayList<>(layout.axes());
        axes.set(axes.size() - 1, new ResultAxis.Curvilinear(cells.columns(), microdegrees[0], microdegrees[1]));
        return layout.withAxes(axes);
    }
}
