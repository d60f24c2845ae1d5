package org.trixel.node.query.merge;

import java.time.Duration;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.scheduler.JobShare;
import org.trixel.protocol.v1.MergeRequest;

/**
 * The chunk that a merger is asked for, and on what terms.
 *
 * @param index into the job's list of chunks
 * @param timeout how long it may wait for tiles that no node scans
 * @param staysAtSite whether only the holders at the merger's site may be asked
 * @param packs whether its blocks are compressed
 */
record MergeOrder(JobPlan plan, int index, Duration timeout, boolean staysAtSite, boolean packs) {
    static MergeOrder of(JobPlan plan, MergeRequest request) {
        MergeOrder order = new MergeOrder(
                plan,
                request.getChunk(),
                Duration.ofMillis(request.getTimeoutMillis()),
                request.getStayAtSite(),
                request.getPack());
        return order.staysAtSite ? order.withoutWaiting() : order;
    }

    MergeOrder withoutWaiting() {
        return new MergeOrder(plan, index, Duration.ZERO, staysAtSite, packs);
    }

    JobShare share() {
        return plan.share(plan.estimate().cells());
    }
}
