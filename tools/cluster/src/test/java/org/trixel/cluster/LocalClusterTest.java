package org.trixel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.link.WanSpec;
import org.trixel.cluster.process.Await;
import org.trixel.node.Node;
import org.trixel.protocol.rpc.TaskGroup;

/** Real processes. */
@Timeout(300)
class LocalClusterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path dir;

    @AfterEach
    void stop() {
        LocalCluster.find(dir).ifPresent(LocalCluster::down);
    }

    /** As in the launcher's training run, whose failure would only make everything start slowly. */
    @Test
    void aPreparedClusterIsFoundedWhoeverStartsItsNodes() throws IOException {
        LocalCluster cluster = LocalCluster.prepare(dir, ClusterSpec.of(1, 1));
        try (var _ = Node.start(cluster.configOf(cluster.nodes().getFirst()));
                TrixelClient client = cluster.client(cluster.nodes(), TIMEOUT)) {
            assertThat(Await.until(TIMEOUT, () -> client.status().getCatalogAvailable()))
                    .isTrue();
        }
    }

    @Test
    void nodesComeBackOneByOneOrAllAtOnce() {
        LocalCluster cluster = LocalCluster.up(dir, ClusterSpec.of(3, 1));
        List<LocalNode> before = cluster.nodes();
        assertThat(cluster.down()).isEqualTo(3);
        assertThat(before).noneMatch(cluster::isRunning);

        assertThat(cluster.startNode("tallgrass-1"))
                .as("ready without a quorum")
                .isFalse();
        Queue<Boolean> started = new ConcurrentLinkedQueue<>();
        TaskGroup.forEach(
                List.of("fjordvik-1", "oakmere-1", "oakmere-1"), name -> started.add(cluster.startNode(name)));
        assertThat(started).containsOnly(true);
        assertThat(cluster.nodes()).allMatch(cluster::isRunning).doesNotContainAnyElementsOf(before);
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "elsewhere, loopback aliases have to be set up first")
    void noTrafficBetweenSitesGetsRoundTheEmulator() {
        LocalCluster cluster = LocalCluster.up(dir, ClusterSpec.of(3, 1).withWan(new WanSpec(List.of(10.0), 100)));
        try (TrixelClient client = cluster.client(cluster.nodesAt("1"), TIMEOUT)) {
            assertThat(client.status().getCatalogAvailable()).isTrue();
            assertThat(cluster.traffic()).hasSize(6).anyMatch(link -> link.bytes() > 0);

            var folder = ClusterFolder.create(dir);
            assertThat(cluster.emulatorFailure()).isEmpty();
            folder.emulator().stop(folder.state().emulatorPid());
            assertThat(cluster.emulatorFailure().orElseThrow()).contains("cuts all sites apart", "links.log");
            assertThat(Await.until(TIMEOUT, () -> !client.status().getCatalogAvailable()))
                    .isTrue();
            assertThat(client.status().getNodesList())
                    .filteredOn(node -> node.getUp())
                    .hasSize(1);
        }
    }
}
