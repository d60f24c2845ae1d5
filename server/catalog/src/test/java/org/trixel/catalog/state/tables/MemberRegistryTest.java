package org.trixel.catalog.state.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.state.MemberWriter;
import org.trixel.catalog.state.TestLog;
import org.trixel.catalog.state.TileMapWriter;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.IngestManifest;

class MemberRegistryTest {
    private static final Duration WAIT = Duration.ofSeconds(1);
    private static final Member A6 = new Member("a6", "a", "new-host", 1, 2);

    @TempDir
    Path folder;

    private TestLog log;
    private MemberWriter memberWriter;
    private final List<Command> sent = new ArrayList<>();

    @BeforeEach
    void start() {
        log = new TestLog(folder);
        memberWriter = log.replica.members((command, _) -> {
            sent.add(command);
            return log.append(command.toBuilder());
        });
        memberWriter.join(A6, 2, WAIT);
        log.register("a6", "disk-a6", 1, 0);
    }

    @AfterEach
    void stop() {
        log.close();
    }

    @Test
    void aNodeMayHaveTheAddressOfAMemberWhoseRemovalIsSigned() {
        Member successor = new Member("a7", "a", A6.host(), A6.port(), A6.raftPort());
        assertRefused(
                () -> memberWriter.join(successor, MemberSettings.DEFAULT, List.of("a1"), WAIT), "address of node a6");

        memberWriter.join(successor, MemberSettings.DEFAULT, List.of("a6"), WAIT);

        assertRefused(
                () -> memberWriter.join(
                        new Member("a8", "a", A6.host(), A6.port(), A6.raftPort()),
                        MemberSettings.DEFAULT,
                        List.of("a6"),
                        WAIT),
                "address of node a7");
    }

    @Test
    void aJoinLastsAndCanBeRepeatedButTakesNoOthersNameOrAddress() {
        memberWriter.join(A6, 3, WAIT);
        assertRefused(() -> memberWriter.join(new Member("a6", "a", "elsewhere", 1, 2), 1, WAIT), "name of its own");
        assertRefused(() -> memberWriter.join(new Member("a7", "a", "new-host", 2, 3), 1, WAIT), "address of node a6");
        log.close();

        try (CatalogReplica again = new CatalogReplica(folder, log.federation, 100, () -> {})) {
            assertThat(again.view().federation().members()).hasSize(16).endsWith(A6);
            assertThat(again.view().tileMap().federation().weight(A6)).isEqualTo(2);
        }
    }

    @Test
    void aDrainThatWouldWeakenTheRuleChangesNothing() {
        assertRefused(() -> drain(member("a1"), member("b1")), "Add nodes first");
        assertThat(log.view.federation().active()).hasSize(16);
        drain(member("a1"));
        assertRefused(() -> drain(A6), "Add nodes first");
    }

    @Test
    void aLateRepeatOfADrainDoesNotUndoItsCancellation() {
        drain(A6);
        Command drain = sent.getLast();
        memberWriter.updateMembers(List.of(A6), old -> new MemberSettings(old.weight(), false), WAIT);
        log.append(drain.toBuilder());
        assertThat(log.view.federation().isActive(A6)).isTrue();
    }

    @Test
    void aMovePlannedBeforeADrainGivesTheNodeNoSlot() {
        TileMap planned = log.view.tileMap();
        List<Member> next = new ArrayList<>(planned.holdersOfSlot(0));
        next.set(0, A6);
        drain(A6);
        TileMapWriter tileMapWriter = new TileMapWriter((command, _) -> log.append(command.toBuilder()));
        assertRefused(() -> tileMapWriter.begin(planned, Map.of(0, next), List.of(), WAIT), "draining");
    }

    @Test
    void aDrainingNodeDoesNotHandoffNode() {
        assertThat(log.view.tileMap().candidates(Samples.tile(0), "a")).contains(A6);
        drain(A6);
        assertThat(log.view.tileMap().candidates(Samples.tile(0), "a")).doesNotContain(A6);
    }

