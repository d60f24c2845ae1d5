package org.trixel.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.simulation.jvm.SimulatedJvm;
import org.trixel.simulation.oracle.Partners;
import org.trixel.simulation.probe.OutsideInputs;
import org.trixel.simulation.probe.StaticState;
import org.trixel.simulation.scenario.Accounts;
import org.trixel.simulation.scenario.Analyses;
import org.trixel.simulation.scenario.BackupSchedules;
import org.trixel.simulation.scenario.BulkIngests;
import org.trixel.simulation.scenario.Census;
import org.trixel.simulation.scenario.Detours;
import org.trixel.simulation.scenario.FourthSite;
import org.trixel.simulation.scenario.Healing;
import org.trixel.simulation.scenario.HungDisks;
import org.trixel.simulation.scenario.LateRecords;
import org.trixel.simulation.scenario.LongStrays;
import org.trixel.simulation.scenario.LostDisks;
import org.trixel.simulation.scenario.LostParts;
import org.trixel.simulation.scenario.MixedSizes;
import org.trixel.simulation.scenario.NearCopies;
import org.trixel.simulation.scenario.Outcome;
import org.trixel.simulation.scenario.Overlaps;
import org.trixel.simulation.scenario.Player;
import org.trixel.simulation.scenario.RackLosses;
import org.trixel.simulation.scenario.Schedules;
import org.trixel.simulation.scenario.SharedEntries;
import org.trixel.simulation.scenario.SilentNodes;
import org.trixel.simulation.scenario.Summaries;
import org.trixel.simulation.scenario.TimelessSplits;
import org.trixel.simulation.scenario.WideSites;
import org.trixel.simulation.scenario.WipedSite;

/**
 * Deterministic simulation testing: plays seeded schedules of requests and faults against the real nodes and clients,
 * in virtual time, and checks the promises throughout. It also tests that the simulation is itself deterministic. See
 * {@code testing/simulation/README.md}.
 *
 * <p>{@code -Dseeds=1-10000} plays other schedules than the usual ones, and {@code -Djvms=6} uses more cores.
 * {@code -Dreplay=7} traces one schedule; {@code -Dtwice=1-200} checks more of them for determinism.
 */
