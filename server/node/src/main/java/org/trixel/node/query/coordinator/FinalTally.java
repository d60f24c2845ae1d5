package org.trixel.node.query.coordinator;

import java.time.Duration;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.FetchRequest;

/**
 * Brings the count of a job's bytes up to date at the end of one {@code Fetch} call, by asking as few nodes as will do.
 * Only of a resumed job can any node have rows. A node has just failed then, and may keep a tally waiting, so that one
 * is taken while the job runs. For one thread.
 */
final class FinalTally implements AutoCloseable {
    /** After a longer job the tally is taken again, since the failed coordinator's work may have gone on for as long. */
    private static final Duration EARLY_TALLY_LASTS = Duration.ofSeconds(3);

    private final FetchRequest request;
    private final JobTrafficCounter traffic;
    private final TaskGroup early = new TaskGroup(1);
    private final IdleTimeout earlyTally = new IdleTimeout(EARLY_TALLY_LASTS);

    FinalTally(FetchRequest request, JobTrafficCounter traffic) {
        this.request = request;
        this.traffic = traffic;
        if (request.getIsResumed()) {
            early.start(traffic::tallyResumed);
        }
    }

    /** A result may be fetched in thousands of calls that name chunks, and those must not each cost a tally. */
    void take(boolean isHomeNear) {
        boolean isStale = earlyTally.isOver();
        early.awaitAll();
        if (request.getIsResumed()) {
            if (isStale) {
                traffic.tally();
            }
        } else if (request.getPart() == FetchRequest.Part.LAST || (!request.hasOnly() && !traffic.closeNamedGaps())) {
            if (isHomeNear) {
                traffic.tallyFromThisSite();
            } else {
                traffic.tally();
            }
        }
    }

    @Override
    public void close() {
        early.close();
    }
}
