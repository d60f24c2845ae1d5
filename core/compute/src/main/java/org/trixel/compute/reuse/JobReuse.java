package org.trixel.compute.reuse;

import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.trixel.compute.state.StatePlan;
import org.trixel.job.Job;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.group.StampRule;
import org.trixel.job.group.StepPeriods;

/** What all scans of one job share in order to use and leave summaries. Thread-safe. */
public final class JobReuse {
    /** A lane may hold a few scanners of the job at once, so one with long formulas goes without. */
    private static final int MAX_STEPS = 64;

    final Job job;
    final SummaryStore store;
    final ReusePolicy policy;
    final List<DayRecipe> dayRecipes;

    /** Of all that the job says, but for its range of time. */
    final HashCode digest;

    private JobReuse(Job job, SummaryStore store, ReusePolicy policy) {
        this.job = job;
        this.store = store;
        this.policy = policy;
        dayRecipes = DayRecipe.allOf(job);
        Map<String, Object> text = new TreeMap<>(job.toMap());
        text.keySet().removeAll(Set.of("time", "reuse"));
        digest = SummaryKeys.of(
                "tile",
                text,
                job.formats().hasEarlierRules(),
                job.notesOccupiedRegions(),
                job.spaceGroups() instanceof SpaceGroups.Regions regions ? regions.sha256() : "");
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
                // Whether such a job is refused is found only by a scan in its own periods.
                && stamps != StampRule.MIXED
                && stamps != StampRule.MIXED_IN_EQUAL_YEARS;
        return suits ? Optional.of(new JobReuse(job, store, policy)) : Optional.empty();
    }
}
