package org.trixel.catalog.state;

import java.time.Duration;
import java.util.Collection;
import java.util.UUID;
import org.trixel.catalog.state.commands.JobCommands;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.state.tables.BackupHolds;
import org.trixel.catalog.state.tables.JobTable;
import org.trixel.catalog.state.tables.SaveTable;
import org.trixel.catalog.state.tables.TagTable;
import org.trixel.catalog.state.tables.VersionHorizon;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.JobId;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.RestoreRequest;

/**
 * The catalog's side of retention and garbage collection. It reads and sets how long versions and jobs are kept, renews
 * running jobs, drops datasets, and proposes the entries that remove what has expired. Reads may be behind the log.
 * Writes behave as those of {@code Catalog} do. Thread-safe.
 */
public final class RetentionRegistry {
    /**
     * The retention policy, and the range of versions that it leaves readable.
     *
     * @param changes how often the policy has been set
     * @param oldestVersion the first that a new job may ask for
     */
    public record State(RetentionPolicy policy, long changes, long oldestVersion, long newestVersion) {}

    private final KeyValueStore store;
    private final StateView view;
    private final CommandLog log;

    RetentionRegistry(KeyValueStore store, StateView view, CommandLog log) {
        this.store = store;
        this.view = view;
        this.log = log;
    }

    public State state() {
        Head head = view.head();
        return new State(
                VersionHorizon.policy(head),
                head.getExpiry().getChanges(),
                head.getExpiry().getOldestVersion(),
                head.getVersion());
    }

    /** Refuses a job whose snapshot is future or expired, or one of whose datasets has been dropped. */
    public void check(JobRecord job) {
        JobCommands.check(store, view.head(), view.datasetsByName(), job);
    }

    /** Whether anything is waiting for time to pass. If not, the log's clock may as well stand still. */
    public boolean isWaiting() {
        Head head = view.head();
        return head.getExpiry().getCollectedFrom() <= head.getVersion()
                || view.hasDropsToClear()
                || new SaveTable(store).hasUnsaved()
                || BackupHolds.areInUse(head)
                || !TagTable.untaggedVersions(store).isEmpty()
                || JobTable.isAnyKept(store, head);
    }

    /**
     * Sets the policy, by compare-and-set: refuses if it has been set to something else since {@code State.changes} was
     * {@code changesSeen}.
     */
    public void setPolicy(RetentionPolicy policy, long changesSeen, Duration timeout) {
        Command.ChangeRetention.Builder retain = Command.ChangeRetention.newBuilder()
                .setVersionsMillis(policy.versions().toMillis())
                .setJobsMillis(policy.jobs().toMillis())
                .setChangesSeen(changesSeen);
        log.write(Command.newBuilder().setChangeRetention(retain).build(), timeout);
    }

    /**
     * Returns the version from which the dataset is gone, which is the same for a repeat. Refuses with
     * {@code WRITE_CONFLICT} if it was ingested into, or dropped and created again, after the version that the client
     * has seen.
     */
    public long drop(UUID request, String name, long seenVersion, Duration timeout) {
        return drop(request, name, seenVersion, false, timeout);
    }

    /** @param purge whether it is not to be kept for {@link #restore}, as none is in an earlier format */
    public long drop(UUID request, String name, long seenVersion, boolean purge, Duration timeout) {
        Command.Drop.Builder drop = Command.Drop.newBuilder()
                .setPurge(purge && Feature.RESTORABLE_DROPS.isIn(view.format()))
                .setRequest(request.toString())
                .setName(name)
                .setSeenVersion(seenVersion);
        return log.write(Command.newBuilder().setDrop(drop).build(), timeout);
    }

    /** Returns the version from which the dataset is back, which is the same for a repeat. */
    public long restore(RestoreRequest request, Duration timeout) {
        Command.Restore.Builder restore = Command.Restore.newBuilder()
                .setRequest(request.getId())
                .setName(request.getDataset())
                .setSeenVersion(request.getSeenVersion())
                .setDroppedIn(request.getDroppedIn());
        return log.write(Command.newBuilder().setRestore(restore).build(), timeout);
    }

    /** Keeps jobs as long as if they had been confirmed now. One that has been forgotten stays so. */
    public void renew(Collection<JobId> jobs, Duration timeout) {
        Command.Confirm.Builder confirm = Command.Confirm.newBuilder()
                .addAllRenewed(jobs.stream().map(JobId::toString).toList());
        log.write(Command.newBuilder().setConfirm(confirm).build(), timeout);
    }

    /**
     * Moves the log's clock, and removes a bounded amount of what has expired by it. The proposer has no say in what
     * that is. Returns whether there is more.
     */
    public boolean collect(Duration timeout) {
        Command command = Command.newBuilder()
                .setCollect(Command.CollectGarbage.getDefaultInstance())
                .build();
        return log.write(command, timeout) > 0;
    }
}
