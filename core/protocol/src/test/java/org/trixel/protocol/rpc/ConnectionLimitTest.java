package org.trixel.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    private final List<Boolean> accepting = new ArrayList<>();
    private final ConnectionLimit limit = new ConnectionLimit(3, accepting::add);
    private final List<String> evicted = new ArrayList<>();

    private record FakeConnection(String name, InetAddress source, boolean isIdle, Runnable close)
            implements ConnectionLimit.Evictable {
        @Override
        public void evict() {
            close.run();
        }
    }

    private FakeConnection add(String name, int host, boolean isIdle) {
        var connection =
                new FakeConnection(name, InetAddress.ofLiteral("10.0.0." + host), isIdle, () -> evicted.add(name));
        limit.add(connection);
        return connection;
    }

    @Test
    void aFloodFromOneAddressEvictsOnlyItsOwn() {
        add("slow handshake", 1, true);
        List.of("a", "b", "c", "d").forEach(name -> add(name, 2, true));
        assertThat(evicted).containsExactly("a", "b");
    }

    @Test
    void idleConnectionsGoBeforeOlderBusyOnes() {
        add("busy", 1, false);
        add("idle", 1, true);
        List.of("a", "b", "c").forEach(name -> add(name, 1, false));
        assertThat(evicted).containsExactly("idle", "busy");
    }

    @Test
    void acceptingPausesUntilEvictedConnectionsAreClosed() {
        FakeConnection first = add("first", 1, true);
        List.of("a", "b", "c", "d").forEach(name -> add(name, 1, true));
        assertThat(accepting).containsExactly(false);
        limit.remove(first);
        assertThat(accepting).containsExactly(false, true);
    }
}
