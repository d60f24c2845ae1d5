package org.trixel.node.process;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.trixel.node.CrashReporter;
import org.trixel.node.NodeConfig;

/**
 * The entry point of a small JVM that a node's JVM starts as it runs out of memory ({@code -XX:OnOutOfMemoryError}). It
 * runs the {@link CrashReporter}, which tells the node's peers which jobs the node was running, so that one such job
 * cannot kill node after node. A local cluster sets the hook with {@link #hookOption}; {@code ./trixel node} sets the
 * same in the launcher.
 */
public final class CrashReportProcess {
    private static final List<String> JVM_OPTIONS = List.of("-Xmx128m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

    private CrashReportProcess() {}

    /** @param networkOptions those that the node needs in order to reach its peers */
    public static String hookOption(Path config, List<String> networkOptions) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        Optional.ofNullable(System.getProperty("trixel.jvmOptions")).ifPresent(file -> command.add("@" + file));
        command.addAll(JVM_OPTIONS);
        command.addAll(networkOptions);
        command.addAll(List.of(
                "-cp", System.getProperty("java.class.path"), CrashReportProcess.class.getName(), config.toString()));
        return command.stream()
                .map(word -> "'" + word.replace("'", "'\\''") + "'")
                .collect(Collectors.joining(" ", "-XX:OnOutOfMemoryError=", ""));
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Logging.forServer();
        CrashReporter.report(NodeConfig.read(Path.of(arguments[0])));
        System.exit(0);
    }
}
