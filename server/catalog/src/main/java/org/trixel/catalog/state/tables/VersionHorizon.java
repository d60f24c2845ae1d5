package org.trixel.catalog.state.tables;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Collection;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Expiry;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.HeadOrBuilder;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Durations;
import org.trixel.model.time.RetentionPolicy;

/**
 * The low watermarks of garbage collection, which say which versions are kept. The <i>oldest version</i> is the first
 * that a new job may ask for, and depends only on age and the retention policy. The <i>horizon</i> follows it as far as
 * the snapshots of kept jobs allow, and no version before the horizon can be read, unless the {@link TagTable} keeps it. Both move only forward, by the log's
 * clock and in log entries, so no job can be confirmed at a version that is being collected.
 */
public final class VersionHorizon {
    private static final int VERSIONS_AT_ONCE = 8192;

    private VersionHorizon() {}

    public static RetentionPolicy policy(HeadOrBuilder head) {
        Expiry expiry = head.getExpiry();
        return expiry.getChanges() == 0
                ? RetentionPolicy.DEFAULT
                : new RetentionPolicy(
                        Duration.ofMillis(expiry.getVersionsMillis()), Duration.ofMillis(expiry.getJobsMillis()));
    }

    /**
     * Sets the retention policy. A repeat that comes late must not undo a later change: a shorter time would remove
     * data for good.
     */
    public static long changeRetention(StateTransition transition, Command.ChangeRetention retain) {
        RetentionPolicy wanted = new RetentionPolicy(
                Duration.ofMillis(retain.getVersionsMillis()), Duration.ofMillis(retain.getJobsMillis()));
        Head.Builder head = transition.head();
        if (retain.getChangesSeen() == head.getExpiry().getChanges()) {
            head.getExpiryBuilder()
                    .setVersionsMillis(retain.getVersionsMillis())
                    .setJobsMillis(retain.getJobsMillis())
                    .setChanges(retain.getChangesSeen() + 1)
                    .setChangedMillis(head.getClockMillis());
        } else if (!wanted.equals(policy(head))) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Someone else changed the retention meanwhile. Look at it, and try again.");
        }
        return head.getVersion();
    }

    /**
     * Advances both watermarks, and returns whether it stopped short. Jobs that this entry forgets hold the horizon
     * back until the next entry.
     */
    public static boolean advance(StateTransition transition, Collection<DatasetId> datasets) {
        Expiry.Builder expiry = transition.head().getExpiryBuilder();
        long madeBy = transition.head().getClockMillis()
                - policy(transition.head()).versions().toMillis();
        long limit = VersionGaps.after(transition.head(), expiry.getOldestVersion()) - 1 + VERSIONS_AT_ONCE;
        transition
                .store()
                .scan(
                        CatalogTable.VERSION_AGES.key.and(expiry.getOldestVersion() + 1),
                        CatalogTable.VERSION_AGES.key.and(limit + 1),
                        (key, made) -> {
                            if (Longs.fromByteArray(made) > madeBy) {
                                return false;
                            }
                            // This one superseded the one before it long enough ago.
                            expiry.setOldestVersion(key.numberFromEnd(0));
                            transition.pendingWrites().remove(key);
                            return true;
                        });
        long horizon = expiry.getOldestVersion();
        for (DatasetId dataset : datasets) {
            horizon = JobTable.oldestSnapshot(transition.store(), dataset, expiry.getHorizon(), horizon)
                    .orElse(horizon);
        }
        expiry.setHorizon(horizon);
        return expiry.getOldestVersion() == limit;
    }

    /** Refuses a snapshot that a new job may not ask for. */
    public static void checkOffered(StoreReader store, HeadOrBuilder head, long snapshot) {
        if (snapshot < 0 || snapshot > head.getVersion()) {
            throw new TrixelException(
                    ErrorCode.UNKNOWN_SNAPSHOT,
                    "There is no version %d; the newest is %d. Leave out --snapshot to read that.",
                    snapshot,
                    head.getVersion());
        }
        VersionGaps.checkOutside(head, snapshot);
        if (snapshot < head.getExpiry().getOldestVersion() && TagTable.tagsOn(store, snapshot) == 0) {
            throw expired(head, snapshot);
        }
    }

    /** Refuses a snapshot some of whose batches may have gone. */
    public static void checkKept(StoreReader store, HeadOrBuilder head, long snapshot) {
        if (snapshot < head.getExpiry().getHorizon() && !TagTable.isKept(store, snapshot)) {
            throw expired(head, snapshot);
        }
    }

    private static TrixelException expired(HeadOrBuilder head, long snapshot) {
        return new TrixelException(
                ErrorCode.EXPIRED_SNAPSHOT,
                "Version %d has expired: versions are kept for %s after they are superseded. Read one from %d to %d.",
                snapshot,
                Durations.format(policy(head).versions().toMillis()),
                head.getExpiry().getOldestVersion(),
                head.getVersion());
    }
}
