package org.trixel.simulation.scenario;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.trixel.catalog.v1.Command;
import org.trixel.client.JobReport;
import org.trixel.client.PartLimits;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.result.JobId;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tilings;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.Confirmation;
import org.trixel.protocol.v1.FederationStatus;
import org.trixel.simulation.clock.Clock;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.History;
import org.trixel.simulation.oracle.Promises;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.oracle.Received;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * The simulated users' workload: ingests, deletes, jobs and widenings of halos. Each request is checked against the
 * oracle as it ends.
 */
final class Users {
    private static final Set<ErrorCode> OF_A_FORGOTTEN_JOB = Set.of(
            ErrorCode.UNKNOWN_JOB, ErrorCode.EXPIRED_SNAPSHOT, ErrorCode.UNKNOWN_SNAPSHOT, ErrorCode.UNKNOWN_DATASET);

    private record Submitted(Question question, Confirmation confirmation) {}

    private final World world;
    private final Dice dice;
    private final Requests requests;
    private final History history;
    private final Promises promises;
    private final FullDisks fullDisks;
    private final List<Submitted> submitted = new ArrayList<>();
    private final Map<Archive, Halo> acknowledgedHalos = new EnumMap<>(Archive.class);
    private final Multiset<Archive> cancelsBegun = EnumMultiset.create(Archive.class);
    private final Multiset<Archive> cancelsAcknowledged = EnumMultiset.create(Archive.class);

    private final List<Question> asked = new ArrayList<>();
    private boolean asksForAnalyses;
    private boolean asksAgain;
    private Function<Archive, TileSize> tileSizes = _ -> TileSize.BASE;
    private PartLimits partLimits = PartLimits.DEFAULT;

    Users(World world, Requests requests, History history, Promises promises, FullDisks fullDisks) {
        this.world = world;
        this.dice = world.dice();
        this.requests = requests;
        this.history = history;
        this.promises = promises;
        this.fullDisks = fullDisks;
    }

    /** For a script that keeps no audit of its own. Their answers are checked all the same. */
    static Users of(Cluster cluster, Requests requests) {
        return new Users(
                cluster.world(),
                requests,
                History.following(cluster),
                new Promises(cluster.log().view(), RetentionPolicy.DEFAULT),
                new FullDisks(cluster));
    }

    void askForAnalyses() {
        asksForAnalyses = true;
    }

    /** It is asked at each creation. */
    void chooseTileSizes(Function<Archive, TileSize> choice) {
        tileSizes = choice;
    }

    void askAgain() {
        asksAgain = true;
    }

    /** In place of a question that was drawn. */
    private Question adapt(Question plain) {
        if (asksAgain && asked.size() < 3 && !plain.median()) {
            asked.add(plain);
        }
        return asksForAnalyses ? plain.asAnalysis(dice) : asked.isEmpty() ? plain : dice.pick(asked);
    }

    void ingestInParts() {
        partLimits = new PartLimits(1, 1, 1);
    }

    Command.KindCase kindOfCommit() {
        return partLimits.equals(PartLimits.DEFAULT) ? Command.KindCase.COMMIT : Command.KindCase.COMMIT_PAGES;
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
        requests.make(
                "create",
                archive,
                client -> client.createDataset(archive.dataset().with(tileSizes.apply(archive))));
    }

    /** An earlier try may yet arrive. */
    void createIfDropped(Archive archive) {
        if (!promises.exists(archive)) {
            requests.make(
                    "creation anew",
                    archive,
                    code -> code == ErrorCode.DATASET_EXISTS && promises.exists(archive),
                    client -> client.createDataset(archive.dataset().with(tileSizes.apply(archive))));
        }
    }

    void change(Change change) {
        long began = Clock.nanos;
        Predicate<ErrorCode> isDropped = code -> code == ErrorCode.UNKNOWN_DATASET
                && promises.wasAbsentSince(change.archive(), began)
                && !history.hasTakenEffect(Host.current());
        requests.make("change", change, isDropped, client -> {
            history.attempts(Host.current(), change);
            history.acknowledged(Host.current(), change.makeThrough(client, partLimits));
        });
    }

    void run(Question plain) {
        Question question = adapt(plain);
        long acknowledged = history.newestAcknowledged();
        OptionalLong pinned =
                dice.chance(0.2) ? OptionalLong.of(dice.between(0, (int) acknowledged)) : OptionalLong.empty();
        run(question, pinned, UnaryOperator.identity(), dice.chance(0.5) ? this::checkId : _ -> {});
    }

    void runAtNewest(Question plain) {
        runAtNewest(plain, _ -> {});
    }

    /** @param then runs in the client's process, once the answer has been checked */
    void runAtNewest(Question plain, Consumer<JobReport> then) {
        run(adapt(plain), OptionalLong.empty(), UnaryOperator.identity(), then);
    }

