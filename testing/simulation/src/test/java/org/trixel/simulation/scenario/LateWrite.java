package org.trixel.simulation.scenario;

import java.time.Duration;
import org.trixel.catalog.v1.Command;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.world.Dice;

/**
 * A scripted race: holds up a write until its client has died and a newer write has been acknowledged. The late write
 * must not overwrite the newer one. Random faults hardly ever produce this.
 */
record LateWrite(Cluster cluster, Requests requests, Users users) {
    private static final Duration TO_PROPOSE = Duration.ofSeconds(3);
    /** A node proposes again until its client's timeout is over. */
    private static final Duration TO_GIVE_UP = Duration.ofSeconds(21);

    private static final Duration TO_ARRIVE = Duration.ofSeconds(1);

    void play() {
        Dice dice = cluster.world().dice();
        boolean isIngest = dice.chance(0.7);
        Command.KindCase kind = isIngest ? users.kindOfCommit() : Command.KindCase.DELETE;
        Change late = isIngest ? Change.drawIngest(Archive.TRACK, dice) : Change.drawDelete(Archive.TRACK, dice);
        Runnable arrive = cluster.log().holdBack(kind);
        try (TaskGroup taskGroup = new TaskGroup(1)) {
            taskGroup.start(() -> users.change(late));
            InterruptibleWaits.sleep(TO_PROPOSE);
            requests.clients().forEach(requests::kill);
            taskGroup.awaitAll();
        }
        InterruptibleWaits.sleep(TO_GIVE_UP);
        cluster.log().stopHolding(kind);
        users.change(
                dice.chance(0.7) ? Change.drawIngest(Archive.TRACK, dice) : Change.drawDelete(Archive.TRACK, dice));
        long before = cluster.log().view().version();
        arrive.run();
        InterruptibleWaits.sleep(TO_ARRIVE);
        if (cluster.log().view().version() == before) {
            cluster.world().count("late write refused");
        }
    }
}