class SimulationTest {
    private static final int JVMS =
            Integer.getInteger("jvms", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));

    private static final int USUAL_SCHEDULES = 300;

    /** A simulation in which these no longer happen would pass, and show little. */
    private static final String[] MUST_HAPPEN = {
        "change failed",
        "change after its client had gone",
        "late write refused",
        "job done after retries",
        "job begun again after an ingest",
        "fetch done",
        "slice combined",
        "fetch STRIPE",
        "fetch LAST",
        "packed block across sites",
        "result fetched in named chunks",
        "widening done",
        "widening refused as WIDENING_CANCELLED",
        "piece handed back",
        "committed piece dropped",
        "uncommitted piece swept",
        "rotten piece doubted",
        "partial across sites",
        "halo supplement across sites",
        "raw within a site",
        "pages read within a site",
        "worst loss",
        "handoff node for a long step",
        "split in space",
        "split in time",
        "nested split",
        "job went on with the leaves of a tile",
        "split after a cancelled one",
        "split filled within a site",
        "commit of a tile that was split meanwhile",
        "moves switched",
        "moves cancelled",
        "switch before a batch was proven",
        "switch refused",
        "batch removed by COMPACT",
        "batch removed by COLLECT",
        "released piece swept",
        "expired version kept for a job",
        "dropped dataset kept for a job",
        "job refused as EXPIRED_SNAPSHOT",
        "creation anew done",
        "ambush ProveCompleteness",
        "ambush Copy",
        "ambush BuildCompacted",
        "late SWITCH_OVER",
        "split by hand done",
        "late LEAVE",
        "node joined",
        "node left",
        "moves between sites",
        "late COMPACT"
    };

    private static final List<String> AMBUSHED_ENTRIES = List.of("BEGIN", "SWITCH_OVER", "COMPACT", "COLLECT");

    /** By the property that chooses each for a replay. */
    private static final Map<String, Class<?>> SCRIPTS = Map.ofEntries(
            Map.entry("accounts", Accounts.class),
            Map.entry("overlaps", Overlaps.class),
            Map.entry("analyses", Analyses.class),
            Map.entry("fourth", FourthSite.class),
            Map.entry("summaries", Summaries.class),
            Map.entry("detours", Detours.class),
            Map.entry("silent", SilentNodes.class),
            Map.entry("wide", WideSites.class),
            Map.entry("shared", SharedEntries.class),
            Map.entry("late", LateRecords.class),
            Map.entry("bulk", BulkIngests.class),
            Map.entry("parts", LostParts.class),
            Map.entry("timeless", TimelessSplits.class),
            Map.entry("sizes", MixedSizes.class),
            Map.entry("strays", LongStrays.class),
            Map.entry("backups", BackupSchedules.class),
            Map.entry("disks", LostDisks.class),
            Map.entry("wiped", WipedSite.class),
            Map.entry("racks", RackLosses.class),
            Map.entry("near", NearCopies.class),
            Map.entry("healing", Healing.class));

    @TempDir
    static Path folder;

    private static SimulatedJvm jvm;
    private static Schedules schedules;

    @BeforeAll
    static void rewriteClasses() throws IOException {
        jvm = new SimulatedJvm(folder);
        schedules = new Schedules(folder, jvm, Player.class);
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void everyScheduleKeepsThePromises() {
        List<Outcome> outcomes = schedules.play(seeds(System.getProperty("seeds", "1-" + USUAL_SCHEDULES)), JVMS);

        Map<String, Integer> tally = new TreeMap<>();
        outcomes.forEach(outcome -> outcome.tally().forEach((what, count) -> tally.merge(what, count, Integer::sum)));
        System.out.printf(
                "%d schedules, %d steps: %s%n",
                outcomes.size(), outcomes.stream().mapToLong(Outcome::steps).sum(), tally);
        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        if (outcomes.size() >= USUAL_SCHEDULES) {
            assertThat(tally).as("what the schedules came to").containsKeys(MUST_HAPPEN);
            for (String entry : AMBUSHED_ENTRIES) {
                assertThat(tally).containsKeys("ambush before " + entry, "ambush after " + entry);
            }
            assertThat(Partners.values()).allMatch(partners -> tally.containsKey("partners found by " + partners));
        }
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void ingestsAndRepairDoWithoutDisksThatHangForGood() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, HungDisks.class).play(seeds(System.getProperty("seeds", "1-20")), JVMS);
        assertThat(outcomes).extracting(Outcome::failure).containsOnly("");
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("ingests beside hung disks", "repair beside hung disks");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void aLostDiskVoidsWhatItsNodeHasSaidOfIt() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, LostDisks.class).play(seeds(System.getProperty("seeds", "1-6")), JVMS);

        assertThat(outcomes)
                .allSatisfy(outcome -> assertThat(outcome.failure())
                        .as("-Ddisks -Dreplay=%d", outcome.seed())
                        .isEmpty())
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("disk lost before a receipt", "disks lost under receipts", "lost disks returned");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void aWipedSiteFetchesItsPiecesFirstAndCopiesSmallSupplements() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, WipedSite.class).play(seeds(System.getProperty("seeds", "1-6")), 1);

        assertThat(outcomes)
                .allSatisfy(outcome -> assertThat(outcome.failure())
                        .as("-Dwiped -Dreplay=%d", outcome.seed())
                        .isEmpty())
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("supplement asked of another site");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void repairAsksNoOtherSiteForWhatItsOwnHas() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, NearCopies.class).play(seeds(System.getProperty("seeds", "1-12")), 1);

        assertThat(outcomes)
                .allSatisfy(outcome -> assertThat(outcome.failure())
                        .as("-Dnear -Dreplay=%d", outcome.seed())
                        .isEmpty())
                .flatMap(outcome -> outcome.tally().keySet())
                .contains(
                        "repair after a stall",
                        "repair beside a restart",
                        "supplements gathered again",
                        "healing after a restart");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void oldDisksThatReturnDuringAFaultAndAChangeOfMembersBreakNoPromise() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, Overlaps.class).play(seeds(System.getProperty("seeds", "1-16")), JVMS);
        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Doverlaps -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("restored during moves", "node joined", "node left");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void nodesThatStayDownAreMadeUpForWhateverElseFails() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, Healing.class).play(seeds(System.getProperty("seeds", "1-12")), JVMS);

        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Dhealing -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains(
                        "node made up for within its site",
                        "node lost again as it returned",
                        "piece copied in peace",
                        "nodes made up for while a site is lost",
                        "ambush after SWITCH_OVER");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void copiesStayInDifferentRacksWhateverFails() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, RackLosses.class).play(seeds(System.getProperty("seeds", "1-3")), JVMS);

        assertThat(outcomes)
                .allSatisfy(outcome -> assertThat(outcome.failure())
                        .as("-Dracks -Dreplay=%d", outcome.seed())
                        .isEmpty())
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("a rack lost at each site", "rack named late");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void timelessTilesAreSplitAndJoinedWhateverFails() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, TimelessSplits.class).play(seeds(System.getProperty("seeds", "1-20")), JVMS);

        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Dtimeless -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains(
                        "pages of a bucket",
                        "pages of a timeless child",
                        "scan of a part of a leaf",
                        "worst loss in a timeless split");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void tilesOfMixedSizesAreSplitAndJoinedWhateverFails() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, MixedSizes.class).play(seeds(System.getProperty("seeds", "1-10")), JVMS);

        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Dsizes -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("pages of a base tile", "pages of a long tile", "split while its pages were awaited");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void theLastCopiesOfALongTileAreNotSwept() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, LongStrays.class).play(seeds(System.getProperty("seeds", "1-6")), JVMS);

        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Dstrays -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("repaired from strays", "strays of compacted batches kept");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void thePiecesThatBackupsNameStayUntilThoseAreReleased() {
        List<Outcome> outcomes = new Schedules(folder, jvm, BackupSchedules.class)
                .play(seeds(System.getProperty("seeds", "1-20")), JVMS);

        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Dbackups -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("removed batch held", "split tile held", "moved slot held");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void stagesAndRunningValuesKeepThePromises() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, Analyses.class).play(seeds(System.getProperty("seeds", "1-20")), JVMS);
        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Danalyses -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("running values handed on", "job done after retries", "worst loss");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void stagesAndRunningValuesGoOnWithAFourthSite() {
        List<Outcome> outcomes = new Schedules(folder, jvm, FourthSite.class)
                .play(
                        Optional.ofNullable(System.getProperty("seeds"))
                                .map(SimulationTest::seeds)
                                .orElse(List.of(770062L, 770063L, 770064L, 770065L, 770075L)),
                        JVMS);

        assertThat(outcomes)
                .allSatisfy(outcome -> assertThat(outcome.failure())
                        .as("-Dfourth -Dreplay=%d", outcome.seed())
                        .isEmpty())
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("fourth site", "moves between sites", "running values handed on");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void noSummaryGivesAStaleAnswer() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, Summaries.class).play(seeds(System.getProperty("seeds", "1-20")), JVMS);

        assertThat(outcomes)
                .allSatisfy(outcome -> assertThat(outcome.failure())
                        .as("-Dsummaries -Dreplay=%d", outcome.seed())
                        .isEmpty())
                .flatMap(outcome -> outcome.tally().keySet())
                .contains(
                        "job partly from summaries",
                        "job wholly from summaries",
                        "batch removed by COMPACT",
                        "split in time");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void sitesThatForwardTheirCallsKeepThePromises() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, WideSites.class).play(seeds(System.getProperty("seeds", "1-12")), JVMS);
        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Dwide -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("forwarded Scan", "forwarded Ping", "worst loss");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void requestsDoWithoutAStripeOrAHeadThatLetsThemDown() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, Detours.class).play(seeds(System.getProperty("seeds", "1")), 1);
        assertThat(outcomes).extracting(Outcome::failure).containsOnly("");
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("stripe refused", "stripe fell silent", "head cut off from its branch");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void aSiteIsToldOnceOfAFrozenNodeAndNeverOfALostRoute() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, SilentNodes.class).play(seeds(System.getProperty("seeds", "1-3")), 1);
        assertThat(outcomes).extracting(Outcome::failure).containsOnly("");
        assertThat(outcomes).flatMap(outcome -> outcome.tally().keySet()).contains("report not confirmed");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void jobsThatShareAnEntryHaveFreshSnapshots() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, SharedEntries.class).play(seeds(System.getProperty("seeds", "1-20")), JVMS);
        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Dshared -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains("confirmations shared an entry", "job done after retries");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void jobsThatAreRecordedLaterReadOneFreshSnapshot() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, LateRecords.class).play(seeds(System.getProperty("seeds", "1-6")), JVMS);
        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Dlate -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains(
                        "quorum read", "job without a leader", "job took a second id", "job resumed without a record");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void bulkIngestsAreWholeOrAbsentAndLeaveNothingBehind() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, BulkIngests.class).play(seeds(System.getProperty("seeds", "1-40")), JVMS);
        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Dbulk -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains(
                        "bulk ingest ended by its id",
                        "bulk ingest ended by another write",
                        "batch removed by ADVANCE_PAGES",
                        "worst loss");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void partsThatHaveLostTheirCopiesAreSentAgain() {
        assertThat(new Schedules(folder, jvm, LostParts.class).play(seeds(System.getProperty("seeds", "1-8")), 1))
                .allSatisfy(outcome -> {
                    assertThat(outcome.failure())
                            .as("-Dparts -Dreplay=%d", outcome.seed())
                            .isEmpty();
                    assertThat(outcome.tally())
                            .as("-Dparts -Dreplay=%d", outcome.seed())
                            .containsKeys("part that had lost its copies", "change done", "job done");
                });
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void noNodeMakesMoreCallsOrFarConnectionsAmongAThousandThanAmongAFew() {
        List<Outcome> outcomes = new Schedules(folder, jvm, Census.class).play(List.of(6L, 60L, 333L), 3, "-Xmx3g");
        outcomes.forEach(outcome -> System.out.printf("%d nodes: %s%n", 3 * outcome.seed(), outcome.tally()));
        assertThat(outcomes).extracting(Outcome::failure).containsOnly("");
        Map<String, Integer> most = Map.of(
                Census.FAR_PEERS,
                12,
                Census.STATUS,
                30,
                Census.TALLIES,
                12,
                // One question through the tree: eight branches, and two other sites.
                Census.RECOUNTS,
                10,
                // A commit that is held back must have its copies counted twice.
                Census.LATE_COUNTS,
                20,
                Census.SEARCH,
                40,
                Census.DEAD_SITE,
                250);
        for (Outcome outcome : outcomes) {
            most.forEach((what, bound) -> assertThat(outcome.tally().get(what))
                    .as("%s, among %d nodes", what, 3 * outcome.seed())
                    .isLessThanOrEqualTo(bound));
        }
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void aSeedGivesTheSameTraceInAnotherJvmAndAfterOtherSchedules() throws IOException {
        assertThat(schedules.findDivergences(seeds(System.getProperty("twice", "1-12"))))
                .isEmpty();
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void nothingThatCodeTakesFromOutsideChangesATrace() throws IOException {
        Schedules probes = new Schedules(folder, jvm, OutsideInputs.class);

        assertThat(probes.play(seeds("1"), 1)).extracting(Outcome::failure).containsExactly("");
        assertThat(probes.findDivergences(seeds("1-6"))).isEmpty();
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void aLapseOfDeterminismIsTracedToItsCode() throws IOException {
        assertThat(new Schedules(folder, jvm, StaticState.class).findDivergences(seeds("1-3")))
                .hasSize(2)
                .first(STRING)
                .contains("Seed 1 diverges")
                .containsPattern("Then in one run:\\R.* starts thread 2 <- StaticState.java");
    }

    @Test
    @DisabledIfSystemProperty(named = "replay", matches = ".+")
    void revocationsCancellationsAndTagsHoldUnderFaults() {
        List<Outcome> outcomes =
                new Schedules(folder, jvm, Accounts.class).play(seeds(System.getProperty("seeds", "1-24")), JVMS);
        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.failure().isEmpty())
                        .map(outcome -> "\n-Daccounts -Dreplay=%d %s".formatted(outcome.seed(), outcome.failure())))
                .isEmpty();
        assertThat(outcomes)
                .flatMap(outcome -> outcome.tally().keySet())
                .contains(
                        "change refused as BAD_TOKEN",
                        "change refused as FORBIDDEN",
                        "job refused as BAD_TOKEN",
                        "job refused as FORBIDDEN",
                        "fetch refused as JOB_CANCELLED",
                        "round of the nodes done",
                        "job behind the horizon",
                        "batch removed by COMPACT");
    }

    @Test
    @EnabledIfSystemProperty(named = "replay", matches = ".+")
    void replay() {
        Path trace = Path.of("target", "trace.txt").toAbsolutePath();
        Class<?> script = SCRIPTS.keySet().stream()
                .filter(Boolean::getBoolean)
                .findAny()
                .<Class<?>>map(SCRIPTS::get)
                .orElse(Player.class);
        Schedules chosen = new Schedules(folder, jvm, script);

        assertThat(chosen.replay(Long.getLong("replay"), trace).failure())
                .as("See %s", trace)
                .isEmpty();
    }

    private static List<Long> seeds(String range) {
        String[] ends = range.split("-", 2);
        return LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[ends.length - 1]))
                .boxed()
                .toList();
    }
}
