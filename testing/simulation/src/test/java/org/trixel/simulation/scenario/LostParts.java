package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import org.trixel.catalog.v1.Command;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.Partners;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.world.Host;

/** A script in which all disks are wiped as a bulk ingest commits. That proposal is lost, and its parts must be sent again. */
public final class LostParts {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    private LostParts() {}

    static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        Player.playEach(arguments, director -> play(director, folder));
    }

    private static void play(Host director, Path folder) {
        Cluster cluster = new Cluster(director, folder, 3);
        Users users = Users.of(cluster, new Requests(cluster));
        users.ingestInParts();
        InterruptibleWaits.sleep(PAUSE);
        users.create(Archive.RAIN);
        var _ = cluster.log().holdBack(Command.KindCase.COMMIT_PAGES);
        try (TaskGroup ingest = new TaskGroup(1)) {
            ingest.start(() -> users.change(
                    Change.drawIngest(Archive.RAIN, director.world().dice())));
            for (int wait = 0; wait < 20 && !cluster.log().hasHeldBack(Command.KindCase.COMMIT_PAGES); wait++) {
                InterruptibleWaits.sleep(PAUSE);
            }
            for (Machine machine : cluster.machines()) {
                Runnable restart = machine.stop(/* losesPower= */ true);
                machine.wipe();
                restart.run();
            }
            cluster.log().stopHolding(Command.KindCase.COMMIT_PAGES);
            ingest.awaitAll();
        }
        users.runAtNewest(new Question(Archive.RAIN, Partners.NONE, false, false, false, false, false));
    }
}
