package org.trixel.simulation.scenario;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.trixel.client.JobReport;
import org.trixel.client.PartLimits;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.result.JobId;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.v1.AuditEvent;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.JobList;
import org.trixel.protocol.v1.JobStatus;
import org.trixel.protocol.v1.RightsChange.Right;
import org.trixel.protocol.v1.User;
import org.trixel.protocol.v1.VersionTag;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.History;
import org.trixel.simulation.oracle.Promises;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.oracle.Received;
import org.trixel.simulation.oracle.VersionAudit;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * A script in which named users work under faults, while their tokens and grants are revoked, their jobs are cancelled, and
 * versions are tagged. Retention is short and compaction eager, so only its tag keeps an old version.
 */
public final class Accounts {
    private static final RetentionPolicy RETENTION = new RetentionPolicy(Duration.ofSeconds(2), Duration.ofMinutes(3));
    private static final Duration TO_REACH_EVERY_NODE = Duration.ofSeconds(5);
    private static final Duration MAX_COLLECTION = Duration.ofMinutes(6);
    private static final int REQUESTS_EACH = 4;

    /** The taking away of a right. Refusals are right once it has begun, and nothing else is once it is acknowledged. */
    private static final class Withdrawal {
        final ErrorCode refusal;
        boolean isBegun;
        boolean isAcknowledged;

        Withdrawal(ErrorCode refusal) {
            this.refusal = refusal;
        }

        void make(Runnable request) {
            isBegun = true;
            request.run();
            isAcknowledged = true;
        }

        boolean explains(ErrorCode code) {
            return isBegun && code == refusal;
        }
    }

    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private final Requests requests;
    private final History history;
    private final Promises promises;
    private final VersionAudit versions;
    private final Map<String, AccessToken> tokens = new TreeMap<>();
    private final Map<String, Withdrawal> withdrawals = new TreeMap<>();
    private final Withdrawal cancellation = new Withdrawal(ErrorCode.JOB_CANCELLED);
    private final Map<VersionTag, Runnable> tags = new LinkedHashMap<>();
    private Optional<JobId> submitted = Optional.empty();
    private boolean isSubmittedRestricted;

    private Accounts(Host director, Path folder) {
        world = director.world();
        dice = world.dice();
        cluster = new Cluster(director, folder, 3);
        requests = new Requests(cluster);
        history = History.following(cluster);
        promises = new Promises(cluster.log().view(), RETENTION);
        versions = new VersionAudit(cluster, history, promises);
        cluster.log().onEntry(promises::note);
        cluster.log().onEntry(versions::check);
        for (String user : List.of("owner", "reader", "writer")) {
            withdrawals.put(user, new Withdrawal(dice.pick(List.of(ErrorCode.BAD_TOKEN, ErrorCode.FORBIDDEN))));
        }
    }

    static void main(String[] arguments) {
        Player.playEach(arguments, director -> new Accounts(director, Path.of(arguments[0])).play());
    }

    private void play() {
        InterruptibleWaits.sleep(Duration.ofSeconds(2));
        setUp();
        long lastVersion = storm();
        world.note("HEALED");
        InterruptibleWaits.sleep(TO_REACH_EVERY_NODE);
        checkEveryNodeRefuses();
        tags.keySet().forEach(tag -> run("owner", Optional.of(tag)));
        runBehindTheHorizon();
        removeTags();
        world.check(history.newest() <= lastVersion, "A write took effect after its right was withdrawn");
        checkAudit();
    }

    private void setUp() {
        requests.make("settings", "", client -> {
            withdrawals
                    .keySet()
                    .forEach(user -> tokens.put(user, client.access().addUser(user, User.Role.WRITE)));
            client.retain(_ -> RETENTION);
            client.compaction(CompactionSettings.newBuilder()
                    .setQuietMillis(300)
                    .setMany(2)
                    .build());
        });
        as("owner", "create", client -> {
            Stream.of(Archive.values()).forEach(archive -> client.createDataset(archive.dataset()));
            client.access().restrict(Archive.RAIN.label());
            client.access().grant(Archive.RAIN.label(), "reader", Right.READ);
            client.access().grant(Archive.RAIN.label(), "writer", Right.WRITE);
        });
        write();
    }

