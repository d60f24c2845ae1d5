package org.trixel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.trixel.cluster.link.LinkCut;
import org.trixel.cluster.link.LinkEmulator;
import org.trixel.cluster.link.LinkTraffic;
import org.trixel.cluster.process.Await;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The process that runs a local cluster's {@link LinkEmulator}, and the methods with which other processes control it.
 * They talk through files: ten times a second it reads the cuts and the list of nodes, and writes the byte counts to
 * {@code links.json}. That file first appears when the emulator is listening.
 */
final class EmulatorProcess {
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(100);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
    private static final List<String> JVM_OPTIONS =
            List.of("-Xms64m", "-Xmx1g", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=4");

    record Report(List<LinkTraffic> links, Set<LinkCut> cuts) {}

    record Cuts(Set<LinkCut> cuts) {}

    private EmulatorProcess() {}

    /** Returns its pid once it listens. */
    static long start(ClusterFolder folder) throws IOException {
        Files.deleteIfExists(folder.trafficFile());
        ClusterFolder.replace(folder.cutsFile(), new Cuts(Set.of()));
        Process process = folder.emulator()
                .start(JVM_OPTIONS, EmulatorProcess.class, folder.root().toString());
        Await.until(START_TIMEOUT, () -> Files.exists(folder.trafficFile()) || !process.isAlive());
        if (!Files.exists(folder.trafficFile())) {
            process.destroyForcibly();
            throw new TrixelException(
                    ErrorCode.INTERNAL,
                    "The link emulator did not start. %s",
                    folder.emulator().logTail());
        }
        return process.pid();
    }

    /** Changes which links are cut, and returns when the emulator has followed. The folder must be locked. */
    static Set<LinkCut> changeCuts(ClusterFolder folder, UnaryOperator<Set<LinkCut>> change) throws IOException {
        if (!Files.exists(folder.trafficFile())) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "This cluster's links are not emulated. Start one with --round-trip-ms.");
        }
        Set<LinkCut> cuts =
                change.apply(ClusterFolder.read(folder.cutsFile(), Cuts.class).cuts());
        ClusterFolder.replace(folder.cutsFile(), new Cuts(cuts));
        BooleanSupplier followed = () ->
                ClusterFolder.read(folder.trafficFile(), Report.class).cuts().equals(cuts);
        Await.until(START_TIMEOUT, followed);
        if (!followed.getAsBoolean()) {
            throw new TrixelException(
                    ErrorCode.NODE_UNREACHABLE, "The link emulator is not running. Run 'cluster up'.");
        }
        return cuts;
    }

    static void main(String[] arguments) throws IOException, InterruptedException {
        var folder = new ClusterFolder(Path.of(arguments[0]));
        ClusterFolder.Settings settings = folder.settings();
        try (var emulator = new LinkEmulator(
                settings.federation(), settings.spec().wan(), settings.spec().sites())) {
            while (true) {
                Set<LinkCut> cuts =
                        ClusterFolder.read(folder.cutsFile(), Cuts.class).cuts();
                emulator.addRoutes(folder.settings().federation());
                emulator.setCuts(cuts);
                ClusterFolder.replace(folder.trafficFile(), new Report(emulator.traffic(), cuts));
                Thread.sleep(REPORT_INTERVAL);
            }
        }
    }
}
