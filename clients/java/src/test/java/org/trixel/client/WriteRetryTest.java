package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.Pong;

/** A node at version 7, whose rival writers get in before some of the client's tries. */
class WriteRetryTest {
    private final List<Long> seenVersions = new ArrayList<>();
    private long version = 7;
    private long rivals;

    @Test
    void theFirstTryGoesByTheVersionThatChoosingTheNodeGave() {
        assertThat(delete(Duration.ofMinutes(1))).isEqualTo(8);
        assertThat(seenVersions).containsExactly(7L);
    }

    @Test
    void aClientThatIsStillWaitingAsksAgainWithANewerVersion() {
        rivals = 2;
        assertThat(delete(Duration.ofMinutes(1))).isEqualTo(10);
        assertThat(seenVersions).containsExactly(7L, 8L, 9L);
    }

    @Test
    void conflictsWithoutEndDoNotOutlastTheTimeout() {
        rivals = Long.MAX_VALUE;
        assertThatThrownBy(() -> delete(Duration.ofMillis(200)))
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.WRITE_CONFLICT));
    }

    private long delete(Duration timeout) {
        try (TrixelClient client =
                new TrixelClient(List.of("node:1"), (_, _) -> new ScriptedChannel(this::answer), timeout)) {
            return client.deleteGranule("track", "orbit");
        }
    }

    private synchronized Object answer(Object request) {
        if (!(request instanceof DeleteRequest delete)) {
            return Pong.newBuilder()
                    .setFormat(8)
                    .setReady(true)
                    .setVersion(version)
                    .build();
        }
        seenVersions.add(delete.getSeenVersion());
        if (rivals-- > 0) {
            version++;
        }
        if (delete.getSeenVersion() < version) {
            throw new TrixelException(ErrorCode.WRITE_CONFLICT, "Overtaken.");
        }
        return Committed.newBuilder().setVersion(++version).build();
    }
}
