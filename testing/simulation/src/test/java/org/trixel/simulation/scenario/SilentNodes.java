package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.protocol.v1.SilenceReport;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/** A script in which a site must hear of a frozen node soon and once, and of a healthy one never. */
public final class SilentNodes {
    private static final int NODES_A_SITE = 12;
    private static final int MAX_JOBS = 200;
    private static final Duration NEWS_TAKES = Duration.ofSeconds(2);

    private final World world;
    private final Cluster cluster;
    private final Users users;

    private SilentNodes(Host director, Path folder) {
        world = director.world();
        cluster = new Cluster(director, folder, NODES_A_SITE);
        cluster.skipFounding();
        users = Users.of(cluster, new Requests(cluster));
    }

    static void main(String[] arguments) {
        Player.playEach(arguments, director -> new SilentNodes(director, Path.of(arguments[0])).play());
    }

    private void play() {
        InterruptibleWaits.sleep(Duration.ofSeconds(5));
        List.of(Archive.values()).forEach(users::create);
        Archive.WITHOUT_BOUNDS.forEach(archive -> users.change(Change.drawIngest(archive, world.dice())));
        loseARoute();
        freezeAHolder();
    }

    /** One node's word is not enough. */
    private void loseARoute() {
        List<SilenceReport> reports = new ArrayList<>();
        List<Runnable> undo = new ArrayList<>();
        Runnable untap = cluster.sockets().tap((from, to, _, message) -> {
            if (message instanceof SilenceReport report) {
                reports.add(report);
            } else if (undo.isEmpty()
                    && message instanceof ScanRequest
                    && from.site().equals(to.site())) {
                undo.add(cluster.links().cut((sender, receiver) -> sender == to && receiver == from));
            }
        });
        runJobsUntil(() -> !undo.isEmpty());
        InterruptibleWaits.sleep(NEWS_TAKES);
        untap.run();
        undo.forEach(Runnable::run);
        world.check(reports.stream().noneMatch(SilenceReport::getIsConfirmed), "A lost route gave %s", reports);
        reports.forEach(_ -> world.count("report not confirmed"));
        InterruptibleWaits.sleep(Duration.ofSeconds(10));
    }

    private void freezeAHolder() {
        List<Host> frozen = new ArrayList<>();
        List<Runnable> thaw = new ArrayList<>();
        List<Host> told = new ArrayList<>();
        Set<Host> askedLate = new HashSet<>();
        Stopwatch sinceFrozen = new Stopwatch();
        Runnable untap = cluster.sockets().tap((from, to, _, message) -> {
            if (message instanceof SilenceReport report && report.getIsConfirmed()) {
                told.add(to);
            } else if (message instanceof ScanRequest && from.site().equals(to.site())) {
                if (frozen.isEmpty()) {
                    frozen.add(to);
                    thaw.add(to.freeze());
                } else if (frozen.contains(to) && told.size() == NODES_A_SITE - 2) {
                    askedLate.add(from);
                }
            }
        });
        runJobsUntil(() -> !frozen.isEmpty());
        InterruptibleWaits.sleep(NEWS_TAKES);
        Host victim = frozen.getFirst();
        // The witness tells itself without a message.
        world.check(told.size() == NODES_A_SITE - 2, "Of %s, only %s were told", victim, told);
        runJobsUntil(() -> sinceFrozen.elapsed().toSeconds() > 30);
        world.check(askedLate.isEmpty(), "Nodes %s asked %s, though they had been told", askedLate, victim);
        world.check(told.size() == NODES_A_SITE - 2, "The site was told of %s again: %s", victim, told);
        thaw.getFirst().run();
        InterruptibleWaits.sleep(Duration.ofSeconds(3));
        runJobsUntil(() -> !askedLate.isEmpty());
        untap.run();
    }

    private void runJobsUntil(BooleanSupplier isEnough) {
        for (int job = 0; !isEnough.getAsBoolean(); job++) {
            world.check(job < MAX_JOBS, "So many jobs did not bring about what was awaited");
            users.run(Question.draw(world.dice()));
            InterruptibleWaits.sleep(Duration.ofMillis(500));
        }
    }
}
