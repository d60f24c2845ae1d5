package org.trixel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.trixel.cluster.link.LinkEmulator;
import org.trixel.cluster.link.Traffic;
import org.trixel.cluster.process.Await;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** The link emulator's process. It keeps {@code links.json} current, which first appears when it listens. */
final class EmulatorProcess {
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(100);
    private static final Duration START_PATIENCE = Duration.ofSeconds(60);
    private static final List<String> JVM_OPTIONS =
            List.of("-Xms64m", "-Xmx1g", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=4");

    record Report(List<Traffic> links) {}

    private EmulatorProcess() {}

    /** Returns its pid once it listens. */
    static long start(ClusterFolder folder) throws IOException {
        Files.deleteIfExists(folder.trafficFile());
        Process process = folder.emulator()
                .start(JVM_OPTIONS, EmulatorProcess.class, folder.root().toString());
        Await.until(START_PATIENCE, () -> Files.exists(folder.trafficFile()) || !process.isAlive());
        if (!Files.exists(folder.trafficFile())) {
            process.destroyForcibly();
            throw new TrixelException(
                    ErrorCode.INTERNAL,
                    "The link emulator did not start. %s",
                    folder.emulator().lastWords());
        }
        return process.pid();
    }

    static void main(String[] arguments) throws IOException, InterruptedException {
        var folder = new ClusterFolder(Path.of(arguments[0]));
        ClusterFolder.Settings settings = folder.settings();
        try (var emulator =
                new LinkEmulator(settings.federation(), settings.spec().wan())) {
            while (true) {
                ClusterFolder.replace(folder.trafficFile(), new Report(emulator.traffic()));
                Thread.sleep(REPORT_INTERVAL);
            }
        }
    }
}
