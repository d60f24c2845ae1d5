package org.trixel.node.query.coordinator;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.List;
import org.trixel.catalog.state.RetentionRegistry;
import org.trixel.model.result.JobId;
import org.trixel.node.scheduler.PeriodicTask;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Renews, in the catalog, the leases of the jobs that this node is coordinating. A job's lease pins its snapshot, so
 * that garbage collection removes nothing that the job reads, however long it runs. Thread-safe.
 */
public final class JobLeaseRenewer implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration CATALOG_WAIT = Duration.ofSeconds(5);

    private final RetentionRegistry retentionRegistry;
    private final Multiset<JobId> running = ConcurrentHashMultiset.create();
    private final Stopwatch sinceRenewal = new Stopwatch();
    private final PeriodicTask periodicTask;

    public JobLeaseRenewer(RetentionRegistry retentionRegistry) {
        this.retentionRegistry = retentionRegistry;
        this.periodicTask = new PeriodicTask("renew-jobs", PAUSE, this::renewIfDue);
    }

    interface Run extends AutoCloseable {
        @Override
        void close();
    }

    Run begin(JobId job) {
        running.add(job);
        return () -> running.remove(job);
    }

    private void renewIfDue() {
        if (sinceRenewal.elapsed().compareTo(retentionRegistry.state().policy().jobRenewal()) >= 0) {
            List<JobId> jobs = running.elementSet().stream().sorted().toList();
            if (!jobs.isEmpty()) {
                retentionRegistry.renew(jobs, CATALOG_WAIT);
            }
            sinceRenewal.restart();
        }
    }

    @Override
    public void close() {
        periodicTask.close();
    }
}
