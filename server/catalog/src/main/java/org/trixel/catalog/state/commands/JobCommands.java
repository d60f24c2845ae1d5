package org.trixel.catalog.state.commands;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DropTable;
import org.trixel.catalog.state.tables.JobListing;
import org.trixel.catalog.state.tables.JobTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.VersionHorizon;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.HeadOrBuilder;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.JobId;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.protocol.v1.JobRecord;

/**
 * Applies the confirmation of jobs. Confirming a job stores its record and fixes its snapshot, which is the newest
 * version at that place in the log unless the job asked for another. Any node can then run the job from that record. A
 * job is kept for the retention time by the log's clock, counted from its confirmation or its last renewal. Meanwhile
 * it <i>pins</i> its snapshot and its datasets, so that nothing that it can read is collected.
 */
public final class JobCommands {
    /**
     * How many expired jobs a confirmation forgets beyond one for each new job, so that a backlog shrinks without
     * holding up a write.
     */
    private static final int FORGOTTEN_AT_ONCE = 64;

    /** Every node stores every job. Those with large regions could otherwise fill all disks within their day. */
    public static final long MAX_BYTES_OF_LARGE_JOBS = 8L << 30;

    static final int MIN_LARGE_JOB_BYTES = 32 << 10;

    /** Keeps the cost of forgetting any one job small. */
    private static final int MAX_DATASETS = 1024;

    private JobCommands() {}

    /** Refuses a job that cannot be confirmed at its snapshot in this state. */
    public static void check(StoreReader store, HeadOrBuilder head, Map<String, Dataset> datasets, JobRecord job) {
        checkSize(head, job);
        SpentJobIds.check(store, new JobId(job.getId()));
        VersionHorizon.checkOffered(store, head, job.getSnapshot());
        for (String id : job.getDatasetsList()) {
            DropTable.checkExistedAt(
                    store, DatasetCommands.current(store, datasets, DatasetId.parse(id)), job.getSnapshot());
        }
    }

