package org.trixel.bench.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClientPoolTest {
    private static final List<String> URLS = List.of("a1", "a2", "b1", "b2", "c1", "c2");

    @Test
    void aLoneDriverSpreadsItsUsersOverAllSites() {
        assertThat(ClientPool.listsOfClients(URLS, 1)).map(List::getFirst).isEqualTo(URLS);
    }

    @Test
    void oneOfThreeKeepsThemAtItsSiteUntilThatFails() {
        assertThat(ClientPool.listsOfClients(URLS, 3))
                .containsExactly(URLS, List.of("a2", "a1", "b1", "b2", "c1", "c2"));
    }
}
