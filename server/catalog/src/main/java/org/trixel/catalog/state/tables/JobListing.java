package org.trixel.catalog.state.tables;

import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.JobHomeRecord;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.v1.JobList;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.JobStatus;

/**
 * What the catalog keeps so that jobs can be listed: a row for each job that is detached or cancelled, and the nodes at which
 * each user has lately begun any. Those nodes know the rest. So a job that is simply run writes nothing here, but for its
 * user's first at a node in an hour.
 */
public final class JobListing {
    private static final long HOME_RENEWAL_MILLIS = 3_600_000;

    private JobListing() {}

    public static String userOf(JobRecord job) {
        return job.getHasFormat7() ? UserNames.userOf(job.getUser()) : UserNames.SHARED;
    }

    /** For anyone but an operator. */
    public static void checkMayCancel(String user, JobRecord job) {
        if (!userOf(job).equals(user)) {
            throw new TrixelException(
                    ErrorCode.FORBIDDEN,
                    "Job %s is another user's. Only they or an operator may cancel it.",
                    job.getId());
        }
    }

    /** @param index of a log entry from about when it was confirmed */
    public static JobList.Entry entryOf(JobRecord job, long index) {
        return JobList.Entry.newBuilder()
                .setJob(job.getId())
                .setUser(userOf(job))
                .setSnapshot(job.getSnapshot())
                .setDetached(job.getDetached())
                .setIndex(index)
                .build();
    }

    public static StoreKey keyOf(JobRecord job) {
        return CatalogTable.LISTED_JOBS.key.and(userOf(job)).and(job.getId());
    }

    public static void add(StateTransition transition, JobRecord job) {
        if (transition.hasUsers() && job.getDetached()) {
            transition
                    .pendingWrites()
                    .put(keyOf(job), entryOf(job, transition.head().getIndex()));
        }
        noteHome(transition, job);
    }

    public static void noteHome(StateTransition transition, JobRecord job) {
        long now = transition.head().getClockMillis();
        StoreKey key = CatalogTable.JOB_HOMES.key.and(userOf(job)).and(job.getHome());
        if (transition.hasUsers()
                && transition
                        .store()
                        .get(key, JobHomeRecord.parser())
                        .filter(home -> now - home.getClockMillis() < HOME_RENEWAL_MILLIS)
                        .isEmpty()) {
            transition
                    .pendingWrites()
                    .put(
                            key,
                            JobHomeRecord.newBuilder()
                                    .setNode(job.getHome())
                                    .setClockMillis(now)
                                    .build());
        }
    }

    public static void markCancelled(StateTransition transition, JobRecord job) {
        JobList.Entry entry = transition
                .store()
                .get(keyOf(job), JobList.Entry.parser())
                .orElseGet(() -> entryOf(job, transition.head().getIndex()));
        transition
                .pendingWrites()
                .put(
                        keyOf(job),
                        entry.toBuilder().setState(JobStatus.State.CANCELLED).build());
    }

    /** At least the nodes that took a job that is still kept: one of a user's, or else anyone's. */
    public static SortedSet<String> homes(StoreReader store, Head head, Optional<String> user) {
        RetentionPolicy policy = VersionHorizon.policy(head);
        long since =
                head.getClockMillis() - policy.jobs().plus(policy.jobSlack()).toMillis() - HOME_RENEWAL_MILLIS;
        StoreKey prefix = user.map(CatalogTable.JOB_HOMES.key::and).orElse(CatalogTable.JOB_HOMES.key);
        SortedSet<String> homes = new TreeSet<>();
        store.scan(prefix, prefix.end(), (_, row) -> {
            JobHomeRecord home = KeyValueStore.parse(row, JobHomeRecord.parser());
            if (home.getClockMillis() >= since) {
                homes.add(home.getNode());
            }
            return true;
        });
        return homes;
    }
}
