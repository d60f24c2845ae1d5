package org.trixel.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class DaemonProcessTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path folder;

    private DaemonProcess daemon;
    private Process process;

    static final class Sleeper {
        static void main(String[] arguments) throws InterruptedException {
            System.out.println("asleep");
            Thread.sleep(TIMEOUT.multipliedBy(2));
        }
    }

    @BeforeEach
    void start() throws IOException {
        daemon = new DaemonProcess(folder.resolve("a node"), folder.resolve("log"));
        process = daemon.start(List.of("-Xmx32m"), Sleeper.class);
        assertThat(Await.until(TIMEOUT, () -> daemon.logTail().endsWith("asleep")))
                .isTrue();
    }

    @AfterEach
    void end() {
        process.destroyForcibly();
    }

    @Test
    void aFrozenProcessIsEnded() throws Exception {
        assertThat(new ProcessBuilder("bash", "-c", "kill -STOP " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
        assertThat(daemon.find(process.pid())).isPresent();
        daemon.stop(process.pid());
        assertThat(process.waitFor()).isEqualTo(128 + 9);
        assertThat(daemon.find(process.pid())).isEmpty();
    }

    @Test
    void aStrangerWithTheSamePidIsLeftAlone() {
        var other = new DaemonProcess(folder.resolve("a"), folder.resolve("log"));
        assertThat(other.find(process.pid())).isEmpty();
        other.stop(process.pid());
        assertThat(process.isAlive()).isTrue();
    }
}
