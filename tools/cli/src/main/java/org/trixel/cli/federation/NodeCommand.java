package org.trixel.cli.federation;

import java.nio.file.Path;
import org.trixel.cluster.NodeProcess;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trixel node}: runs a {@link NodeProcess} in the foreground until it is stopped, as on a real machine. */
@Command(name = "node", description = "Runs one node in the foreground.")
public final class NodeCommand implements Runnable {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            required = true,
            description = "See docs/operations/operations.md.")
    Path config;

    @Override
    public void run() {
        NodeProcess.run(config);
    }
}
