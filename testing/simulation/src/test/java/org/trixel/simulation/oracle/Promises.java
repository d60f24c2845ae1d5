package org.trixel.simulation.oracle;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.result.JobId;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.simulation.clock.Clock;

/**
 * The oracle's model of retention: which versions, jobs and datasets must still be available. It goes by the
 * simulation's true time, and not by the catalog's own reckoning.
 */
public final class Promises {
    private static final Duration LOG_CLOCK_GRAIN = Duration.ofMillis(1);

    private record Job(JobRecord record, long renewedAt) {}

    private final CatalogView catalog;
    private final RetentionPolicy policy;
    private final List<Long> supersededAt = new ArrayList<>();
    private final Map<String, Job> jobs = new LinkedHashMap<>();
    private final Map<Archive, Long> lastAbsentAt = new EnumMap<>(Archive.class);
    private final Multiset<Long> tagged = HashMultiset.create();
    private final Set<Long> everTagged = new HashSet<>();
    private final Set<Archive> present = new HashSet<>();

    public Promises(CatalogView catalog, RetentionPolicy policy) {
        this.catalog = catalog;
        this.policy = policy;
    }

    public void note(Command entry) {
        if (catalog.version() > supersededAt.size()) {
            supersededAt.add(Clock.nanos);
        }
        for (Command.Job job : entry.getConfirm().getJobsList()) {
            catalog.job(new JobId(job.getRecord().getId()))
                    .ifPresent(record -> jobs.putIfAbsent(record.getId(), new Job(record, Clock.nanos)));
        }
        for (String id : entry.getConfirm().getRenewedList()) {
            jobs.computeIfPresent(id, (_, job) -> isKept(job) ? new Job(job.record(), Clock.nanos) : job);
        }
        for (Archive archive : Archive.values()) {
            if (catalog.dataset(archive.label()).isEmpty()) {
                present.remove(archive);
            } else if (present.add(archive)) {
                lastAbsentAt.put(archive, Clock.nanos);
            }
        }
    }

    /** From the acknowledgement of a tag, until what this returns is run. */
    public Runnable keepTagged(long version) {
        tagged.add(version);
        everTagged.add(version);
        return () -> tagged.remove(version);
    }

    /** Whether a new job may still ask for a version. */
    public boolean offers(long version) {
        return tagged.contains(version)
                || version >= supersededAt.size()
                || Clock.nanos - supersededAt.get((int) version)
                        < policy.versions().minus(LOG_CLOCK_GRAIN).toNanos();
    }

    /** Empty unless a job with such an id was confirmed. */
    public Optional<Boolean> keepsJob(Predicate<String> id) {
        return jobs.keySet().stream().filter(id).findFirst().map(jobs::get).map(this::isKept);
    }

    /** Whether the log has that job at that snapshot, or has had it for as long as it must. */
    public boolean allowsShowing(JobId id, long snapshot) {
        return catalog.job(id)
                .map(record -> record.getSnapshot() == snapshot)
                .orElseGet(() -> keepsJob(id.text()::equals).equals(Optional.of(false)));
    }

    public boolean exists(Archive archive) {
        return present.contains(archive);
    }

    public boolean wasAbsentSince(Archive archive, long nanos) {
        return !exists(archive) || requireNonNull(lastAbsentAt.get(archive)) >= nanos;
    }

    List<JobRecord> keptJobs() {
        return jobs.values().stream().filter(this::isKept).map(Job::record).toList();
    }

    private boolean isKept(Job job) {
        return Clock.nanos - job.renewedAt() <= policy.jobs().toNanos();
    }

    /** Such a version may be kept behind the horizon: for its tag, and then for the jobs that read it. */
    boolean wasTagged(long version) {
        return everTagged.contains(version);
    }
}
