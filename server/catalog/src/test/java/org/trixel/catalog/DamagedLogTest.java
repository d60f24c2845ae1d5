package org.trixel.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.job;
import static org.trixel.catalog.TestFederation.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Raft logs with bytes that were never written, or have rotted. */
class DamagedLogTest {
    private static final String MARK = "a job's text that can be found in the log";

    @TempDir
    Path root;

    /** Ratis fills a segment with zeros in advance, so half an entry has a wrong checksum rather than an early end. */
    @Test
    void aLoneVoterStartsAfterAWriteThatWasTornByACrash() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            nodes.found();
            nodes.ingest("a1", 0);
            nodes.stop("a1");
            byte[] halfAnEntry = Arrays.copyOf(new byte[] {100, 8, 1, 16, 9}, 4096);
            Files.write(openSegment(nodes, "a1"), halfAnEntry, StandardOpenOption.APPEND);

            nodes.start("a1");
            assertThat(nodes.ingest("a1", 1)).isEqualTo(2);
        }
    }

    /** Even a checkpoint past the rot does not save the seat: the rot hides any entries that follow the checkpoint. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVoterWhoseLogHasRottedGetsANewSeat(boolean crashed) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            String firstDisk = nodes.catalog("a2").disk();
            nodes.catalog("a2").confirm(job("job").toBuilder().setText(MARK).build(), OptionalLong.empty(), TIMEOUT);
            for (int hour = 0; hour < 10; hour++) {
                nodes.ingest("a2", hour);
            }
            nodes.stop("a2");
            Path segment = openSegment(nodes, "a2");
            Files.writeString(
                    segment,
                    Files.readString(segment, ISO_8859_1).replace(MARK, MARK.toUpperCase(Locale.ROOT)),
                    ISO_8859_1);

            if (crashed) {
                Files.delete(
                        nodes.folder("a2").resolve("raft").resolve(firstDisk).resolve("checkpoint"));
            }

            nodes.start("a2");
            nodes.awaitSeated("a2");
            assertThat(nodes.catalog("a2").disk()).isNotEqualTo(firstDisk);
            nodes.stop("a3");
            assertThat(nodes.ingest("a2", 10)).isEqualTo(11);
        }
    }

    private static Path openSegment(TestFederation nodes, String name) throws IOException {
        try (Stream<Path> files = Files.walk(nodes.folder(name).resolve("raft"))) {
            return files.filter(file -> file.getFileName().toString().startsWith("log_inprogress"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
