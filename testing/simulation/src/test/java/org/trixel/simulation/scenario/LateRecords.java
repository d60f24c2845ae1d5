package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.trixel.catalog.v1.Command;
import org.trixel.model.result.JobId;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.ResultFrame;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.Partners;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * Scripts for jobs that get their snapshots by quorum reads, and are recorded later: a crowd of them beside ingests, a log
 * without a leader, an id that a lost try has taken, and a node that dies with a record.
 */
public final class LateRecords {
    private static final int JOBS_IN_A_CROWD = 25;
    private static final Duration TO_ARRIVE = Duration.ofMillis(200);

    /** A refusal is for the log to make, so this job must need no halo. */
    private static final Question PLAIN = new Question(Archive.RAIN, Partners.CELL, false, false, false, false, false);

    private final World world;
    private final Cluster cluster;
    private final Users users;
    private String lastJob = "";

    private LateRecords(Host director, Path folder) {
        world = director.world();
        world.keepResultsSmall();
        cluster = new Cluster(director, folder);
        users = Users.of(cluster, new Requests(cluster));
    }

    static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        Player.playEach(arguments, director -> new LateRecords(director, folder).play());
    }

    private void play() {
        var _ = cluster.sockets().tap((_, _, _, message) -> {
            if (message instanceof FetchRequest request) {
                lastJob = request.getJob();
            }
        });
        InterruptibleWaits.sleep(Duration.ofSeconds(2));
        List.of(Archive.values()).forEach(users::create);
        ingest();
        crowdBesideIngests();
        runWithoutALeader();
        loseTheFirstAnswer();
        loseTheRecord();
    }

    /** Slow answers keep a node's rounds under way while versions are made and further jobs arrive. */
    private void crowdBesideIngests() {
        cluster.log().delayAnswers(Duration.ofMillis(200));
        Machine node = world.dice().pick(cluster.machines());
        try (TaskGroup crowd = new TaskGroup(Integer.MAX_VALUE)) {
            for (int job = 0; job < JOBS_IN_A_CROWD; job++) {
                crowd.start(() -> users.runAt(node.member(), Question.draw(world.dice())));
                if (job % 3 == 0) {
                    crowd.start(this::ingest);
                }
                Runnable catchUp = node.lag();
                InterruptibleWaits.sleep(world.dice().millis(20, 120));
                catchUp.run();
                InterruptibleWaits.sleep(world.dice().millis(1, 60));
            }
            crowd.awaitAll();
        }
        cluster.log().delayAnswers(Duration.ZERO);
        InterruptibleWaits.sleep(Duration.ofSeconds(30));
    }

    private void runWithoutALeader() {
        Runnable elect = cluster.log().stall();
        long snapshot = cluster.log().view().version();
        run();
        world.check(recordOfLastJob().isEmpty(), "A log without a leader took a record");
        elect.run();
        ingest();
        InterruptibleWaits.sleep(Duration.ofSeconds(3));
        world.check(
                recordOfLastJob().map(JobRecord::getSnapshot).equals(Optional.of(snapshot)),
                "The job read version %s, and its record is %s",
                snapshot,
                recordOfLastJob());
        world.count("job without a leader");
    }

    /** The log then has the id with one snapshot, and the client an answer at the next. */
    private void loseTheFirstAnswer() {
        CompletableFuture<Host> home = new CompletableFuture<>();
        Runnable untap = cluster.sockets().tap((from, _, _, message) -> {
            if (message instanceof ResultFrame frame && frame.hasLayout()) {
                home.complete(from);
            }
        });
        CompletableFuture<Runnable> secondRecord = new CompletableFuture<>();
        try (TaskGroup job = new TaskGroup(2)) {
            Runnable commit = beginAnIngest(job);
            Runnable firstRecord = cluster.log().holdBack(Command.KindCase.CONFIRM);
            job.start(() -> users.runAtNewest(PLAIN, report -> {
                firstRecord.run();
                InterruptibleWaits.sleep(TO_ARRIVE.multipliedBy(2));
                InterruptibleWaits.join(secondRecord).run();
                users.checkId(report);
                if (!report.job().equals(report.nameInLogs())) {
                    world.count("job took a second id");
                }
            }));
            Machine lost = cluster.machineOf(InterruptibleWaits.join(home)).orElseThrow();
            Runnable restart = lost.stop(/* losesPower= */ true);
            cluster.log().stopHolding(Command.KindCase.CONFIRM);
            secondRecord.complete(cluster.log().holdBack(Command.KindCase.CONFIRM));
            commit.run();
            job.awaitAll();
            untap.run();
            restart.run();
        }
        InterruptibleWaits.sleep(Duration.ofSeconds(30));
    }

    private Runnable beginAnIngest(TaskGroup tasks) {
        Runnable commit = cluster.log().holdBack(Command.KindCase.COMMIT);
        tasks.start(this::ingest);
        while (!cluster.log().hasHeldBack(Command.KindCase.COMMIT)) {
            InterruptibleWaits.sleep(TO_ARRIVE);
        }
        return commit;
    }

    /** The client has heard of one snapshot, and the next node must not give it the rest of another. */
    private void loseTheRecord() {
        var _ = cluster.log().holdBack(Command.KindCase.CONFIRM);
        long snapshot = cluster.log().view().version();
        CompletableFuture<Host> home = new CompletableFuture<>();
        var _ = cluster.sockets().tap((from, _, _, message) -> {
            if (message instanceof ResultFrame frame && frame.hasLayout()) {
                home.complete(from);
            }
        });
        try (TaskGroup both = new TaskGroup(2)) {
            Runnable commit = beginAnIngest(both);
            // So that no block follows the layout.
            List<Runnable> thaws = cluster.machines().stream()
                    .map(machine -> machine.disk().hang())
                    .toList();
            both.start(this::run);
            Machine lost = cluster.machineOf(InterruptibleWaits.join(home)).orElseThrow();
            commit.run();
            InterruptibleWaits.sleep(TO_ARRIVE);
            var _ = lost.stop(/* losesPower= */ true);
            cluster.log().stopHolding(Command.KindCase.CONFIRM);
            thaws.forEach(Runnable::run);
            both.awaitAll();
        }
        recordOfLastJob().ifPresent(record -> {
            world.check(record.getSnapshot() == snapshot, "The job went on from another snapshot");
            world.count("job resumed without a record");
        });
    }

    private Optional<JobRecord> recordOfLastJob() {
        return cluster.log().view().job(new JobId(lastJob));
    }

    private void run() {
        users.runAtNewest(PLAIN);
    }

    private void ingest() {
        users.change(Change.drawIngest(Archive.RAIN, world.dice()));
    }
}
