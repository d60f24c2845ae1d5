package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.user.UserNames;

/** However many names the clients of the federation's own token give, together they have one user's share. */
class SharesByTokenTest {
    private static final List<String> SHARES = List.of("shared/a", "shared/b", "shared/c", "named");

    @Test
    void ofTheCores() {
        FairShareQueue queue = new FairShareQueue();
        List<FairShareQueue.Claim> claims = SHARES.stream()
                .map(share -> queue.claim(new JobShare(share, 1)))
                .toList();
        Multiset<String> turns = HashMultiset.create();
        for (int turn = 0; turn < 600; turn++) {
            FairShareQueue.Claim next = Collections.min(claims, FairShareQueue.NEXT);
            next.hasTurn();
            next.charge(1_000_000);
            turns.add(next.share.user());
        }
        assertThat(SHARES.stream().map(turns::count)).containsExactly(100, 100, 100, 300);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void ofAQueueOrOfMemory(int capacity) {
        FairSemaphore line = new FairSemaphore(0);
        Map<FairSemaphore.Ticket, String> waiting = new LinkedHashMap<>();
        SHARES.forEach(share -> IntStream.range(0, 50).forEach(_ -> waiting.put(line.join(share, 1), share)));
        line.resize(capacity);
        Multiset<String> turns = HashMultiset.create();
        while (turns.size() < 60) {
            waiting.keySet().stream()
                    .filter(ticket -> ticket.await(Duration.ZERO))
                    .toList()
                    .forEach(ticket -> {
                        turns.add(waiting.remove(ticket));
                        ticket.close();
                    });
        }
        assertThat(SHARES.stream().map(turns::count)).containsExactly(10, 10, 10, 30);
    }

    @Test
    void ofThePlacesInALine() {
        FairSemaphore line = new FairSemaphore(0);
        IntStream.range(0, 100).forEach(name -> line.join("shared/" + name, 1));

        assertThat(line.waitingAheadOf("named")).isEqualTo(1);
        assertThat(line.waitingAheadOf("shared/new")).isEqualTo(100);
        assertThat(line.isFullFor("named", 100, 25)).isFalse();
        assertThat(line.isFullFor("shared/new", 100, 25)).isTrue();
    }

    @Test
    void aNamedUserCannotClaimAnotherShare() {
        assertThat(UserNames.shareOf("named", "other")).isEqualTo("named");
        assertThat(UserNames.userOf(UserNames.shareOf("shared", "named"))).isEqualTo("shared");
    }
}
