package org.trixel.compute.reuse;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.compute.state.StatePlan;
import org.trixel.job.Job;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.group.StampRule;
import org.trixel.job.group.Stations;
import org.trixel.job.group.StepPeriods;
import org.trixel.job.group.SwathCells;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;

/** What all scans of one job share in order to use and leave summaries. Thread-safe. */
public final class JobReuse {
    /** A lane may hold a few scanners of the job at once, so one with long formulas goes without. */
    private static final int MAX_STEPS = 64;

    final Job job;
    final SummaryStore store;
    final ReusePolicy policy;
    final List<DayRecipe> dayRecipes;

    /** Those of the recipes, and then that of their {@link Outliers}, if any. */
    final List<HashCode> dayDigests = new ArrayList<>();

    /** Of all that the job says, but for its range of time. */
    final HashCode digest;

    private final List<Supplier<Boolean>> coverings;

    private JobReuse(Job job, SummaryStore store, ReusePolicy policy) {
        this.job = job;
        this.store = store;
        this.policy = policy;
        dayRecipes = DayRecipe.allOf(job);
        dayRecipes.forEach(recipe -> dayDigests.add(recipe.digest()));
        dayRecipes.forEach(recipe -> recipe.outliers().ifPresent(dayDigests::add));
        coverings = job.joins().stream()
                .<Supplier<Boolean>>map(join -> Suppliers.memoize(() -> coversDriver(join)))
                .toList();
        Map<String, Object> text = new TreeMap<>(job.toMap());
        text.keySet().removeAll(Set.of("time", "reuse"));
        digest = SummaryKeys.of(
                "tile",
                text,
                job.formats().hasEarlierRules(),
                job.formats().isBeforeFormat8(),
                job.formats().isBeforeFormat9(),
                job.grouping().stamps(),
                job.notesOccupiedRegions(),
                checksumOfPlaces(job.spaceGroups()));
    }

    /** A job's text may give only the name of its GeoJSON file. */
    private static String checksumOfPlaces(SpaceGroups space) {
        return switch (space) {
            case SpaceGroups.Regions regions -> regions.sha256();
            case Stations stations -> stations.sha256();
            default -> "";
        };
    }

    /** True only if, at each step, either all of a rectilinear driver's cells have a partner in a join, or none has. */
    boolean failsOnlyWholeSteps(int join) {
        return coverings.get(join).get();
    }

    private boolean coversDriver(Join join) {
        if (!(join.match() instanceof Match.Cell
                && join.dataset().schema().geometry() instanceof RectilinearGrid partner
                && job.driver().schema().geometry() instanceof RectilinearGrid driver)) {
            return false;
        }
        GridExtents extents = GridExtents.of(partner);
        return IntStream.range(0, driver.rows()).allMatch(row -> extents.rowOf(driver.latitude(row)) >= 0)
                && IntStream.range(0, driver.columns())
                        .allMatch(column -> extents.columnOf(driver.longitude(column)) >= 0);
    }

    /** Empty if the job forbids it, or if a tile's partial depends on more than the stored cells in reach of the tile. */
    public static Optional<JobReuse> of(Job job, SummaryStore store, ReusePolicy policy) {
        StampRule stamps = job.grouping().stamps();
        boolean suits = job.mayReuse()
                && job.distinctSteps() <= MAX_STEPS
                && job.stages().isEmpty()
                && !job.hasRunningValues()
                && new StatePlan(job.aggregates()).ranks().isEmpty()
                && !(job.timeGroups() instanceof StepPeriods)
                && !(job.spaceGroups() instanceof SwathCells)
                // Whether such a job is refused is found only by a scan in its own periods.
                && !stamps.isMixed();
        return suits ? Optional.of(new JobReuse(job, store, policy)) : Optional.empty();
    }
}
