package org.trixel.simulation.scenario;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.SetMultimap;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.AskAllRequest;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.Partners;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * A script that counts what must not grow with a federation: the calls of its busiest node, for several kinds of work, and
 * the nodes at other sites that any one connects to. Its seed is the number of nodes at each of three sites.
 */
public final class Census {
    public static final String STATUS = "calls for a status";
    public static final String TALLIES = "calls for a job's byte counts";
    public static final String RECOUNTS = "calls to count an ingest's copies again";
    public static final String LATE_COUNTS = "calls for all counts of a late ingest and a job";
    public static final String DEAD_SITE = "pings of a dead site in a minute";
    public static final String SEARCH = "calls of a client whose site is dead";
    public static final String FAR_PEERS = "peers at other sites";

    private static final Set<String> OF_TALLIES = Set.of("ReportTraffic", "AskAll");

    /** Its bytes pass between the nodes that scan, so that those must be asked for their counts. */
    private static final Question WITH_AN_EXCHANGE =
            new Question(Archive.RAIN, Partners.AROUND, /* exchanges= */ true, false, false, false, false);

    private final World world;
    private final Cluster cluster;
    private final Users users;

    private Census(Host director, Path folder) {
        world = director.world();
        cluster = new Cluster(director, folder, (int) world.seed());
        cluster.skipFounding();
        users = Users.of(cluster, new Requests(cluster));
    }

    static void main(String[] arguments) {
        Player.playEach(arguments, director -> new Census(director, Path.of(arguments[0])).play());
    }

    private void play() {
        SetMultimap<String, String> farPeers = HashMultimap.create();
        Runnable untap = cluster.sockets().onCall((from, to, _) -> {
            if (!isClient(from) && !from.site().equals(to.site())) {
                farPeers.put(from.name(), to.name());
            }
        });
        InterruptibleWaits.sleep(Duration.ofSeconds(5));
        List.of(Archive.values()).forEach(users::create);
        ingest();
        count(STATUS, call -> !isClient(call.from()), users::isFullyReplicatedAndBalanced);
        count(TALLIES, call -> OF_TALLIES.contains(call.method()), this::startAJobFalsely);
        world.check(world.tally().containsKey("job begun again after an ingest"), "The job made no false start");
        untap.run();
        record(FAR_PEERS, farPeers.keys());

        cluster.machinesAt("c").forEach(machine -> machine.stop(/* losesPower= */ true));
        ingest();
        count(
                SEARCH,
                call -> isClient(call.from()),
                () -> IntStream.range(0, 6).forEach(_ -> users.isFullyReplicatedAndBalanced()));
        count(DEAD_SITE, call -> call.to().site().equals("c"), () -> InterruptibleWaits.sleep(Duration.ofMinutes(1)));
    }

    private void ingest() {
        users.change(Change.drawIngest(Archive.RAIN, world.dice()));
    }

    private void startAJobFalsely() {
        new FalseStart(cluster, /* isPeaceful= */ true)
                .between(this::ingest, () -> users.runAtNewest(WITH_AN_EXCHANGE));
    }

    private record Call(Host from, Host to, String method) {}

    private void count(String what, Predicate<Call> counts, Runnable work) {
        Multiset<String> calls = HashMultiset.create();
        Runnable untap = cluster.sockets().onCall((from, to, method) -> {
            if (counts.test(new Call(from, to, method))) {
                calls.add(from.name());
            }
        });
        // The ingest that causes a false start may ask for receipts through the same tree as a tally.
        Multiset<String> recounts = HashMultiset.create();
        Runnable untapRecounts = cluster.sockets().tap((from, _, _, message) -> {
            if (what.equals(TALLIES)
                    && message instanceof AskAllRequest all
                    && all.getMethod().endsWith("GiveReceipts")) {
                recounts.add(from.name());
            }
        });
        work.run();
        untap.run();
        untapRecounts.run();
        if (what.equals(TALLIES)) {
            record(LATE_COUNTS, calls);
        }
        record(RECOUNTS, recounts);
        record(what, Multisets.difference(calls, recounts));
    }

    private void record(String what, Multiset<String> byCaller) {
        world.tally()
                .merge(
                        what,
                        byCaller.entrySet().stream()
                                .mapToInt(Multiset.Entry::getCount)
                                .max()
                                .orElse(0),
                        Math::max);
    }

    private static boolean isClient(Host host) {
        return host.name().startsWith("user");
    }
}
