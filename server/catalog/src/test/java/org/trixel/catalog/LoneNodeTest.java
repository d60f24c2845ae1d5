package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.trixel.catalog.raft.LogRetention;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.model.time.TimeRange;

/** A federation of one node has nobody to copy from. It mends itself from its log, or stops and says why. */
class LoneNodeTest {
    private static final int INGESTS = 60;

    enum Harm {
        STATE_LOST,
        MANIFEST_ROTTEN,
        TABLE_ROTTEN,
        LATEST_WRITES_LOST,
        CURRENT_LOST;

        void strike(Path state) throws IOException {
            switch (this) {
                case STATE_LOST -> MoreFiles.deleteRecursively(state);
                case MANIFEST_ROTTEN -> rot(find(state, "MANIFEST.*"), 20);
                case TABLE_ROTTEN -> rotMiddle(find(state, ".*\\.sst"));
                case LATEST_WRITES_LOST -> Files.write(find(state, ".*\\.log"), new byte[0]);
                case CURRENT_LOST -> Files.delete(state.resolve("CURRENT"));
            }
        }
    }

    @TempDir
    Path root;

    @ParameterizedTest
    @EnumSource
    void aDamagedStateIsRebuiltFromTheLog(Harm harm) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            fill(nodes);
            harm.strike(nodes.folder("a1").resolve("state"));

            TestNode node = nodes.start("a1");
            await("it is ready or has stopped", () -> node.catalog.isReady() || node.fatal.isDone());
            assertThat(node.fatal).isNotDone();
            assertThat(node.catalog.view().batches(Samples.RAIN.id(), TimeRange.ALWAYS, INGESTS))
                    .hasSize(INGESTS);
            assertThat(nodes.ingest("a1", INGESTS)).isEqualTo(INGESTS + 1);
        }
    }

    @Test
    void rotThatIsMetWhileItRunsStopsTheNodeAndTheNextStartMendsIt() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            fill(nodes);
            Path table = find(nodes.folder("a1").resolve("state"), ".*\\.sst");
            TestNode node = nodes.start("a1");
            nodes.awaitReady(List.of("a1"));
            Files.write(table, new byte[(int) Files.size(table)], StandardOpenOption.WRITE);
            assertThatThrownBy(() -> node.catalog.replica().entriesAfter(-1)).isInstanceOf(StoreFailure.class);
            await("it has stopped", node.fatal::isDone);
            assertThat(node.fatal.join()).hasMessageContaining("Start the node again");

            nodes.stop("a1");
            nodes.start("a1");
            nodes.awaitReady(List.of("a1"));
            assertThat(nodes.ingest("a1", INGESTS)).isEqualTo(INGESTS + 1);
        }
    }

    @Test
    void aLostStateAndAPurgedLogStopTheNode() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1).withRetention(new LogRetention(10, 1024))) {
            fill(nodes);
            Harm.STATE_LOST.strike(nodes.folder("a1").resolve("state"));
            assertThat(nodes.start("a1").awaitFatal()).hasMessageContainingAll("state", "backup");
        }
    }

    @Test
    void aRottenLogStopsTheNode() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            fill(nodes);
            rotMiddle(find(nodes.folder("a1").resolve("raft"), "log_0-.*"));
            assertThat(nodes.start("a1").awaitFatal()).hasMessageContaining("backup");
        }
    }

    /** A new log would begin at 0, and the old state would skip its entries as known. */
    @Test
    void aLostIdentityStopsTheNodeEvenIfItMayBootstrap() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            fill(nodes);
            Files.delete(nodes.folder("a1").resolve("identity"));
            nodes.permit("a1").grant();
            assertThat(nodes.start("a1").awaitFatal()).hasMessageContainingAll("identity", "backup");
        }
    }

    /** The second start turns what the first wrote into a table. */
    private static void fill(TestFederation nodes) throws Exception {
        nodes.found();
        for (int hour = 0; hour < INGESTS - 1; hour++) {
            nodes.ingest("a1", hour);
        }
        nodes.stop("a1");
        nodes.start("a1");
        nodes.awaitReady(List.of("a1"));
        nodes.ingest("a1", INGESTS - 1);
        nodes.catalog("a1").sync(TIMEOUT);
        nodes.stop("a1");
    }

    private static Path find(Path folder, String name) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.getFileName().toString().matches(name))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static void rotMiddle(Path file) throws IOException {
        rot(file, (int) Files.size(file) / 2);
    }

    private static void rot(Path file, int at) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[at] ^= 1;
        Files.write(file, bytes);
    }
}
