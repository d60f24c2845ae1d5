package org.trixel.job.text;

import org.trixel.model.federation.Feature;

/**
 * The catalog's formats that bear on a job. A snapshot keeps the rules under which it was made, so that it has one
 * answer, whichever release a node runs.
 *
 * @param ofSnapshot the format in which the job's snapshot was made
 * @param ofPartials one that every node could run when the job was submitted
 * @param isGrandfathered whether it is a confirmed job that release 517434b7 may have admitted, so that no later refusal applies
 */
public record JobFormats(int ofSnapshot, int ofPartials, boolean isGrandfathered) {
    public static final JobFormats NEWEST = new JobFormats(Integer.MAX_VALUE, Integer.MAX_VALUE, false);

    /** Whether a snapshot of this format takes every step as stamped, and gives a centre at 90 N to the side north of it. */
    public static boolean hasEarlierRules(int format) {
        return !Feature.RULES_OF_STAMPS.isIn(format);
    }

    public boolean hasEarlierRules() {
        return hasEarlierRules(ofSnapshot);
    }

    /** Whether bilinear regridding counts a zonal mean's cells twice, some instants move with the means beside them, and a hole outside its polygon adds to it. */
    public boolean isBeforeFormat8() {
        return !Feature.RULES_OF_HOLES.isIn(ofSnapshot);
    }

    /** Whether the snapshot keeps the rules of release 0.3.0 or earlier, which docs/operations/upgrades.md lists. */
    public boolean isBeforeFormat9() {
        return !Feature.RULES_OF_LABELS.isIn(ofSnapshot);
    }

    /** Refuses what only a snapshot with the rules of format 9 can answer. */
    public void requireFormat9(JobField place, String feature) {
        if (isBeforeFormat9()) {
            throw place.refusal(
                    "%s needs a version from 'trixel upgrade finalize' on. Finish the upgrade, or read a later snapshot.",
                    feature);
        }
    }

    public boolean mayCutSpaceFirst() {
        return Feature.NEWER_PARTIALS.isIn(ofPartials);
    }

    public boolean partialsNameRegions() {
        return Feature.NEWER_PARTIALS.isIn(ofPartials);
    }
}