    /** Returns the last version that the writer had a right to make. */
    private long storm() {
        Nemesis nemesis = new Nemesis(cluster, requests, new FullDisks(cluster));
        AtomicLong lastVersion = new AtomicLong(Long.MAX_VALUE);
        List<Runnable> actors = new ArrayList<>(Collections.nCopies(dice.between(2, 6), after(5000, nemesis::strike)));
        actors.add(repeated(this::write));
        actors.add(repeated(() -> run("reader", Optional.empty())));
        actors.add(repeated(this::tag));
        actors.add(after(3000, this::submitAndCancel));
        actors.add(after(9000, () -> withdraw("reader", () -> {})));
        actors.add(after(12_000, () -> withdraw("writer", () -> lastVersion.set(history.newest()))));
        requests.tolerateFailures(true);
        TaskGroup.forEach(actors, Runnable::run);
        requests.tolerateFailures(false);
        return lastVersion.get();
    }

    private Runnable after(int maxMillis, Runnable action) {
        return () -> {
            InterruptibleWaits.sleep(Duration.ofMillis(dice.between(0, maxMillis)));
            action.run();
        };
    }

    private Runnable repeated(Runnable action) {
        return () -> Collections.nCopies(REQUESTS_EACH, after(3000, action)).forEach(Runnable::run);
    }

    private Withdrawal withdrawalFrom(String user) {
        return requireNonNull(withdrawals.get(user));
    }

    private void as(String user, String kind, Consumer<TrixelClient> action) {
        requests.make(kind, user, withdrawalFrom(user)::explains, client -> {
            cluster.sockets().signIn(Host.current(), requireNonNull(tokens.get(user)));
            action.accept(client);
        });
    }

    private void withdraw(String user, Runnable whenAcknowledged) {
        Withdrawal withdrawal = withdrawalFrom(user);
        if (withdrawal.refusal == ErrorCode.BAD_TOKEN) {
            requests.make("revocation", user, client -> {
                withdrawal.make(() -> client.access().revokeUser(user));
                whenAcknowledged.run();
            });
        } else {
            as("owner", "end of a grant", client -> {
                withdrawal.make(() -> client.access().grant(Archive.RAIN.label(), user, Right.NONE));
                whenAcknowledged.run();
            });
        }
    }

    private void write() {
        Change change =
                dice.chance(0.8) ? Change.drawIngest(Archive.RAIN, dice) : Change.drawDelete(Archive.RAIN, dice);
        PartLimits parts = dice.chance(0.3) ? new PartLimits(1, 1, 1) : PartLimits.DEFAULT;
        as("writer", "change", client -> {
            history.attempts(Host.current(), change);
            history.acknowledged(Host.current(), change.makeThrough(client, parts));
        });
    }

    /** Nearly all read the restricted dataset. */
    private Question drawOfRain() {
        return Stream.generate(() -> Question.draw(dice))
                .filter(question ->
                        question.driver() == Archive.RAIN || question.partners().archive() == Archive.RAIN)
                .filter(question -> question.exchanges()
                        || Halo.DEFAULT.covers(question.partners().haloNeeded()))
                .findFirst()
                .orElseThrow();
    }

    private void run(String user, Optional<VersionTag> tag) {
        Question question = drawOfRain();
        boolean isBarred = withdrawalFrom(user).isAcknowledged && readsRain(question);
        long oldest = tag.map(VersionTag::getSnapshot).orElse(history.newestAcknowledged());
        as(user, "job", client -> {
            Received result = new Received(world, history, question);
            JobReport report = client.run(
                    question.text(),
                    tag.map(VersionTag::getName).map(SnapshotName::parse),
                    result,
                    ProgressListener.NONE);
            world.check(!isBarred, "A job that began after its right was withdrawn got an answer");
            result.checkReport(report, oldest, tag.isPresent() ? oldest : history.newest());
            if (report.snapshot() < cluster.log().view().horizon()) {
                world.count("job behind the horizon");
            }
        });
    }

    /** The storm leaves it to chance whether the horizon has passed a tag when its job runs. */
    private void runBehindTheHorizon() {
        IdleTimeout time = new IdleTimeout(MAX_COLLECTION);
        for (VersionTag tag : tags.keySet()) {
            if (tag.getSnapshot() < history.newest()) {
                while (cluster.log().view().horizon() <= tag.getSnapshot()) {
                    world.check(!time.isOver(), "The horizon has not passed version %s", tag.getSnapshot());
                    InterruptibleWaits.sleep(Duration.ofSeconds(5));
                }
                run("owner", Optional.of(tag));
            }
        }
    }

