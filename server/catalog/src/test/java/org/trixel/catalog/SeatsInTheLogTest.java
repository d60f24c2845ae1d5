package org.trixel.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.FakeLeader.TERM;
import static org.trixel.catalog.TestFederation.await;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.Command;

/** A voter goes by the seats that its log has, whatever comes late or is overruled. */
class SeatsInTheLogTest {
    private final VoterSeat own = new VoterSeat("a1", UUID.randomUUID().toString());
    private FakeLeader leader;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        leader = new FakeLeader(root, own);
    }

    @AfterEach
    void stop() {
        leader.close();
    }

    @Test
    void aLateDuplicateDoesNotUndoAChangeOfSeats() {
        List<VoterSeat> next = List.of(own, FakeLeader.LEADER);
        leader.assertAcknowledged(leader.append(0, 3, TERM));
        leader.assertAcknowledged(leader.appendSeats(4, next));
        leader.assertAcknowledged(leader.append(2, 3, TERM));

        assertThat(seats()).containsExactlyInAnyOrder(own.id(), FakeLeader.LEADER.id());
        assertThat(leader.voter().tailAmong(List.of(own.id(), FakeLeader.LEADER.id(), FakeLeader.RIVAL.id())))
                .isEmpty();
    }

    @Test
    void seatsThatCameWithANoticeAndWereOverruledDoNotReturnAtAStart() throws Exception {
        leader.assertAcknowledged(leader.append(0, 3, TERM));
        leader.sayWhereTheLogBegins(1, 4, List.of(own, FakeLeader.LEADER, FakeLeader.RIVAL));
        leader.assertAcknowledged(leader.appendSeats(4, List.of(own, FakeLeader.LEADER)));

        leader.restartVoter();

        assertThat(seats()).containsExactlyInAnyOrder(own.id(), FakeLeader.LEADER.id());
    }

    @Test
    void aLeaderTakesWritesAfterATransferToAVoterWithoutAnAppender() throws Exception {
        try (FakeFollower _ = new FakeFollower(leader)) {
            await("it leads", () -> {
                leader.voter().stand(Duration.ZERO);
                return leader.voter().leads();
            });
            Object state = requireNonNull(
                    ((AtomicReference<?>) field(leader.voter(), "division", "role", "leaderState")).get());
            ((List<?>) field(state, "senders", "senders"))
                    .removeIf(appender -> appender.toString().contains("->" + FakeLeader.LEADER.id()));

            assertThat(leader.voter()
                            .transferLeadership(FakeLeader.LEADER)
                            .exceptionally(_ -> false)
                            .join())
                    .isFalse();

            Command confirm = Command.newBuilder()
                    .setConfirm(Command.Confirm.getDefaultInstance())
                    .build();
            assertThat(leader.voter().append(ProposalCodec.pack(confirm)).join())
                    .isPresent();
        }
    }

    private List<String> seats() {
        return leader.voter().testimony().orElseThrow().getState().getSeatsList();
    }

    private static Object field(Object owner, String... names) throws ReflectiveOperationException {
        Object value = owner;
        for (String name : names) {
            Field field = value.getClass().getDeclaredField(name);
            field.setAccessible(true);
            value = field.get(value);
        }
        return value;
    }
}
