package org.trixel.node.query.coordinator;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.JobRecord;

/** The lines of a node's log that tell who ran a job, and how it went. Each has the job's id and its user. */
final class JobLog {
    private static final Logger LOG = LoggerFactory.getLogger(JobLog.class);

    private JobLog() {}

    static void confirmed(JobRecord job) {
        note(job, "reads version " + job.getSnapshot() + " of " + String.join(", ", job.getDatasetsList()));
    }

    /** Runs one fetch. Of those for a part of the result there are many, so only their failures are logged. */
    static void fetching(JobRecord job, FetchRequest request, Runnable fetch) {
        Stopwatch time = new Stopwatch();
        try {
            fetch.run();
        } catch (RuntimeException e) {
            note(job, "was not delivered: " + e.getMessage());
            throw e;
        }
        if (!request.hasOnly()) {
            note(job, "was fetched from this node in " + time.elapsed().toMillis() + " ms");
        }
    }

    /** A user's name and a job's words are a client's, and must not pass for a line of their own. */
    static void note(JobRecord job, String what) {
        LOG.info("{}", ("Job " + job.getId() + " of user '" + job.getUser() + "' " + what).replace('\n', ' '));
    }
}
