package org.trixel.cli.federation;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.trixel.cli.command.AnsweringCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.cluster.Deployment;
import org.trixel.cluster.HostsFile;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.RetentionPolicy;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code trixel configure}: reads a list of hosts, and has a {@link Deployment} write each node's configuration and
 * certificates. It starts nothing, and calls no node.
 */
@Command(
        name = "configure",
        description = "Writes the configurations and certificates of a federation on real machines.")
public final class ConfigureCommand extends AnsweringCommand {
    @Parameters(
            paramLabel = "HOSTS",
            description = "A file with a line for each node: its site, its host, and perhaps rack=NAME.")
    Path hosts;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FOLDER",
            required = true,
            description = "A new folder.")
    Path output;

    @Option(
            names = "--data",
            paramLabel = "PATH",
            description = "Where nodes keep their data (default: /var/lib/trixel).")
    Path data = Path.of("/var/lib/trixel");

    @Option(
            names = "--port",
            paramLabel = "N",
            description = "Nodes listen on this port and the next two (default: 7400).")
    int port = 7400;

    @Option(names = "--tile-level", paramLabel = "L", description = "The level of the trixels that data is cut into.")
    int tileLevel = Tiling.DEFAULT.level();

    @Option(names = "--bucket", paramLabel = "T", description = "A tile's length in time, as in 4d.")
    Duration bucket = Duration.ofMillis(Tiling.DEFAULT.bucketMillis());

    @Mixin
    RetentionOptions retention;

    /**
     * Lets a federation have fewer than 15 machines, and sets {@code allow_small} for its nodes; there is no gain to
     * measure. Off because such a one does not survive a site and two nodes. Give it for trials, or for data that can
     * be ingested again (journal/decisions/copy-rule.md).
     */
    @Option(names = "--allow-small", description = "Accepts fewer than three sites of five nodes.")
    boolean allowSmall;

    @Override
    public void run() {
        Federation federation = HostsFile.federation(readHosts(), port, new Tiling(tileLevel, bucket.toMillis()));
        List<Member> members = federation.members();
        new Deployment(federation, data, retention.applyTo(RetentionPolicy.DEFAULT), allowSmall).writeTo(output);
        terminal().answer(Map.of("nodes", members), () ->
                """
                Wrote a folder for each of %s to %s. Copy each to its host, and run there:
                  ./trixel node --config NAME/node.yaml
                Under three sites of five nodes, also run this once on the first host:
                  ./trixel found --config NAME/node.yaml
                Clients use SITE.env, which holds the token. Give %s to operators only.\
                """.formatted(HumanFormat.count(members.size(), "node"), output, Deployment.OPERATOR_ENVIRONMENT));
    }

    private List<String> readHosts() {
        try {
            return Files.readAllLines(hosts);
        } catch (CharacterCodingException _) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "%s is not text in UTF-8. Save it in that encoding.", hosts);
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Cannot read the list of hosts: %s", e);
        }
    }
}
