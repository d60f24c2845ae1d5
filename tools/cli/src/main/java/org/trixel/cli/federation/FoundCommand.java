package org.trixel.cli.federation;

import java.nio.file.Path;
import org.trixel.cli.command.AnsweringCommand;
import org.trixel.cluster.Deployment;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trixel found}: see {@link Deployment#allowFounding}. */
@Command(
        name = "found",
        description = {
            "Lets the first node create a new, empty catalog, once.",
            "Run it by hand on that node's machine, as the node's user. Never run it for a machine that replaces a lost one."
        })
public final class FoundCommand extends AnsweringCommand {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The first node's `node.yaml`.")
    Path config;

    record Founder(String node) {}

    @Override
    public void run() {
        Founder founder = new Founder(Deployment.allowFounding(config));
        terminal()
                .answer(
                        founder,
                        () ->
                                "%s founds the catalog once all the voters run, unless one of them has a catalog. See 'trixel status'."
                                        .formatted(founder.node()));
    }
}
