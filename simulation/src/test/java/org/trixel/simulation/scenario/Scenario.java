package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.rpc.Patience;
import org.trixel.protocol.rpc.Waits;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.DiskAudit;
import org.trixel.simulation.oracle.History;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.oracle.Wiretap;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/** What happens in one schedule: a calm start, a storm, recovery, and then the worst loss that is promised to be borne. */
final class Scenario {
    private static final int USERS = 3;
    private static final int REQUESTS_EACH = 3;
    private static final Duration LONGEST_RECOVERY = Duration.ofMinutes(3);

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Users users;
    private final DiskAudit audit;

    Scenario(Host director, Path folder) {
        world = director.world();
        dice = world.dice();
        cluster = new Cluster(director, folder);
        History history = new History(world);
        users = new Users(cluster, history);
        audit = new DiskAudit(cluster);
        cluster.sockets().tap(new Wiretap(world));
        cluster.log().onEntry(command -> {
            if (cluster.log().view().version() > history.newest()) {
                history.tookEffect(command);
                audit.checkNewestCommit();
            } else if (command.hasHandBack()) {
                audit.checkEndedLoans();
            }
        });
    }

    void play() {
        Waits.sleep(Duration.ofSeconds(2));
        Crew.forEach(List.of(Archive.values()), archive -> {
            users.create(archive);
            if (archive == Archive.RAIN || dice.chance(0.6)) {
                users.change(Change.drawIngest(archive, dice));
            }
        });
        storm();
        awaitRecovery();
        if (dice.chance(0.5)) {
            loseTheWorst();
        }
        users.change(Change.drawIngest(Archive.RAIN, dice));
        users.run(Question.draw(dice));
        users.run(Question.drawOfLongSteps(dice));
        users.fetchAny();
    }

    private void storm() {
        users.tolerateFailures(true);
        Nemesis nemesis = new Nemesis(cluster, users);
        try (Crew crew = new Crew(Integer.MAX_VALUE)) {
            for (int user = 0; user < USERS; user++) {
                crew.start(() -> useForAWhile(users::doAnything));
            }
            crew.start(() -> useForAWhile(users::doAnythingWithLongSteps));
            // In few schedules, since rims take more steps than all the rest.
            for (int widenings = dice.pick(List.of(0, 0, 0, 0, 0, 0, 0, 0, 1, 2)); widenings > 0; widenings--) {
                crew.start(() -> widenSoon(Archive.RAIN));
            }
            if (dice.chance(0.06)) {
                crew.start(() -> widenSoon(dice.pick(List.of(Archive.MEANS, Archive.MEANS, Archive.LAND))));
            }
            for (int faults = dice.between(2, 10); faults > 0; faults--) {
                crew.start(() -> {
                    Waits.sleep(Duration.ofMillis(dice.between(0, 5000)));
                    nemesis.strike();
                });
            }
            crew.awaitAll();
        }
        users.tolerateFailures(false);
    }

    private void widenSoon(Archive archive) {
        Waits.sleep(Duration.ofMillis(dice.between(0, 3000)));
        users.widen(archive);
    }

    private void useForAWhile(Runnable use) {
        for (int request = 0; request < REQUESTS_EACH; request++) {
            Waits.sleep(Duration.ofMillis(dice.between(0, 3000)));
            use.run();
        }
    }

    /** The disks may take longer than {@code status} does: rot is found by the scrub, and leftovers by the sweep. */
    private void awaitRecovery() {
        world.note("HEALED");
        Patience patience = new Patience(LONGEST_RECOVERY);
        while (audit.anyDisorder().isPresent() || !users.isFullyReplicated()) {
            world.check(
                    !patience.isOver(), "No recovery: %s", audit.anyDisorder().orElse("status says so"));
            Waits.sleep(Duration.ofSeconds(2));
        }
    }

    private void loseTheWorst() {
        List<Machine> lost = cluster.drawWorstLoss();
        world.note("LOST FOR GOOD:", lost.stream().map(Machine::member).toList());
        world.count("worst loss");
        lost.forEach(machine -> machine.stop(dice.chance(0.5)));
    }
}