    private static boolean readsRain(Question question) {
        return question.text().text().contains(Archive.RAIN.label());
    }

    private void tag() {
        requests.make("tag", "", client -> {
            VersionTag tag = client.versions().addTag(Host.current().name(), Optional.empty());
            tags.put(tag, promises.keepTagged(tag.getSnapshot()));
        });
    }

    /** Those whose clients failed may exist too. */
    private void removeTags() {
        tags.values().forEach(Runnable::run);
        requests.make(
                "removal of tags",
                "",
                client -> client.versions()
                        .tags()
                        .forEach(tag -> client.versions().removeTag(tag.getName())));
        for (IdleTimeout time = new IdleTimeout(MAX_COLLECTION);
                versions.anyGarbage().isPresent(); ) {
            world.check(!time.isOver(), "After the last tag's removal, %s", versions.anyGarbage());
            InterruptibleWaits.sleep(Duration.ofSeconds(5));
        }
    }

    private void submitAndCancel() {
        Question question = drawOfRain();
        isSubmittedRestricted = readsRain(question);
        as(
                "owner",
                "submit",
                client -> submitted = Optional.of(new JobId(
                        client.submit(question.text(), OptionalLong.empty()).getJob())));
        submitted.ifPresent(job -> TaskGroup.forEach(
                List.of(
                        () -> fetch(job, question),
                        after(200, () -> as("owner", "cancel", client -> cancellation.make(() -> client.cancel(job))))),
                Runnable::run));
    }

    private void fetch(JobId job, Question question) {
        requests.make("fetch", question, cancellation::explains, client -> {
            Received result = new Received(world, history, question);
            result.checkReport(client.result(job, result, ProgressListener.NONE), 0, history.newest());
        });
    }

    private void checkEveryNodeRefuses() {
        submitted
                .filter(job -> promises.keepsJob(job.text()::equals).orElseThrow())
                .ifPresent(job -> {
                    if (withdrawalFrom("reader").isAcknowledged
                            && (isSubmittedRestricted || withdrawalFrom("reader").refusal == ErrorCode.BAD_TOKEN)) {
                        checkEveryNodeRefuses("reader", job, withdrawalFrom("reader").refusal);
                    }
                    if (cancellation.isAcknowledged) {
                        checkEveryNodeRefuses("owner", job, ErrorCode.JOB_CANCELLED);
                        as(
                                "owner",
                                "list of jobs",
                                client -> world.check(
                                        client.jobs().stream()
                                                .map(JobList.Entry::getState)
                                                .toList()
                                                .equals(List.of(JobStatus.State.CANCELLED)),
                                        "The owner's one job is not listed as cancelled"));
                    }
                });
    }

    private void checkEveryNodeRefuses(String user, JobId job, ErrorCode refusal) {
        as(user, "round of the nodes", _ -> {
            for (Member node : cluster.initialMembers().members()) {
                try (TrixelClient client = requests.clientOf(node)) {
                    client.chunks(job, List.of(), new Received(world, history, drawOfRain()));
                    world.check(false, "Node %s did not refuse %s with %s", node, user, refusal);
                } catch (TrixelException e) {
                    world.check(e.code() == refusal, "Node %s refused %s with %s", node, user, e);
                }
            }
        });
    }

    private void checkAudit() {
        requests.make("audit", "", client -> {
            List<AuditEvent> events = client.access().audit();
            long writes = events.stream()
                    .filter(event -> event.getUser().equals("writer"))
                    .count();
            world.check(
                    writes == history.newest(), "The audit has %d writes for %d versions", writes, history.newest());
            long revocations = events.stream()
                    .filter(event -> event.getAction().endsWith(" revoke"))
                    .count();
            world.check(
                    withdrawals.values().stream()
                                            .filter(each -> each.isAcknowledged)
                                            .count()
                                    <= revocations
                            && revocations
                                    <= withdrawals.values().stream()
                                            .filter(each -> each.isBegun)
                                            .count(),
                    "The audit has %d revocations",
                    revocations);
        });
    }
}
