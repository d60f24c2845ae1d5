package org.trixel.simulation.scenario;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.trixel.catalog.v1.Command;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.rpc.Waits;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.simulation.machine.Cluster;

/** Commits an ingest after a job's scans have begun, and before its snapshot is written. Those scans must not count. */
record FalseStart(Cluster cluster) {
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
        try (Crew crew = new Crew(2)) {
            Runnable commit = cluster.log().holdBack(Command.KindCase.COMMIT);
            crew.start(ingest);
            Waits.sleep(TO_REPLICATE);
            Runnable confirm = cluster.log().holdBack(Command.KindCase.CONFIRM);
            crew.start(job);
            Waits.sleep(TO_SCAN);
            commit.run();
            Waits.sleep(TO_COMMIT);
            confirm.run();
            crew.awaitAll();
        }
        untap.run();
        if (snapshotsScanned.size() > 1) {
            cluster.world().count("job begun again after an ingest");
        }
    }
}
