package org.trixel.cli.federation;

import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.trixel.cli.command.AnsweringCommand;
import org.trixel.cluster.OperatorFolder;
import org.trixel.cluster.Removal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trixel certificate}: works on the nodes' certificates in the operator's folder. It calls no node. */
@Command(
        name = "certificate",
        aliases = "cert",
        description = "Renews the nodes' certificates.",
        subcommands = CertificateCommand.Renew.class)
public final class CertificateCommand {
    @Command(
            name = "renew",
            description = "Writes new certificates for the nodes' keys. Keys and tokens stay as they are.")
    static final class Renew extends AnsweringCommand {
        @Parameters(paramLabel = "NAME", description = "Nodes or sites (default: all).")
        List<String> names = new ArrayList<>();

        @Option(
                names = "--folder",
                paramLabel = "F",
                required = true,
                defaultValue = "${env:" + Removal.FOLDER_VARIABLE + "}",
                description =
                        "The folder from `configure`, or a local cluster's (default: " + Removal.FOLDER_VARIABLE + ").")
        Path folder;

        @Override
        public void run() {
            Map<String, String> files =
                    Maps.transformValues(new OperatorFolder(folder).renewCertificates(names), Path::toString);
            terminal()
                    .answer(
                            Map.of("renewed", files),
                            () ->
                                    "Renewed these. Copy each to its node's machine, and restart the nodes one at a time.\n"
                                            + String.join("\n", files.values()));
        }
    }
}
