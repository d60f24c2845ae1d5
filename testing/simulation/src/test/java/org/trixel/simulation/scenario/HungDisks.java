package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Disk;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * Scripts in which disks hang for good under nodes that answer pings, and the others must do without them. Random faults
 * end, so those would pass if everybody just waited.
 */
public final class HungDisks {
    /** The timeout of the requests, with a little for the last wait. */
    private static final Duration MAX_INGEST = Duration.ofSeconds(26);

    private static final Duration MAX_REPAIR = Duration.ofMinutes(2);

    private final World world;
    private final Cluster cluster;
    private final Requests requests;
    private final Users users;

    private HungDisks(Host director, Path folder) {
        world = director.world();
        cluster = new Cluster(director, folder);
        requests = new Requests(cluster);
        users = Users.of(cluster, requests);
    }

    static void main(String[] arguments) {
        Player.playEach(arguments, director -> new HungDisks(director, Path.of(arguments[0])).play());
    }

    private void play() {
        InterruptibleWaits.sleep(Duration.ofSeconds(2));
        users.create(Archive.RAIN);
        ingest();
        if (world.dice().chance(0.5)) {
            ingestBesideThem();
        } else {
            repairBesideThem();
        }
    }

    private void ingestBesideThem() {
        List<Machine> oneAtEachSite = cluster.initialMembers().sites().stream()
                .map(site -> world.dice().pick(cluster.machinesAt(site)))
                .toList();
        during(oneAtEachSite, Disk::hang, this::ingest);
        during(cluster.machinesAt("a"), Disk::hang, this::ingest);
        // For longer than a first round waits.
        during(cluster.machines(), disk -> disk.slowDown(Duration.ofSeconds(7)), this::ingest);
        requests.tolerateFailures(true);
        Stopwatch time = new Stopwatch();
        during(cluster.machines(), Disk::hang, this::ingest);
        world.check(time.elapsed().compareTo(MAX_INGEST) < 0, "An ingest took %s to fail", time.elapsed());
        world.count("ingests beside hung disks");
    }

    private void repairBesideThem() {
        Machine wiped = cluster.machinesAt("a").getLast();
        var before = wiped.disk().keys();
        cluster.machinesAt("a").stream()
                .filter(machine -> machine != wiped)
                .forEach(machine -> machine.disk().hang());
        Runnable restart = wiped.stop(false);
        wiped.wipe();
        restart.run();
        for (IdleTimeout time = new IdleTimeout(MAX_REPAIR);
                !wiped.disk().keys().containsAll(before); ) {
            world.check(!time.isOver(), "Repair waits for a hung disk");
            InterruptibleWaits.sleep(Duration.ofSeconds(1));
        }
        if (!before.isEmpty()) {
            world.count("repair beside hung disks");
        }
    }

    private void ingest() {
        users.change(Change.drawIngest(Archive.RAIN, world.dice()));
    }

    private static void during(List<Machine> machines, Function<Disk, Runnable> fault, Runnable action) {
        List<Runnable> undos = machines.stream().map(Machine::disk).map(fault).toList();
        action.run();
        undos.forEach(Runnable::run);
    }
}
