package org.trixel.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void aPortIsNotGivenAgainThoughNobodyHasBoundItYet() throws IOException {
        assertThat(Ports.take(30)).doesNotHaveDuplicates().doesNotContainAnyElementsOf(Ports.take(30));
    }

    @Test
    void aBoundPortIsNotFree() throws IOException {
        int port = Ports.take(1).getFirst();
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThat(Ports.isFree(port)).isFalse();
        }
    }
}
