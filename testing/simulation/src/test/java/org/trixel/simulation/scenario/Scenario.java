package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.CopiedPieces;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.protocol.v1.SplitSettingsProto;
import org.trixel.simulation.machine.CatalogLog;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.DiskAudit;
import org.trixel.simulation.oracle.History;
import org.trixel.simulation.oracle.MapTally;
import org.trixel.simulation.oracle.Promises;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.oracle.VersionAudit;
import org.trixel.simulation.oracle.Wiretap;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * The script of one schedule: a calm start, a storm of requests and faults, recovery, and then perhaps the largest loss
 * of machines that the federation promises to survive.
 */
final class Scenario {
    private static final int USERS = 3;
    private static final int REQUESTS_EACH = 3;
    private static final List<Archive> DROPPED = List.of(Archive.CLOUD, Archive.TRACK);
    private static final Duration MAX_RECOVERY = Duration.ofMinutes(3);

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Growth growth;
    private final BiConsumer<Nemesis, Growth> strike;
    private final Requests requests;
    private final FullDisks fullDisks;
    private final Users users;
    private final Reshaper reshaper;
    private final DiskAudit disks;
    private final VersionAudit versions;
    private Optional<BackupSchedules> backups = Optional.empty();
    private Optional<Healing> outages = Optional.empty();

    private boolean splitsTimeless;
    private Runnable beforeTheLoss = () -> {};
    private Consumer<Roster> changeOfMembers = Roster::change;

    /** @param strike what each of the storm's faults does */
    Scenario(Host director, Path folder, Function<Dice, Growth> drawGrowth, BiConsumer<Nemesis, Growth> strike) {
        this(new Cluster(director, folder), drawGrowth, strike);
    }

    Scenario(Cluster cluster, Function<Dice, Growth> drawGrowth, BiConsumer<Nemesis, Growth> strike) {
        this.cluster = cluster;
        this.strike = strike;
        world = cluster.world();
        dice = world.dice();
        growth = drawGrowth.apply(dice);
        world.note(growth, world.knobs());
        CatalogLog log = cluster.log();
        History history = new History(world);
        Promises promises = new Promises(log.view(), growth.retention());
        requests = new Requests(cluster);
        fullDisks = new FullDisks(cluster);
        users = new Users(world, requests, history, promises, fullDisks);
        reshaper = new Reshaper(cluster);
        disks = new DiskAudit(cluster);
        versions = new VersionAudit(cluster, history, promises);
        cluster.sockets().tap(new Wiretap(world));
        cluster.sockets().tap((from, to, _, message) -> {
            if (message instanceof JobFrame frame && frame.hasPages()) {
                world.check(from.site().equals(to.site()), "Pages of a piece crossed from %s to %s", from, to);
                world.count("pages read within a site");
            }
        });
        cluster.sockets().tap((from, to, _, message) -> history.overhear(from, to, message));
        log.onEntry(new MapTally(world, log.view())::note);
        log.onEntry(entry -> {
            if (log.view().version() > history.newest()) {
                history.tookEffect(entry, log.ingests());
            }
        });
        log.onEntry(promises::note);
        log.onEntry(disks::check);
        log.onEntry(versions::check);
    }

    void playWithAnalyses() {
        users.askForAnalyses();
        play();
    }

    void playWithAnalysesAndAFourthSite() {
        changeOfMembers = roster -> {
            InterruptibleWaits.sleep(dice.millis(1, 4000));
            roster.addASite();
        };
        playWithAnalyses();
    }

    void playWithSharedConfirmations() {
        cluster.log().shareConfirmations(dice.millis(20, 900));
        play();
    }

    /** Every outage of the storm is then long enough to be made up for. */
    void playWithHealing() {
        outages = Optional.of(new Healing(cluster, requests, users));
        play();
    }

    void playWithRacks(int racks, boolean namesLate, boolean heals) {
        RackLosses script = new RackLosses(cluster, requests, users, racks);
        if (namesLate) {
            changeOfMembers = roster -> {
                script.name();
                roster.change();
                script.name();
            };
        } else if (heals) {
            outages = Optional.of(new Healing(cluster, requests, users));
        } else if (!growth.reshapes()) {
            // Only the planner moves slots then, and it has no excuse.
            cluster.log().onEntry(_ -> script.checkApartIfMoved());
            world.count("racks checked at every entry");
        }
        beforeTheLoss = () -> {
            script.loseARackAtEachSite();
            awaitOrder(false);
        };
        play();
    }

    /** Two nodes that are left of a wide site lack most tiles, so their jobs have scans sent to other sites. */
    void playAndLoseMostOfASite() {
        play();
        if (!world.tally().containsKey("worst loss")) {
            awaitOrder(false);
            String site = dice.pick(cluster.initialMembers().sites());
            cluster.machinesAt(site).stream().skip(2).forEach(machine -> machine.stop(false));
            for (int job = 0; job < 9; job++) {
                users.run(Question.draw(dice));
            }
        }
    }

    void playWithSummaries() {
        cluster.machines().forEach(Machine::keepSummaries);
        users.askAgain();
        play();
    }

