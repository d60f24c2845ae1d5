package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.DiskAudit;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * Schedules in which nodes lose one of several disks, and run on. Most are {@link Scenario}s whose faults aim at the steps
 * that rest on receipts and proofs. In every third, the disks go between a write and its receipt.
 */
public final class LostDisks {
    /** Long enough for a node to register another start, and shorter than a first round of storing waits. */
    private static final Duration BEFORE_THE_RECEIPT = Duration.ofSeconds(3);

    private LostDisks() {}

    static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        Player.playEach(arguments, director -> {
            if (director.world().seed() % 3 == 0) {
                loseBeforeTheReceipts(director, folder);
            } else {
                new Scenario(director, folder, Growth::drawWithChangeOfMembers, Nemesis::loseDisksAt).play();
            }
        });
    }

    /** The {@link DiskAudit} fails the commit if it counts on a piece that has gone. */
    private static void loseBeforeTheReceipts(Host director, Path folder) {
        World world = director.world();
        Cluster cluster = new Cluster(director, folder);
        cluster.log().onEntry(new DiskAudit(cluster)::check);
        Requests requests = new Requests(cluster);
        Users users = Users.of(cluster, requests);
        InterruptibleWaits.sleep(Duration.ofSeconds(2));
        users.create(Archive.RAIN);
        List<Machine> machines = cluster.machines();
        long[] starts = machines.stream()
                .mapToLong(machine -> cluster.log().view().startsOf(machine.member()))
                .toArray();
        boolean[] hasLost = new boolean[machines.size()];
        for (int place = 0; place < machines.size(); place++) {
            Machine machine = machines.get(place);
            int its = place;
            machine.disk().afterNextPut(() -> {
                var _ = machine.loseOneDiskOf(1);
                hasLost[its] = true;
                InterruptibleWaits.sleep(BEFORE_THE_RECEIPT);
            });
        }
        requests.tolerateFailures(true);
        users.change(Change.drawIngest(Archive.RAIN, world.dice()));
        InterruptibleWaits.sleep(BEFORE_THE_RECEIPT);
        for (int place = 0; place < machines.size(); place++) {
            Machine machine = machines.get(place);
            if (hasLost[place]) {
                world.check(
                        cluster.log().view().startsOf(machine.member()) > starts[place],
                        "%s lost a disk, and its receipts still count",
                        machine.member());
                world.count("disk lost before a receipt");
            }
        }
    }
}
