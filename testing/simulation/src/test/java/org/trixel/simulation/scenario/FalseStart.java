package org.trixel.simulation.scenario;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.trixel.catalog.v1.Command;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.simulation.machine.Cluster;

/**
 * A scripted race against a job's speculative start: an ingest commits after the job's first scans have begun, and
 * before its snapshot is written. Those scans must not count.
 *
 * @param isPeaceful whether the ingest is sure to come to its commit, so that the race can wait for that
 */
record FalseStart(Cluster cluster, boolean isPeaceful) {
    private static final Duration TO_REPLICATE = Duration.ofSeconds(2);
    /** With the next, less than early work is held for. */
    private static final Duration TO_SCAN = Duration.ofMillis(400);

    private static final Duration TO_COMMIT = Duration.ofMillis(150);

    void between(Runnable ingest, Runnable job) {
        Set<Long> snapshotsScanned = new HashSet<>();
        Runnable untap = cluster.sockets().tap((_, _, _, message) -> {
            if (message instanceof ScanRequest request && !request.getJob().getDetached()) {
                snapshotsScanned.add(request.getJob().getSnapshot());
            }
        });
        try (TaskGroup taskGroup = new TaskGroup(2)) {
            Runnable commit = cluster.log().holdBack(Command.KindCase.COMMIT);
            taskGroup.start(ingest);
            InterruptibleWaits.sleep(TO_REPLICATE);
            while (isPeaceful && !cluster.log().hasHeldBack(Command.KindCase.COMMIT)) {
                InterruptibleWaits.sleep(TO_COMMIT);
            }
            Runnable confirm = cluster.log().holdBack(Command.KindCase.CONFIRM);
            Runnable allowReads = cluster.log().refuseReads();
            taskGroup.start(job);
            InterruptibleWaits.sleep(TO_SCAN);
            commit.run();
            InterruptibleWaits.sleep(TO_COMMIT);
            confirm.run();
            allowReads.run();
            taskGroup.awaitAll();
        }
        untap.run();
        if (snapshotsScanned.size() > 1) {
            cluster.world().count("job begun again after an ingest");
        }
    }
}