    void playWithTimelessSplits() {
        splitsTimeless = true;
        reshaper.favourTimelessTiles();
        if (dice.chance(0.6)) {
            world.makePartnersHeavy();
        }
        cluster.sockets().tap((_, _, _, message) -> {
            TileMap map = cluster.log().view().tileMap();
            for (Tile tile : MixedSizes.tilesAskedIn(message)) {
                world.count(
                        !tile.isTimeless()
                                ? "pages of a bucket"
                                : map.lineage(tile).isEmpty()
                                        ? "pages of a timeless tile"
                                        : "pages of a timeless child");
            }
            if (message instanceof ScanRequest request
                    && request.getTilesList().stream()
                            .map(ModelWire::decode)
                            .anyMatch(tile -> !map.around(tile).equals(tile))) {
                world.count("scan of a part of a leaf");
            }
        });
        play();
    }

    void playWithMixedSizes() {
        users.chooseTileSizes(archive -> MixedSizes.drawSize(archive, dice));
        reshaper.addLongTiles();
        if (dice.chance(0.3)) {
            world.makePartnersHeavy();
        }
        if (dice.chance(0.3)) {
            users.askForAnalyses();
        }
        if (dice.chance(0.2)) {
            users.ingestInParts();
        }
        MixedSizes script = new MixedSizes(cluster, reshaper, users);
        script.tally();
        beforeTheLoss = () -> {
            script.splitBetweenReads();
            awaitOrder(false);
        };
        play();
    }

    void playWithBackups() {
        backups = Optional.of(new BackupSchedules(cluster, requests));
        play();
    }

    void playInParts() {
        users.ingestInParts();
        play();
    }

    void play() {
        InterruptibleWaits.sleep(Duration.ofSeconds(2));
        TaskGroup.forEach(List.of(Archive.values()), archive -> {
            users.create(archive);
            if (archive == Archive.RAIN || splitsTimeless || dice.chance(0.6)) {
                users.change(Change.drawIngest(archive, dice));
            }
        });
        if (growth.reshapes() && dice.chance(0.4)) {
            splitInPeace();
        }
        configure();
        outages.ifPresent(Healing::hasten);
        Nemesis nemesis = new Nemesis(cluster, requests, fullDisks);
        try (TaskGroup operator = new TaskGroup(1)) {
            if (growth.changesMembers()) {
                operator.start(() -> changeOfMembers.accept(new Roster(cluster, requests, nemesis)));
            }
            storm(nemesis);
            world.note("HEALED");
            operator.awaitAll();
        }
        backups.ifPresent(BackupSchedules::checkAndRelease);
        awaitOrder(growth.collects());
        DROPPED.forEach(users::createIfDropped);
        if (growth.reshapes() && dice.chance(0.3)) {
            new Overtaking(cluster, reshaper).during(() -> users.run(Question.draw(dice)));
            awaitOrder(false);
        }
        if (dice.chance(0.2)) {
            new FalseStart(cluster, /* isPeaceful= */ false)
                    .between(
                            () -> users.change(Change.drawIngest(Archive.RAIN, dice)),
                            () -> users.run(Question.draw(dice)));
            awaitOrder(false);
        }
        if (dice.chance(0.2)) {
            new LateWrite(cluster, requests, users).play();
            awaitOrder(false);
        }
        beforeTheLoss.run();
        if (outages.isPresent()) {
            outages.get().play(() -> awaitOrder(false));
        } else if (splitsTimeless) {
            loseTheWorstInATimelessSplit();
        } else if (dice.chance(0.5)) {
            loseTheWorst();
        }
        users.change(Change.drawIngest(Archive.RAIN, dice));
        users.run(Question.draw(dice));
        users.run(Question.drawOfLongSteps(dice));
        users.fetchAny();
    }

    private void splitInPeace() {
        awaitOrder(false);
        Runnable untap = cluster.sockets().tap((from, to, _, message) -> {
            if (message instanceof CopiedPieces) {
                world.check(from.site().equals(to.site()), "A split was filled from another site: %s to %s", from, to);
                world.count("split filled within a site");
            }
        });
        reshaper.split();
        InterruptibleWaits.sleep(Duration.ofSeconds(2));
        awaitOrder(false);
        untap.run();
    }

    private void configure() {
        if (growth.compacts()) {
            CompactionSettings eager = CompactionSettings.newBuilder()
                    .setQuietMillis(dice.pick(List.of(0, 0, 300, 2000)))
                    .setMany(dice.between(2, 6))
                    .build();
            requests.make("compaction setting", eager.getQuietMillis(), client -> client.compaction(eager));
        }
        if (growth.splitsByItself()) {
            SplitSettingsProto eager = SplitSettingsProto.newBuilder()
                    .setFloorBytes(dice.pick(List.of(300, 600)))
                    .setIntervalMillis(1000)
                    .build();
            requests.make(
                    "splitting setting",
                    eager.getFloorBytes(),
                    client -> client.tiles().setSplitting(eager));
        }
        if (growth.collects()) {
            requests.make("retention", "", client -> client.retain(_ -> growth.retention()));
        }
    }

