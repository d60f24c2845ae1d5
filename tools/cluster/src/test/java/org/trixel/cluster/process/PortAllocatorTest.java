package org.trixel.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
    @Test
    void aPortIsNotGivenAgainThoughNobodyHasBoundItYet() throws IOException {
        assertThat(PortAllocator.take(30)).doesNotHaveDuplicates().doesNotContainAnyElementsOf(PortAllocator.take(30));
    }

    @Test
    void aBoundPortIsNotFree() throws IOException {
        int port = PortAllocator.take(1).getFirst();
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThat(PortAllocator.isFree(port)).isFalse();
        }
    }
}
