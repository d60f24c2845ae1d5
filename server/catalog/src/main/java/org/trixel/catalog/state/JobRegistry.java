package org.trixel.catalog.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.Command;
import org.trixel.model.result.JobId;
import org.trixel.protocol.v1.JobList;

/**
 * Lists the jobs that a user has submitted, and cancels jobs. Reads may be behind the log. Writes behave as those of
 * {@code Catalog} do. Thread-safe.
 */
public final class JobRegistry {
    private static final int JOBS_A_PAGE = 1000;

    private final KeyValueStore store;
    private final CommandLog log;

    JobRegistry(KeyValueStore store, CommandLog log) {
        this.store = store;
        this.log = log;
    }

    /** The next page of a user's detached jobs, in order of id. The first follows the empty id. */
    public List<JobList.Entry> submittedBy(String user, String afterId) {
        StoreKey prefix = CatalogTable.SUBMITTED_JOBS.key.and(user);
        List<JobList.Entry> page = new ArrayList<>();
        store.scan(prefix.and(afterId).end(), prefix.end(), (_, row) -> {
            page.add(KeyValueStore.parse(row, JobList.Entry.parser()));
            return page.size() < JOBS_A_PAGE;
        });
        return page;
    }

    /** Does nothing to a job that has been forgotten, or cancelled before. */
    public void cancel(JobId job, Duration timeout) {
        log.write(Command.newBuilder().setCancelJob(job.text()).build(), timeout);
    }
}