    @Test
    void onlyADrainedNodeWithoutSlotsOrSeatLeaves() {
        assertRefused(() -> leave(A6, proofs()), "not been drained");
        drain(member("a1"));
        assertRefused(() -> leave(member("a1"), proofs()), "not been drained");
        memberWriter.updateMembers(List.of(member("a1")), _ -> MemberSettings.DEFAULT, WAIT);

        TileMapWriter tileMapWriter = new TileMapWriter((command, _) -> log.append(command.toBuilder()));
        List<Member> next = Stream.concat(log.view.tileMap().holdersOfSlot(0).stream(), Stream.of(A6))
                .toList();
        tileMapWriter.begin(log.view.tileMap(), Map.of(0, next), List.of(), WAIT);
        drain(A6);
        assertRefused(() -> leave(A6, proofs()), "not been drained");
        tileMapWriter.cancel(List.of(0), List.of(), WAIT);

        seat("a6", "a2", "a3");
        assertRefused(() -> leave(A6, proofs()), "not been drained");
        seat("a1", "a2", "a3");
        leave(A6, proofs());
        leave(A6, proofs());

        assertThat(log.view.federation().formerMembers()).containsExactly(A6);
        assertRefused(() -> memberWriter.join(A6, 1, WAIT), "once had");
        assertRefused(() -> tileMapWriter.begin(log.view.tileMap(), Map.of(0, next), List.of(), WAIT), "has left");
    }

    @Test
    void hintedCopiesEndOnlyOnProofThatIsCurrentAndCoversThem() {
        drain(A6);
        ProofSet beforeTheHintedCopy = proofs();
        log.commit(withCopyAtA6());
        assertRefused(() -> leave(A6, beforeTheHintedCopy), "proven");
        assertRefused(() -> leave(A6, proofs("b1", "b2")), "proven");
        ProofSet beforeTheWipes = proofs();
        log.register("b1", "empty-1", 1, 0);
        log.register("b2", "empty-2", 1, 0);
        assertRefused(() -> leave(A6, beforeTheWipes), "proven");
        assertThat(hintedCopiesOfA6()).hasSize(1);

        leave(A6, proofs("b1"));
        assertThat(hintedCopiesOfA6()).isEmpty();
        log.commit(withCopyAtA6());
        assertThat(hintedCopiesOfA6()).as("its receipts count no more").isEmpty();
    }

    @Test
    void theSeatPlanChangesOnlyWhenTheSeatsHave() {
        IntStream.rangeClosed(1, 5)
                .forEach(number -> memberWriter.join(new Member("d" + number, "d", "d" + number, 1, 2), 1, WAIT));
        drain(member("c1"));
        seat(InitialVoters.of(log.federation).stream().map(Member::name).toArray(String[]::new));
        memberWriter.adoptSeatPlan(WAIT);
        assertThat(log.view.seatPlan().seatsAt("c")).isEqualTo(5);

        seat(InitialVoters.of(log.federation).stream()
                .map(node -> node.name().replace('c', 'd'))
                .toArray(String[]::new));
        memberWriter.adoptSeatPlan(WAIT);
        assertThat(log.view.seatPlan().seatsBySite()).isEqualTo(Map.of("a", 5, "b", 5, "d", 5));
    }

    private IngestManifest.Builder withCopyAtA6() {
        IngestManifest.Builder manifest = Samples.steps(log.view, 0);
        BatchManifest.Builder batch = manifest.getBatchesBuilder(0);
        batch.addReceiptsBuilder().setNode("a6").setDisk("disk-a6").setTiles(batch.getFootprint());
        return manifest;
    }

    private List<IngestRegistry.HintedCopy> hintedCopiesOfA6() {
        return log.replica.ingests((_, _) -> 0).hintedCopiesOn(A6, Optional.empty(), 100);
    }

    private ProofSet proofs(String... silent) {
        ProofSet.Builder set = ProofSet.newBuilder().setLogIndex(log.view.index());
        for (Member node : log.federation.members()) {
            if (!List.of(silent).contains(node.name())) {
                set.addProofsBuilder()
                        .getSignatureBuilder()
                        .setNode(node.name())
                        .setDisk(log.view.diskOf(node).orElseThrow());
            }
        }
        return set.build();
    }

    private void seat(String... nodes) {
        log.replica.apply(Entry.newBuilder()
                .setTerm(1)
                .setIndex(log.replica.index() + 1)
                .addAllSeats(Stream.of(nodes)
                        .map(node -> new VoterSeat(node, "disk").id())
                        .toList())
                .build());
    }

    private void drain(Member... nodes) {
        memberWriter.updateMembers(List.of(nodes), old -> new MemberSettings(old.weight(), true), WAIT);
    }

    private void leave(Member node, ProofSet proofs) {
        memberWriter.leave(List.of(node), proofs, WAIT);
    }

    private Member member(String name) {
        return log.federation.member(name);
    }

    private static void assertRefused(Runnable write, String reason) {
        assertThatThrownBy(write::run).isInstanceOf(TrixelException.class).hasMessageContaining(reason);
    }
}