    void runAt(Member node, Question question) {
        run(question, OptionalLong.empty(), _ -> requests.clientOf(node), this::checkId);
    }

    void checkId(JobReport report) {
        JobId id = report.job();
        world.check(
                promises.allowsShowing(id, report.snapshot()),
                "The id %s was shown, and the log has no such job at version %s",
                id,
                report.snapshot());
    }

    private void run(
            Question question, OptionalLong pinned, UnaryOperator<TrixelClient> through, Consumer<JobReport> then) {
        long acknowledged = history.newestAcknowledged();
        requests.make(
                "job",
                question + " at " + pinned,
                refusalsOf(question, pinned),
                usual -> unlessTooNarrow(question, () -> {
                    TrixelClient client = through.apply(usual);
                    Received result = new Received(world, history, question);
                    JobReport report = client.run(question.text(), pinned, result, ProgressListener.NONE);
                    result.checkReport(report, pinned.orElse(acknowledged), pinned.orElse(history.newest()));
                    then.accept(report);
                }));
    }

    void fetchAny() {
        if (submitted.isEmpty()) {
            return;
        }
        Submitted job = dice.pick(submitted);
        String id = job.confirmation().getJob();
        Predicate<ErrorCode> isForgotten = code -> OF_A_FORGOTTEN_JOB.contains(code)
                && !promises.keepsJob(id::equals).orElseThrow();
        requests.make("fetch", job.question(), isForgotten, client -> {
            Received result = new Received(world, history, job.question());
            long snapshot = job.confirmation().getSnapshot();
            JobReport report = dice.chance(0.4)
                    ? new ChunkByChunk(world, result).fetch(new JobId(id), requests::anotherClient)
                    : client.result(new JobId(id), result, ProgressListener.NONE);
            result.checkReport(report, snapshot, snapshot);
        });
    }

    /**
     * Once a job is confirmed, no drop and no expiry may touch it for as long as it is kept. Only a fault lets a
     * running one lapse.
     */
    private Predicate<ErrorCode> refusalsOf(Question question, OptionalLong pinned) {
        long began = Clock.nanos;
        List<Archive> read = List.of(question.driver(), question.partners().archive());
        return code -> promises.keepsJob(Host.current()::drew)
                .map(isKept -> !isKept && requests.mayFail() && OF_A_FORGOTTEN_JOB.contains(code))
                .orElseGet(() -> switch (code) {
                    case UNKNOWN_DATASET -> read.stream().anyMatch(archive -> promises.wasAbsentSince(archive, began));
                    case EXPIRED_SNAPSHOT -> pinned.stream().anyMatch(version -> isGone(read, version));
                    default -> false;
                });
    }

    private boolean isGone(List<Archive> archives, long version) {
        return !promises.offers(version)
                || archives.stream().anyMatch(archive -> history.lastDropOf(archive) > version);
    }

    boolean isFullyReplicatedAndBalanced() {
        AtomicBoolean answer = new AtomicBoolean();
        requests.make("status", "", client -> {
            FederationStatus status = client.status();
            answer.set(status.getFullyReplicated() && status.getCopiesToMake() == 0);
        });
        return answer.get();
    }

    /** Of a base tile, which no view can fail to know. */
    void split(Tile tile, Tilings tilings) {
        int levels = !tilings.splitsInTime(tile) ? 1 : dice.between(0, 1);
        requests.make(
                "split by hand",
                tile,
                client -> client.tiles()
                        .split(List.of(ModelWire.encode(tile)), levels, 2 - levels, ProgressListener.NONE));
    }

    private void submitAndFetch(Question question) {
        submit(question);
        InterruptibleWaits.sleep(dice.millis(1, 3000));
        fetchAny();
    }

    private void submit(Question plain) {
        Question question = adapt(plain);
        requests.make(
                "submit",
                question,
                refusalsOf(question, OptionalLong.empty()),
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
        // Only a full disk, or a cancel that had not been acknowledged when the widening began, may end it.
        int cancelsOver = cancelsAcknowledged.count(archive);
        Predicate<ErrorCode> isRightRefusal = code -> code == ErrorCode.WIDENING_CANCELLED
                && (cancelsBegun.count(archive) > cancelsOver
                        || (requests.mayFail() && fullDisks.metWideningOf(archive)));
        requests.make("widening", archive + " to " + halo, isRightRefusal, client -> {
            client.widenHalo(archive.label(), space, time, /* force= */ true, ProgressListener.NONE);
            acknowledgedHalos.merge(archive, halo, Halo::union);
        });
    }

    void cancelWidening(Archive archive) {
        cancelsBegun.add(archive);
        requests.make("cancel of a widening", archive, code -> code == ErrorCode.WIDENING_CANCELLED, client -> {
            client.cancelWidening(archive.label());
            cancelsAcknowledged.add(archive);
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
}
