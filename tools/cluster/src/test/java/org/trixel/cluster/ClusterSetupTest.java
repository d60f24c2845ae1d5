package org.trixel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.cluster.link.WanSpec;
import org.trixel.node.NodeConfig;

class ClusterSetupTest {
    @TempDir
    Path dir;

    @Test
    void aNodesFolderHoldsNothingThatItNeedsToStart() throws IOException {
        LocalCluster cluster = LocalCluster.prepare(dir, ClusterSpec.DEFAULT);
        assertThat(cluster.nodes()).hasSize(15);
        for (LocalNode node : cluster.nodes()) {
            NodeConfig config = NodeConfig.read(cluster.configOf(node));
            assertThat(config.dir()).isEqualTo(Path.of(node.dir())).isEmptyDirectory();
            assertThat(config.listen()).isEqualTo("127.0.0.1");
            assertThat(config.allowSmall()).isFalse();
            assertThat(Files.getPosixFilePermissions(config.credentials().key()))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
    }

    @Test
    void sitesGoByNameOrNumber() {
        LocalCluster cluster = LocalCluster.prepare(dir, ClusterSpec.of(4, 1));
        assertThat(cluster.federation().sites()).containsExactly("tallgrass", "fjordvik", "oakmere", "site4");
        assertThat(cluster.nodesAt("2")).hasSize(1).isEqualTo(cluster.nodesAt("fjordvik"));
        assertThatThrownBy(() -> cluster.nodesAt("0")).hasMessageContaining("tallgrass");
    }

    @Test
    void anExistingClusterKeepsItsIdentityAndRefusesAnotherShape() {
        ClusterSpec spec = ClusterSpec.of(3, 1).withWan(new WanSpec(List.of(40.0, 80.0, 120.0), 100));
        LocalCluster first = LocalCluster.prepare(dir, spec);
        Map<String, String> environment = first.environment(first.nodes());

        LocalCluster again = LocalCluster.prepare(dir, spec.withHeap("2g"));
        assertThat(again.environment(again.nodes())).isEqualTo(environment);
        assertThat(again.spec().heap()).isEqualTo("2g");
        assertThatThrownBy(() -> LocalCluster.prepare(dir, ClusterSpec.of(3, 2)))
                .hasMessageContaining("other settings");
    }

    @Test
    void aNodeThatCannotStartIsReportedWithItsLog() throws IOException {
        LocalCluster cluster = LocalCluster.prepare(dir, ClusterSpec.of(1, 2));
        Files.writeString(cluster.configOf(cluster.nodes().getLast()), "colour: blue");
        assertThatThrownBy(() -> cluster.start(_ -> {})).hasMessageContainingAll("ended while starting", "The end of");
        assertThat(cluster.nodes()).noneMatch(cluster::isRunning);
    }
}
