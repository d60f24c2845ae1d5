package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.oracle.BackupAudit;

/**
 * Plays {@link Scenario}s in which backups are taken during the storm. Their pieces must stay where they were, whatever is
 * compacted, collected, moved or split, and must go once the backups are released.
 */
public final class BackupSchedules {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final Requests requests;
    private final BackupAudit audit;

    BackupSchedules(Cluster cluster, Requests requests) {
        this.cluster = cluster;
        this.requests = requests;
        audit = new BackupAudit(cluster);
    }

    static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        Player.playEach(
                arguments,
                director -> new Scenario(
                                director, folder, Growth::drawWithSameMembers, (nemesis, _) -> nemesis.strike())
                        .playWithBackups());
    }

    void backUp() {
        cluster.world().dice().pick(cluster.members()).run(catalog -> {
            try {
                UUID id = UUID.randomUUID();
                catalog.backups().noteBegun(id, TIMEOUT);
                InterruptibleWaits.sleep(cluster.world().dice().millis(1, 2000));
                Runnable promise = audit.copyState();
                catalog.backups().noteTaken(id, TIMEOUT);
                promise.run();
            } catch (TrixelException _) {
                cluster.world().count("backup failed");
            }
        });
    }

    void checkAndRelease() {
        InterruptibleWaits.sleep(Duration.ofSeconds(40));
        audit.check();
        requests.make("release of backups", "", client -> client.backups().release());
    }
}
