package org.trixel.node.health;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * A stopping node's time as a lame duck: it hands over the catalog's lead, has new work sent elsewhere, and finishes the
 * calls of jobs that it has. This only saves others time, so whatever is not done soon is left to their failover.
 *
 * @param tellSite returns once the site gives this node no more work
 * @param handOver returns once it does not lead
 */
public record GracefulStop(Runnable tellSite, Runnable handOver, Runnable refuseJobs, BooleanSupplier hasJobs) {
    private static final Duration LIMIT = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofMillis(20);

    public void run() {
        refuseJobs.run();
        TaskGroup.tryEach(List.<Runnable>of(handOver, this::finishJobs), LIMIT, Runnable::run);
    }

    private void finishJobs() {
        tellSite.run();
        do {
            // A call may be on its way, and a last reply may not have left yet.
            InterruptibleWaits.sleep(PAUSE);
        } while (hasJobs.getAsBoolean());
        InterruptibleWaits.sleep(PAUSE);
    }
}
