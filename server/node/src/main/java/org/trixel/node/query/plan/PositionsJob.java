package org.trixel.node.query.plan;

import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.job.Stage;
import org.trixel.job.group.StampRule;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.federation.Feature;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * A small job whose two entries are the latitudes and the longitudes of a curvilinear grid. The catalog does not have them,
 * since they are stored with the cells, so it reads them from one step. Every node chooses the same.
 */
public record PositionsJob(Dataset dataset, long stamp) {
    /**
     * Empty if none of the plan's datasets on that grid has a step.
     *
     * @param job the plan's own or one of its stages', whose driver has the grid
     */
    public static Optional<PositionsJob> of(JobPlan plan, Job job) {
        Geometry grid = job.driver().schema().geometry();
        return Stream.of(job.time(), TimeRange.ALWAYS)
                .flatMap(times -> plan.job()
                        .datasets()
                        .filter(dataset -> dataset.schema().geometry().equals(grid))
                        .flatMap(dataset ->
                                StoredSteps.firstOf(plan, dataset, times)
                                        .map(stamp -> new PositionsJob(dataset, stamp))
                                        .stream()))
                .findFirst();
    }

    /** No stage of a user can have this name. */
    static String nameFor(Geometry.CurvilinearGrid grid) {
        return "positions of %d x %d cells (%s)".formatted(grid.rows(), grid.columns(), grid.positionsSha256());
    }

    /** Its range holds whichever time a job takes the step to have. */
    public String text() {
        Calendar calendar = dataset.schema().calendar();
        TimeRange times = StampRule.ofStatistics(dataset.schema(), Feature.NEWEST_FORMAT)
                .timesOf(new TimeRange(stamp, stamp + 1));
        return "{from: '%1$s', time: ['%2$s', '%3$s'], group: {grid: '%1$s'}, compute: {north: min(lat), east: min(lon)}}"
                .formatted(dataset.name(), calendar.format(times.start()), calendar.format(times.end()));
    }

    Stage asStageOf(Job outer) {
        Job job = Job.bind(JobSpec.parse(text()).in(outer.formats()), null, _ -> Optional.of(dataset));
        return Stage.of("positions", job)
                .named(nameFor((Geometry.CurvilinearGrid) dataset.schema().geometry()));
    }
}
