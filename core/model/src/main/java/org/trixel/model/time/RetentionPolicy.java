package org.trixel.model.time;

import java.time.Duration;
import java.util.Optional;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * How long a federation keeps superseded versions and confirmed jobs. Both times are minimums: an outage of the catalog
 * adds to them.
 *
 * @param versions how long a version can be read after the next one was made
 * @param jobs how long a job can be fetched after it was confirmed
 */
public record RetentionPolicy(Duration versions, Duration jobs) {
    /** A century: for ever, but short of overflowing a count of nanoseconds. */
    private static final Duration MAX_TIME = Duration.ofDays(36_500);

    public static final RetentionPolicy DEFAULT = new RetentionPolicy(Duration.ofDays(7), Duration.ofDays(1));

    private static final Duration MIN_SLACK = Duration.ofSeconds(5);
    private static final int SLACK_SHARE = 12;
    private static final int RENEWALS_IN_SLACK = 4;

    public RetentionPolicy {
        if (versions.toSeconds() < 1 || jobs.toSeconds() < 1) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Versions and jobs must be kept for at least 1s.");
        }
        if (versions.compareTo(MAX_TIME) > 0 || jobs.compareTo(MAX_TIME) > 0) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Versions and jobs can be kept for at most %dd.", MAX_TIME.toDays());
        }
    }

    /** Replaces the times that are given, and keeps the others. */
    public RetentionPolicy with(Optional<Duration> otherVersions, Optional<Duration> otherJobs) {
        return new RetentionPolicy(otherVersions.orElse(versions), otherJobs.orElse(jobs));
    }

    /** A job is kept this much longer than promised, so that a fetch at the last moment has time to renew it. */
    public Duration jobSlack() {
        Duration share = jobs.dividedBy(SLACK_SHARE);
        return share.compareTo(MIN_SLACK) > 0 ? share : MIN_SLACK;
    }

    /** How often a job that is being computed is to be renewed. */
    public Duration jobRenewal() {
        return jobSlack().dividedBy(RENEWALS_IN_SLACK);
    }
}
