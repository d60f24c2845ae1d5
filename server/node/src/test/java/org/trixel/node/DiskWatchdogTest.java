package org.trixel.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.disk.DiskCalls.MAX_LOOKS;
import static org.trixel.node.DiskWatchdog.MAX_ERRORS_IN_A_ROW;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.disk.DiskCalls;

/** The test takes the looks itself, so no time passes but for them, as in a process that is paused. */
class DiskWatchdogTest {
    @TempDir
    Path folder;

    private final DiskCalls calls = new DiskCalls();
    private DiskWatchdog watchdog;

    @BeforeEach
    void watch() {
        watchdog = new DiskWatchdog(folder, calls, () -> {});
    }

    @AfterEach
    void close() {
        watchdog.close();
    }

    @Test
    void aCallThatHangsIsAFaultUntilItReturnsThoughOthersDo() throws IOException {
        calls.run("read", 1, () -> {
            watchdog.probe();
            look(MAX_LOOKS + 1);
            assertThat(watchdog.fault()).contains("a read hangs");
        });
        look(1);
        assertThat(watchdog.fault()).isEmpty();
    }

    @Test
    void slowCallsAreNoFaultHoweverManyFollowEachOther() throws IOException {
        for (int call = 0; call < 10; call++) {
            calls.run("sync", 1, () -> look(MAX_LOOKS));
            assertThat(watchdog.fault()).isEmpty();
        }
        calls.run("sync", 100 << 20, () -> look(10 * MAX_LOOKS));
        assertThat(watchdog.fault()).isEmpty();
    }

    @Test
    void aStoreThatKeepsFailingIsAFaultThoughTheProbeWorks() {
        watchdog = new DiskWatchdog(folder, calls, () -> {
            throw new IOException("the index");
        });
        probe(MAX_ERRORS_IN_A_ROW);
        assertThat(watchdog.fault().orElseThrow()).contains("the index");
    }

    @Test
    void errorsThatLastAreAFaultUntilTheyPass() throws IOException {
        Path obstacle = Files.createDirectory(folder.resolve("probe"));
        probe(MAX_ERRORS_IN_A_ROW - 1);
        assertThat(watchdog.fault()).isEmpty();
        probe(1);
        assertThat(watchdog.fault().orElseThrow()).startsWith("it gives errors");
        Files.delete(obstacle);
        probe(1);
        assertThat(watchdog.fault()).isEmpty();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFullDiskHasNotFailed() throws IOException {
        Files.createSymbolicLink(folder.resolve("probe"), Path.of("/dev/full"));
        probe(2 * MAX_ERRORS_IN_A_ROW);
        assertThat(watchdog.fault()).isEmpty();
    }

    private void look(int times) {
        IntStream.range(0, times).forEach(_ -> watchdog.look());
    }

    private void probe(int times) {
        IntStream.range(0, times).forEach(_ -> watchdog.probe());
        look(1);
    }
}
