package org.trixel.simulation.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.trixel.client.JobReport;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Waits;
import org.trixel.protocol.v1.Confirmation;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.History;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.oracle.Received;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/** What people ask of the federation. Each request has a client process of its own, and is checked as it ends. */
final class Users {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** The longest that a request may take in all, while faults last for a minute at most. */
    private static final Duration LONGEST_REQUEST = Duration.ofMinutes(10);

    private record Submitted(Question question, Confirmation confirmation) {}

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final History history;
    private final List<Submitted> submitted = new ArrayList<>();
    private final Map<Host, CompletableFuture<Boolean>> running = new LinkedHashMap<>();
    private final Map<Archive, Halo> acknowledgedHalos = new EnumMap<>(Archive.class);
    private boolean mayFail;
    private int clients;

    Users(Cluster cluster, History history) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.dice();
        this.history = history;
    }

    /** Whether requests from now on may fail, so long as they say clearly that something is unavailable. */
    void tolerateFailures(boolean tolerant) {
        mayFail = tolerant;
    }

    List<Host> clients() {
        return List.copyOf(running.keySet());
    }

    void kill(Host client) {
        if (running.containsKey(client)) {
            cluster.sockets().kill(client, dice.chance(0.3));
            running.get(client).complete(false);
        }
    }

    void doAnything() {
        switch (dice.between(0, 10)) {
            case 0, 1, 2, 3 -> change(Change.drawIngest(dice.pick(Archive.WITHOUT_BOUNDS), dice));
            case 4 -> change(Change.drawDelete(dice.pick(List.of(Archive.RAIN, Archive.CLOUD, Archive.TRACK)), dice));
            case 5, 6 -> submitAndFetch(Question.draw(dice));
            default -> run(Question.draw(dice));
        }
    }

    void doAnythingWithLongSteps() {
        switch (dice.between(0, 9)) {
            case 0, 1, 2, 3 -> change(Change.drawIngest(Archive.MEANS, dice));
            case 4 -> change(Change.drawDelete(Archive.MEANS, dice));
            case 5 -> submitAndFetch(Question.drawOfLongSteps(dice));
            default -> run(Question.drawOfLongSteps(dice));
        }
    }

    void create(Archive archive) {
        request("create", archive, client -> client.createDataset(archive.dataset()));
    }

    void change(Change change) {
        request("change", change, client -> {
            history.attempts(Host.current(), change);
            history.acknowledged(Host.current(), change.makeThrough(client));
        });
    }

    void run(Question question) {
        request(
                "job",
                question,
                client -> unlessTooNarrow(question, () -> {
                    long acknowledged = history.newestAcknowledged();
                    OptionalLong pinned = dice.chance(0.2)
                            ? OptionalLong.of(dice.between(0, (int) acknowledged))
                            : OptionalLong.empty();
                    Received result = new Received(world, history, question);
                    JobReport report = client.run(question.text(), pinned, result, ProgressListener.NONE);
                    result.checkReport(report, pinned.orElse(acknowledged), pinned.orElse(history.newest()));
                }));
    }

    void fetchAny() {
        if (submitted.isEmpty()) {
            return;
        }
        Submitted job = dice.pick(submitted);
        request("fetch", job.question(), client -> {
            Received result = new Received(world, history, job.question());
            long snapshot = job.confirmation().getSnapshot();
            result.checkReport(
                    client.result(job.confirmation().getJob(), result, ProgressListener.NONE), snapshot, snapshot);
        });
    }

    boolean isFullyReplicated() {
        AtomicBoolean answer = new AtomicBoolean();
        request("status", "", client -> answer.set(client.status().getFullyReplicated()));
        return answer.get();
    }

    private void submitAndFetch(Question question) {
        submit(question);
        Waits.sleep(dice.millis(1, 3000));
        fetchAny();
    }

    private void submit(Question question) {
        request(
                "submit",
                question,
                client -> unlessTooNarrow(question, () -> {
                    long acknowledged = history.newestAcknowledged();
                    Confirmation confirmation = client.submit(question.text(), OptionalLong.empty());
                    long snapshot = confirmation.getSnapshot();
                    world.check(
                            acknowledged <= snapshot && snapshot <= history.newest(),
                            "Wrong snapshot: %d, after %d was acknowledged",
                            snapshot,
                            acknowledged);
                    submitted.add(new Submitted(question, confirmation));
                }));
    }

    void widen(Archive archive) {
        OptionalLong none = OptionalLong.empty();
        OptionalLong space = dice.chance(0.7) ? OptionalLong.of(Archive.WIDE_HALO_MILLIMETRES) : none;
        OptionalLong time = space.isEmpty() || dice.chance(0.5) ? OptionalLong.of(Archive.STEP_MILLIS) : none;
        Halo halo = new Halo(space.orElse(0), time.orElse(0));
        request("widening", archive + " to " + halo, client -> {
            client.widenHalo(archive.label(), space, time, ProgressListener.NONE);
            acknowledgedHalos.merge(archive, halo, Halo::union);
        });
    }

    private void unlessTooNarrow(Question question, Runnable job) {
        boolean mayBeRefused = !question.exchanges()
                && !acknowledgedHalos
                        .getOrDefault(question.partners().archive(), Halo.DEFAULT)
                        .covers(question.partners().haloNeeded());
        try {
            job.run();
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.HALO_TOO_NARROW || !mayBeRefused) {
                throw e;
            }
            world.count("refusal of a narrow halo");
        }
    }

    private void request(String kind, Object what, Consumer<TrixelClient> action) {
        Host host = new Host(
                world, "user" + ++clients, dice.pick(cluster.federation().sites()));
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        running.put(host, ended);
        world.note(host, "at", host.site(), "begins", kind, what);
        host.start(() -> {
            try (TrixelClient client =
                    new TrixelClient(urlsFrom(host.site()), cluster.sockets().dialerOf(host), TIMEOUT)) {
                action.accept(client);
                world.note(host, "is done");
                world.count(kind + " done");
            } catch (TrixelException e) {
                world.note(host, "fails:", e.code().name(), e);
                world.count(kind + " failed");
                world.check(mayFail && e.code().exitStatus() == 3, "The %s of %s failed: %s", kind, host, e);
            }
            cluster.sockets().kill(host, false);
            ended.complete(true);
        });
        try {
            ended.get(LONGEST_REQUEST.toSeconds(), TimeUnit.SECONDS);
        } catch (TimeoutException | ExecutionException | InterruptedException e) {
            throw new AssertionError("The %s of %s hangs".formatted(kind, host), e);
        }
        running.remove(host);
    }

    private List<String> urlsFrom(String site) {
        return dice.shuffled(cluster.federation().members()).stream()
                .sorted(Comparator.comparing(member -> !member.site().equals(site)))
                .map(member -> member.host() + ":" + member.port())
                .toList();
    }
}
