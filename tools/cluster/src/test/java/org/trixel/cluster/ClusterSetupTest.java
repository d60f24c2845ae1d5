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
import org.trixel.catalog.raft.SeedMembers;
import org.trixel.cluster.link.WanSpec;
import org.trixel.model.federation.MemberSettings;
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
    void disksAreNamedOnlyIfThereAreAnySoThatAnEarlierReleaseCanReadTheFiles() throws IOException {
        LocalCluster cluster = LocalCluster.prepare(dir, ClusterSpec.of(1, 1));
        Path config = cluster.configOf(cluster.nodes().getFirst());
        for (Path file : List.of(config, dir.resolve("cluster.json"), dir.resolve("config/settings.json"))) {
            assertThat(file).content().doesNotContain("\"disks\"", "disks:");
        }

        String plain = Files.readString(config);
        Files.writeString(config, plain + "disks: [one, /mnt/two/]");
        assertThat(NodeConfig.read(config).disks()).containsExactly(config.resolveSibling("one"), Path.of("/mnt/two"));
        for (String bad : List.of(
                "[one, ./one]",
                "[one, one/two]",
                "['']",
                "[null]",
                "[/mnt/disk*]",
                "[~/a]",
                "[$HOME/a]",
                "[/mnt/a /mnt/b]",
                "['/mnt/a,/mnt/b']")) {
            Files.writeString(config, plain + "disks: " + bad);
            assertThatThrownBy(() -> NodeConfig.read(config)).hasMessageContaining("'disks'");
        }
        // An earlier release may have made it, and filled it.
        Path literal = Files.createDirectory(config.resolveSibling("disk*"));
        Files.writeString(config, plain + "disks: [disk*]");
        assertThat(NodeConfig.read(config).disks()).containsExactly(literal);
    }

    @Test
    void everyNodeKnowsTheFoundersRacksAndANewOneGetsTheEmptiest() throws IOException {
        LocalCluster cluster = LocalCluster.prepare(dir, ClusterSpec.of(1, 4).withRacks(3));
        ClusterSetup.add(ClusterFolder.create(dir), "tallgrass", MemberSettings.DEFAULT);
        ClusterSetup.add(ClusterFolder.create(dir), "tallgrass", MemberSettings.DEFAULT.withRack("7"));

        assertThat(cluster.nodes())
                .extracting(LocalNode::rack)
                .containsExactly("rack1", "rack2", "rack3", "rack1", "rack2", "7");
        List<SeedMembers> seeds = cluster.nodes().stream()
                .map(node -> NodeConfig.read(cluster.configOf(node)).members())
                .toList();
        assertThat(seeds).extracting(seed -> seed.settings().rack()).containsExactly("", "", "", "", "rack2", "7");
        assertThat(seeds)
                .extracting(seed -> seed.initialMembers().racksByName())
                .containsOnly(cluster.federation().racksByName());
        assertThat(cluster.federation().racksByName()).hasSize(4);

        Path founder = cluster.configOf(cluster.nodes().getFirst());
        Files.writeString(founder, Files.readString(founder) + "rack: other\n");
        assertThatThrownBy(() -> NodeConfig.read(founder)).hasMessageContaining("trixel member rack");
    }

    /** An earlier release would refuse the key. */
    @Test
    void withoutRacksNoFileSpeaksOfThem() throws IOException {
        LocalCluster cluster = LocalCluster.prepare(dir, ClusterSpec.of(1, 2));
        ClusterFolder folder = ClusterFolder.create(dir);
        ClusterSetup.add(folder, "tallgrass", MemberSettings.DEFAULT);
        for (Path file : List.of(
                folder.stateFile(),
                folder.settingsFile(),
                cluster.configOf(cluster.nodes().getLast()))) {
            assertThat(file).content().doesNotContainPattern("racks?\"? ?:");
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