    private static void checkSize(HeadOrBuilder head, JobRecord job) {
        if (job.getDatasetsCount() > MAX_DATASETS) {
            throw new TrixelException(ErrorCode.LIMIT_EXCEEDED, "A job may read %d datasets at most.", MAX_DATASETS);
        }
        if (head.getBytesOfLargeJobs() + bytesIfLarge(job) > MAX_BYTES_OF_LARGE_JOBS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The jobs with over %d KiB of text and regions that the federation keeps fill their %d GiB. Simplify"
                            + " the regions, or wait until older jobs expire (see 'trixel retention').",
                    MIN_LARGE_JOB_BYTES >> 10,
                    MAX_BYTES_OF_LARGE_JOBS >> 30);
        }
    }

    public static long bytesIfLarge(JobRecord job) {
        return isLarge(job) ? job.getSerializedSize() : 0;
    }

    static boolean isLarge(JobRecord job) {
        return job.getSerializedSize() >= MIN_LARGE_JOB_BYTES;
    }

    /** Leaves out a job that is refused, without harm to those that share its write. */
    static long confirm(StateTransition transition, Map<String, Dataset> datasets, Command.Confirm confirm) {
        Head.Builder head = transition.head();
        Set<JobId> named = new HashSet<>();
        SharedRegions regions = new SharedRegions(transition);
        for (Command.Job job : confirm.getJobsList()) {
            if (!JobId.isValid(job.getRecord().getId())) {
                continue;
            }
            JobId id = new JobId(job.getRecord().getId());
            JobRecord sent = job.getPinned()
                    ? job.getRecord()
                    : job.getRecord().toBuilder().setSnapshot(head.getVersion()).build();
            if (named.add(id)
                    && JobTable.named(transition.store(), id).isEmpty()
                    && regions.areAtHandFor(sent)
                    && isAllowed(transition, datasets, sent)) {
                JobRecord record = regions.retain(sent);
                transition.pendingWrites().put(CatalogTable.JOBS.key.and(id), record);
                JobListing.add(transition, record);
                if (record.getSnapshot() < head.getVersion() && Feature.ATOMIC_SAVES.isIn(head.getFormat())) {
                    transition.pendingWrites().put(CatalogTable.JOB_BEGINNINGS.key.and(id), head.getVersion());
                }
                head.setBytesOfLargeJobs(head.getBytesOfLargeJobs() + bytesIfLarge(record));
                ReserveQuotas.chargeJobs(head, ReserveQuotas.bytesOf(record));
                pins(record).forEach(pin -> transition.pendingWrites().put(pin, new byte[0]));
                queue(transition, id, head.getClockMillis(), named.size());
            }
        }
        for (JobId id : confirm.getRenewedList().stream()
                .filter(JobId::isValid)
                .map(JobId::new)
                .toList()) {
            if (named.add(id)) {
                JobTable.named(transition.store(), id).ifPresent(job -> {
                    transition.pendingWrites().put(CatalogTable.JOB_RENEWALS.key.and(id), head.getClockMillis());
                    JobListing.noteHome(transition, job);
                });
            }
        }
        forgetOld(transition, regions, named, named.size() + FORGOTTEN_AT_ONCE);
        return head.getVersion();
    }

    static long cancel(StateTransition transition, JobId id) {
        JobTable.named(transition.store(), id).ifPresent(job -> {
            transition.pendingWrites().put(CatalogTable.CANCELLED_JOBS.key.and(id), new byte[0]);
            JobListing.markCancelled(transition, job);
            transition.noteAccessChanged();
        });
        return transition.head().getVersion();
    }

    /** Forgets expired jobs, up to a limit. Returns whether any job was due. */
    static boolean forgetOld(StateTransition transition, int limit) {
        return forgetOld(transition, new SharedRegions(transition), Set.of(), limit);
    }

    private static boolean forgetOld(
            StateTransition transition, SharedRegions regions, Collection<JobId> spared, int limit) {
        Head.Builder head = transition.head();
        RetentionPolicy policy = VersionHorizon.policy(head);
        long keptFrom =
                head.getClockMillis() - policy.jobs().plus(policy.jobSlack()).toMillis();
        // Running jobs need a moment to be renewed as often as a shorter retention asks.
        boolean isJustChanged = head.getExpiry().getChanges() > 0
                && head.getClockMillis() - head.getExpiry().getChangedMillis()
                        < policy.jobSlack().toMillis();
        if (isJustChanged || keptFrom <= head.getForgottenMillis()) {
            return false;
        }
        AtomicInteger met = new AtomicInteger();
        // Starting where the last call ended spares a walk over all that was removed before.
        StoreKey from = CatalogTable.JOB_AGES.key.and(head.getForgottenMillis());
        transition.store().scan(from, CatalogTable.JOB_AGES.key.and(keptFrom), (age, value) -> {
            JobId id = new JobId(new String(value, UTF_8));
            if (spared.contains(id)) {
                return false;
            }
            transition.pendingWrites().remove(age);
            transition.pendingWrites().remove(CatalogTable.JOB_RENEWALS.key.and(id));
            int place = -met.incrementAndGet();
            transition
                    .store()
                    .get(CatalogTable.JOB_RENEWALS.key.and(id))
                    .map(Longs::fromByteArray)
                    .filter(renewed -> renewed >= keptFrom)
                    .ifPresentOrElse(
                            renewed -> queue(transition, id, renewed, place), () -> forget(transition, regions, id));
            head.setForgottenMillis(age.numberFromEnd(2));
            return met.get() < limit && !transition.budget().isMaintenanceShareSpent();
        });
        return met.get() > 0;
    }

    private static boolean isAllowed(StateTransition transition, Map<String, Dataset> datasets, JobRecord job) {
        try {
            check(transition.store(), transition.head(), datasets, job);
            ReserveQuotas.checkJob(transition.head(), job);
            return true;
        } catch (TrixelException e) {
            if (!e.code().isRefusal() && e.code() != ErrorCode.DISK_FULL) {
                throw e;
            }
            return false;
        }
    }

    /** @param place sets it apart from the others that this entry queues */
    private static void queue(StateTransition transition, JobId id, long sinceMillis, int place) {
        StoreKey age = CatalogTable.JOB_AGES
                .key
                .and(sinceMillis)
                .and(transition.head().getIndex())
                .and(place);
        transition.pendingWrites().put(age, id.toString().getBytes(UTF_8));
    }

    private static void forget(StateTransition transition, SharedRegions regions, JobId id) {
        JobTable.named(transition.store(), id).ifPresent(job -> {
            regions.release(job);
            pins(job).forEach(transition.pendingWrites()::remove);
            Stream.of(
                            JobListing.keyOf(job),
                            CatalogTable.CANCELLED_JOBS.key.and(id),
                            CatalogTable.JOB_BEGINNINGS.key.and(id))
                    .filter(row -> Feature.JOB_LISTS.isIn(transition.head().getFormat())
                            && transition.store().get(row).isPresent())
                    .forEach(transition.pendingWrites()::remove);
            ReserveQuotas.chargeJobs(transition.head(), -ReserveQuotas.bytesOf(job));
            transition.head().setBytesOfLargeJobs(transition.head().getBytesOfLargeJobs() - bytesIfLarge(job));
        });
        transition.pendingWrites().remove(CatalogTable.JOBS.key.and(id));
        SpentJobIds.add(transition, id);
    }

    private static List<StoreKey> pins(JobRecord job) {
        return job.getDatasetsList().stream()
                .map(dataset -> CatalogTable.SNAPSHOT_PINS
                        .key
                        .and(dataset)
                        .and(job.getSnapshot())
                        .and(job.getId()))
                .toList();
    }
}