    private void storm(Nemesis nemesis) {
        requests.tolerateFailures(true);
        try (TaskGroup taskGroup = new TaskGroup(Integer.MAX_VALUE)) {
            grow(taskGroup, nemesis);
            backups.ifPresent(script -> taskGroup.start(() -> useForAWhile(script::backUp)));
            for (int user = 0; user < USERS; user++) {
                taskGroup.start(
                        () -> useForAWhile(splitsTimeless ? users::doAnythingWithLongSteps : users::doAnything));
            }
            taskGroup.start(() -> useForAWhile(users::doAnythingWithLongSteps));
            // In few schedules, since halo supplements take more steps than all the rest.
            for (int widenings = dice.pick(List.of(0, 0, 0, 0, 0, 0, 0, 0, 1, 2)); widenings > 0; widenings--) {
                taskGroup.start(() -> widenSoon(Archive.RAIN));
            }
            if (dice.chance(0.06)) {
                taskGroup.start(() -> widenSoon(dice.pick(List.of(Archive.MEANS, Archive.MEANS, Archive.LAND))));
            }
            for (int faults = dice.between(2, 10); faults > 0; faults--) {
                taskGroup.start(() -> {
                    InterruptibleWaits.sleep(Duration.ofMillis(dice.between(0, 5000)));
                    strike.accept(nemesis, growth);
                });
            }
            taskGroup.awaitAll();
        }
        requests.tolerateFailures(false);
    }

    private void grow(TaskGroup taskGroup, Nemesis nemesis) {
        for (int planners = growth.reshapes() ? dice.between(1, 2) : 0; planners > 0; planners--) {
            taskGroup.start(() -> useForAWhile(reshaper::doAnything));
        }
        if (growth.reshapes() && dice.chance(0.3)) {
            taskGroup.start(() -> {
                InterruptibleWaits.sleep(dice.millis(100, 6000));
                users.split(reshaper.drawHotTile(), cluster.initialMembers().tilings());
            });
        }
        if (growth.drops()) {
            taskGroup.start(() -> dropSoon(dice.pick(DROPPED)));
        }
        for (int faults = growth.entries().isEmpty() ? 0 : dice.between(0, 4); faults > 0; faults--) {
            taskGroup.start(() -> {
                InterruptibleWaits.sleep(dice.millis(1, 4000));
                nemesis.strikeAt(growth);
            });
        }
    }

    private void dropSoon(Archive archive) {
        InterruptibleWaits.sleep(Duration.ofMillis(dice.between(0, 6000)));
        users.change(Change.drop(archive));
        InterruptibleWaits.sleep(dice.millis(1, 3000));
        users.createIfDropped(archive);
        users.change(Change.drawIngest(archive, dice));
    }

    private void widenSoon(Archive archive) {
        InterruptibleWaits.sleep(Duration.ofMillis(dice.between(0, 3000)));
        if (dice.chance(0.5)) {
            try (TaskGroup taskGroup = new TaskGroup(1)) {
                taskGroup.start(() -> users.widen(archive));
                InterruptibleWaits.sleep(dice.millis(1, 2000));
                users.cancelWidening(archive);
                taskGroup.awaitAll();
            }
        }
        users.widen(archive);
    }

    private void useForAWhile(Runnable use) {
        for (int request = 0; request < REQUESTS_EACH; request++) {
            InterruptibleWaits.sleep(Duration.ofMillis(dice.between(0, 3000)));
            use.run();
        }
    }

    /** The disks may take longer than {@code status} does: rot is found by the scrub, and leftovers by the sweep. */
    private void awaitOrder(boolean withoutGarbage) {
        IdleTimeout idleTimeout = new IdleTimeout(MAX_RECOVERY);
        for (Optional<String> disorder; (disorder = anyDisorder(withoutGarbage)).isPresent(); ) {
            world.check(!idleTimeout.isOver(), "No recovery: %s", disorder.get());
            InterruptibleWaits.sleep(Duration.ofSeconds(2));
        }
    }

    private Optional<String> anyDisorder(boolean withoutGarbage) {
        return disks.anyDisorder()
                .or(() -> withoutGarbage ? versions.anyGarbage() : Optional.empty())
                .or(() -> users.isFullyReplicatedAndBalanced() ? Optional.empty() : Optional.of("status says so"));
    }

    private void loseTheWorstInATimelessSplit() {
        reshaper.splitTimeless();
        InterruptibleWaits.sleep(dice.millis(1, 1500));
        if (!cluster.log().view().tileMap().pendingSplits().isEmpty()) {
            world.count("worst loss in a timeless split");
        }
        loseTheWorst();
        users.change(Change.drawIngest(dice.pick(List.of(Archive.LAND, Archive.MEANS)), dice));
        for (int job = 0; job < 5; job++) {
            users.run(Question.drawOfLongSteps(dice));
        }
    }

    private void loseTheWorst() {
        List<Machine> lost = cluster.drawWorstLoss();
        world.note("LOST FOR GOOD:", lost.stream().map(Machine::member).toList());
        world.count("worst loss");
        lost.forEach(machine -> machine.stop(dice.chance(0.5)));
    }
}
