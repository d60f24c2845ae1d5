package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.trixel.catalog.v1.Command;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.PartsRequest;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.DiskAudit;
import org.trixel.simulation.oracle.Partners;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * A script in which a bulk ingest's staged parts lose every copy, so that no repair can hide it and the client must send
 * them again. In odd seeds that is before the copies are counted, and in even ones while the commit is on its way to the
 * log. By turns of two seeds, the nodes lose their disks and run on, or start again with empty ones.
 */
public final class LostParts {
    /** Short, since the client would begin anew if the loss outlasted the lease of its parts. */
    private static final Duration POLL = Duration.ofMillis(50);

    private static final Duration MAX_WAIT = Duration.ofMinutes(1);

    private final World world;
    private final Cluster cluster;
    private final Users users;
    private final DiskAudit disks;

    private LostParts(Host director, Path folder) {
        world = director.world();
        cluster = new Cluster(director, folder);
        users = Users.of(cluster, new Requests(cluster));
        disks = new DiskAudit(cluster);
        cluster.log().onEntry(disks::check);
    }

    static void main(String[] arguments) {
        Player.playEach(arguments, director -> new LostParts(director, Path.of(arguments[0])).play());
    }

    private void play() {
        InterruptibleWaits.sleep(Duration.ofSeconds(2));
        users.ingestInParts();
        users.create(Archive.RAIN);
        try (TaskGroup client = new TaskGroup(1)) {
            Runnable begin = () -> client.start(() -> users.change(Change.drawIngest(Archive.RAIN, world.dice())));
            Runnable release = world.seed() % 2 == 1 ? holdBeforeTheCount(begin) : holdAfterTheCount(begin);
            loseEveryCopy(/* restarts= */ (world.seed() - 1) / 2 % 2 == 1);
            release.run();
            client.awaitAll();
        }
        users.runAtNewest(new Question(Archive.RAIN, Partners.NONE, false, false, false, false, false));
        await("order on the disks", () -> disks.anyDisorder().isEmpty());
    }

    private Runnable holdBeforeTheCount(Runnable begin) {
        AtomicBoolean isAsked = new AtomicBoolean();
        var _ = cluster.sockets().tap((_, _, _, message) -> {
            if (message instanceof PartsRequest) {
                isAsked.set(true);
            }
        });
        Runnable release = cluster.sockets().hold("CommitParts");
        begin.run();
        await("the call to commit", isAsked::get);
        return release;
    }

    private Runnable holdAfterTheCount(Runnable begin) {
        Runnable release = cluster.log().holdBack(Command.KindCase.COMMIT_PAGES);
        begin.run();
        await("the proposal to commit", () -> cluster.log().hasHeldBack(Command.KindCase.COMMIT_PAGES));
        return release;
    }

    /** Returns once every node has registered again, so that only the catalog can tell of the loss. */
    private void loseEveryCopy(boolean restarts) {
        long[] boots = cluster.machines().stream().mapToLong(this::knownBootOf).toArray();
        for (Machine machine : cluster.machines()) {
            if (restarts) {
                // After a loss of power the client would wait for its node until the lease had ended.
                Runnable restart = machine.stop(/* losesPower= */ false);
                machine.wipe();
                restart.run();
            } else {
                var _ = machine.loseOneDiskOf(1);
            }
        }
        for (int place = 0; place < boots.length; place++) {
            Machine machine = cluster.machines().get(place);
            long before = boots[place];
            await("a new registration of " + machine.member(), () -> knownBootOf(machine) > before);
        }
    }

    private long knownBootOf(Machine machine) {
        return cluster.log().knownBootOf(machine.member());
    }

    private void await(String what, BooleanSupplier hasCome) {
        for (IdleTimeout wait = new IdleTimeout(MAX_WAIT); !hasCome.getAsBoolean(); InterruptibleWaits.sleep(POLL)) {
            world.check(!wait.isOver(), "Waited in vain for %s", what);
        }
    }
}
