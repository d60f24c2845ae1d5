package org.trixel.node.maintenance.rebalance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.node.auth.AccessRole;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.HealingSettings;
import org.trixel.protocol.v1.Pong;
import org.trixel.testing.catalog.UnreplicatedCatalog;

class AbsenceMonitorTest {
    private final FakeNetwork network = new FakeNetwork();
    private boolean lacksDisks;
    private UnreplicatedCatalog catalog;
    private AbsenceMonitor monitor;
    private Duration now = Duration.ZERO;

    @BeforeEach
    void start(@TempDir Path folder) {
        List<Member> members = Stream.of("a1 a2 a3 a4 a5 a6 b1 b2 b3 c1 c2".split(" "))
                .map(name -> new Member(name, name.substring(0, 1), name, 1, 2))
                .toList();
        network.routes.unary(
                ClientsGrpc.getPingMethod(),
                AccessRole.CLIENT,
                _ -> Pong.newBuilder().setLacksDisks(lacksDisks).build());
        catalog = new UnreplicatedCatalog(folder, new Federation(members, Tiling.DEFAULT));
        monitor = new AbsenceMonitor(network, catalog, () -> now);
    }

    @AfterEach
    void stop() {
        catalog.close();
    }

    @Test
    void aNodeIsAbsentFromHalfAnHourOfOneOutageUntilItAnswers() {
        assertThat(absentAfter(29, "a2")).isEmpty();
        assertThat(absentAfter(1)).isEmpty();
        assertThat(absentAfter(29, "a2")).isEmpty();
        assertThat(absentAfter(3, "a2")).containsExactly("a2");
        assertThat(absentAfter(1)).isEmpty();
    }

    @Test
    void anAnswerFromANodeWithoutDisksDoesNotEndItsAbsence() {
        assertThat(absentAfter(32, "a2")).containsExactly("a2");
        // Between surveys only the absent node is asked.
        lacksDisks = true;
        network.suspects.clear();
        now = now.plusSeconds(10);
        monitor.plan();
        assertThat(catalog.view()
                        .federation()
                        .isAbsent(catalog.view().federation().member("a2")))
                .isTrue();
    }

    @Test
    void aSiteDoesNotHealIfOverHalfIsDownOrTooFewAreLeftForItsCopies() {
        assertThat(absentAfter(40, "a2", "a3", "a4", "a5", "c1")).isEmpty();
        assertThat(absentAfter(2, "a2", "a3", "a4", "c1")).containsExactly("a2", "a3", "a4");
        assertThat(absentAfter(2, "a2", "a3", "a4", "a5")).isEmpty();
    }

    @Test
    void aNewLeaderKeepsTheMarksAndOneThatLookedAwayTimesAnew() {
        assertThat(absentAfter(32, "a2")).containsExactly("a2");
        monitor = new AbsenceMonitor(network, catalog, () -> now);
        assertThat(absentAfter(20, "a2", "b1")).containsExactly("a2");
        now = now.plusHours(1);
        assertThat(absentAfter(20, "a2", "b1")).containsExactly("a2");
    }

    @Test
    void turningItOffEndsHealingThatIsUnderWayAndALateChangeUndoesNothing() {
        assertThat(absentAfter(32, "a2")).containsExactly("a2");
        catalog.members()
                .setHealing(HealingSettings.newBuilder().setEnabled(false).build(), Duration.ZERO);
        assertThatThrownBy(() -> catalog.members()
                        .setHealing(
                                HealingSettings.newBuilder().setEnabled(true).build(), Duration.ZERO))
                .hasMessageContaining("changed meanwhile");
        assertThat(absentAfter(40, "a2", "b1")).isEmpty();
    }

    private List<String> absentAfter(int minutes, String... down) {
        network.suspects.clear();
        Stream.of(down).map(catalog.view().federation()::member).forEach(network.suspects::add);
        for (int second = 0; second < 60 * minutes; second++) {
            now = now.plusSeconds(1);
            monitor.plan();
        }
        Federation federation = catalog.view().federation();
        return federation.members().stream()
                .filter(federation::isAbsent)
                .map(Member::name)
                .toList();
    }
}
