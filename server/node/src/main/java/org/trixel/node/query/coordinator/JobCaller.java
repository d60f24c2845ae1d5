package org.trixel.node.query.coordinator;

import org.trixel.model.dataset.DatasetId;
import org.trixel.protocol.v1.JobRecord;

/** The client on whose behalf a job is admitted. */
interface JobCaller {
    /** For work that this node does of its own accord, and shows to nobody. */
    JobCaller NODE = _ -> {};

    /** Refuses a dataset that the client may not read. It never waits, and any thread may call it. */
    void checkRead(DatasetId dataset);

    /** Is told of the job once it is confirmed, and before any of its result is sent. */
    default void admitted(JobRecord job) {}
}
