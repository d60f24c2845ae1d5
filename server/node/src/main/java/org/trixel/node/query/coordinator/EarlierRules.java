package org.trixel.node.query.coordinator;

import java.util.List;
import java.util.stream.Stream;
import org.trixel.job.Job;
import org.trixel.job.LongitudeRange;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.group.StampRule;
import org.trixel.job.join.Join;
import org.trixel.model.federation.Feature;
import org.trixel.model.time.Calendar;
import org.trixel.node.query.plan.JobPlan;

/** Warns of a job whose snapshot is from before an upgrade, where that release's rules bear on the answer. */
final class EarlierRules {
    private EarlierRules() {}

    static List<String> warningsFor(JobPlan plan) {
        if (Feature.RULES_OF_LEAP_DAYS.isIn(plan.job().formats().ofSnapshot())) {
            return List.of();
        }
        return plan.withInputs().stream()
                .flatMap(EarlierRules::differences)
                .distinct()
                .map(difference -> ("Version %d keeps the rules of the earlier release, so %s. Versions from"
                                + " 'trixel upgrade finalize' on have the present rules.")
                        .formatted(plan.snapshot(), difference))
                .toList();
    }

    private static Stream<String> differences(JobPlan plan) {
        Job job = plan.job();
        Stream.Builder<String> found = Stream.builder();
        if (job.driver().schema().isNoleap()
                && job.grouping().stamps() != StampRule.AS_STAMPED
                && plan.beginsWithEndStamps(2 * Calendar.DAY_MILLIS)) {
            found.add("a mean or sum of '%s' that ends on 1 March of a leap year counts on 29 February"
                    .formatted(job.driver().name()));
        }
        if (!job.formats().isBeforeFormat9()) {
            return found.build();
        }
        if (LongitudeRange.isPassedBy(job)) {
            found.add("'lon' is compared with a longitude outside -180 to 180, which no cell has; write mod(lon, 360)");
        }
        if (job.spaceGroups() instanceof SpaceGroups.Regions regions
                && regions.index().hasDoubtfulTurn()) {
            found.add("a region's edge from longitude 180 to -180 is drawn right across the map");
        }
        if (job.formulas().pairsByMeaning()) {
            found.add("levels pair by their numbers, though their labels or units differ");
        }
        if (!job.formats().isBeforeFormat8()) {
            return found.build();
        }
        if (job.regridsLoneColumnBilinearly()) {
            found.add("bilinear regridding counts each cell of '%s' twice"
                    .formatted(job.driver().name()));
        }
        if (!job.formats().hasEarlierRules()) {
            if (job.grouping().stamps()
                            != StampRule.of(
                                    job.driver(),
                                    job.joins().stream().map(Join::dataset).toList(),
                                    job.formulas(),
                                    job.formats().ofSnapshot())
                    && plan.beginsWithEndStamps(0)) {
                found.add("the instants of '%s' count in the period that ends at them"
                        .formatted(job.driver().name()));
            }
            return found.build();
        }
        if (StampRule.of(
                                job.driver().schema(),
                                job.driverLayers(),
                                job.formats().ofSnapshot())
                        != StampRule.AS_STAMPED
                && plan.beginsWithEndStamps(0)) {
            found.add("the means and sums of '%s' that are stamped at their end count in the period after it"
                    .formatted(job.driver().name()));
        }
        if (job.spaceGroups() instanceof SpaceGroups.Regions regions
                && regions.index().reachesNorthPole()) {
            found.add("a region that ends at 90 N lacks the cells at the pole");
        }
        return found.build();
    }
}
