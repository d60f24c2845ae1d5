package org.trixel.node.query.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.job.Job;
import org.trixel.job.group.SpaceGroups;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.StoredSteps;

/**
 * The positions that the layout of a curvilinear result needs. The catalog does not have them, since they are stored
 * with the cells. So the coordinator first runs a small job at the same snapshot, which reads them from any one step.
 */
final class GridPositions {
    private final SpaceGroups.CurvilinearCells cells;

    /** The latitudes, and then the longitudes. */
    private final int[][] microdegrees;

    GridPositions(SpaceGroups.CurvilinearCells cells) {
        this.cells = cells;
        microdegrees = new int[2][(int) cells.count()];
        Stream.of(microdegrees).forEach(each -> Arrays.fill(each, ResultAxis.Curvilinear.NOWHERE));
    }

    /** The text of that job. Empty if none of the job's datasets on its grid has a step. */
    static Optional<String> jobFor(JobPlan plan) {
        Job job = plan.job();
        return Stream.of(job.time(), TimeRange.ALWAYS)
                .flatMap(times -> job.datasets()
                        .filter(dataset -> dataset.schema()
                                .geometry()
                                .equals(job.driver().schema().geometry()))
                        .flatMap(dataset ->
                                StoredSteps.anyOf(plan, dataset, times).map(stamp -> jobAt(dataset, stamp)).stream()))
                .findFirst();
    }

    /** A job may take the step to be a millisecond before its stamp. */
    private static String jobAt(Dataset dataset, long stamp) {
        Calendar calendar = dataset.schema().calendar();
        return "{from: '%1$s', time: ['%2$s', '%3$s'], group: {grid: '%1$s'}, compute: {north: min(lat), east: min(lon)}}"
                .formatted(dataset.name(), calendar.format(stamp - 1), calendar.format(stamp + 1));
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
