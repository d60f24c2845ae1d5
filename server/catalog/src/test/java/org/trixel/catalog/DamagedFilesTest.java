package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.raft.LogRetention;

/** Rot in the small files that say who a voter is, and where its log may begin. */
class DamagedFilesTest {
    @TempDir
    Path root;

    /** The last bytes of the record describe the federation, and still parse with a bit flipped. */
    @Test
    void aDamagedIdentityCountsAsAnEmptyDisk() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            String firstDisk = nodes.catalog("a2").disk();
            nodes.stop("a2");
            Path identity = nodes.folder("a2").resolve("identity");
            flip(identity, (int) Files.size(identity) - 10, 1);

            assertVotesAgain(nodes, 0);
            assertThat(nodes.catalog("a2").disk()).isNotEqualTo(firstDisk);
        }
    }

    @Test
    void aVoterWithADamagedCheckpointAndAWholeLogVotesAgain() throws Exception {
        damageTheCheckpoint(LogRetention.DEFAULT, 1);
    }

    @Test
    void aVoterWithADamagedCheckpointAndAPurgedLogVotesAgain() throws Exception {
        damageTheCheckpoint(new LogRetention(30, 4096), 100);
    }

    /** As Ratis leaves the file if the disk fills while it votes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoterWhoseVoteWasEmptiedKeepsItsSeat(boolean isRebooted) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            nodes.ingest("a2", 0);
            String disk = nodes.catalog("a2").disk();
            nodes.stop("a2");
            try (Stream<Path> files = Files.walk(nodes.folder("a2").resolve("raft"))) {
                Files.write(
                        files.filter(file -> file.endsWith("raft-meta"))
                                .findFirst()
                                .orElseThrow(),
                        new byte[0]);
            }
            if (isRebooted) {
                nodes.reboot("a2");
            }

            assertVotesAgain(nodes, 1);
            assertThat(nodes.catalog("a2").disk()).isEqualTo(disk);
        }
    }

    /** As Ratis leaves them if the disk fills while it applies a change of seats, or starts. Nobody could give it another seat. */
    @ParameterizedTest
    @ValueSource(strings = {"raft-meta.conf", "raft-meta.bootstrap"})
    void aLoneVoterStartsThoughItsFileOfSeatsWasEmptied(String emptied) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            nodes.ingest("a1", 0);
            nodes.stop("a1");
            try (Stream<Path> files = Files.walk(nodes.folder("a1").resolve("raft"))) {
                Path seats = files.filter(file -> file.endsWith("raft-meta.conf"))
                        .findFirst()
                        .orElseThrow();
                Files.delete(seats);
                Files.createFile(seats.resolveSibling(emptied));
            }

            nodes.start("a1");

            assertThat(nodes.ingest("a1", 1)).isEqualTo(2);
        }
    }

    private void damageTheCheckpoint(LogRetention retention, int ingests) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3).withRetention(retention)) {
            nodes.found();
            for (int hour = 0; hour < ingests; hour++) {
                nodes.ingest("a2", hour);
            }
            Path seat = nodes.folder("a2")
                    .resolve("raft")
                    .resolve(nodes.catalog("a2").disk());
            nodes.stop("a2");
            // This makes the first field's tag zero, which no parser takes.
            flip(seat.resolve("checkpoint"), 0, 8);

            assertVotesAgain(nodes, ingests);
        }
    }

    private static void assertVotesAgain(TestFederation nodes, int ingests) throws Exception {
        nodes.start("a2");
        nodes.awaitSeated("a2");
        nodes.ingest("a2", ingests);
        nodes.stop("a3");
        assertThat(nodes.ingest("a2", ingests + 1)).isEqualTo(ingests + 2);
    }

    private static void flip(Path file, int at, int bit) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[at] ^= (byte) bit;
        Files.write(file, bytes);
    }
}
