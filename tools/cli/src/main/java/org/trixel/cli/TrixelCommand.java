package org.trixel.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import org.trixel.cli.access.AuditCommand;
import org.trixel.cli.access.TagCommand;
import org.trixel.cli.access.UserCommand;
import org.trixel.cli.access.VersionListCommand;
import org.trixel.cli.command.CommandContext;
import org.trixel.cli.dataset.DatasetCommand;
import org.trixel.cli.dataset.DeleteCommand;
import org.trixel.cli.dataset.ExportCommand;
import org.trixel.cli.dataset.IngestCommand;
import org.trixel.cli.dataset.InspectCommand;
import org.trixel.cli.federation.BackupCommand;
import org.trixel.cli.federation.CertificateCommand;
import org.trixel.cli.federation.ClusterCommand;
import org.trixel.cli.federation.CompactionCommand;
import org.trixel.cli.federation.ConfigureCommand;
import org.trixel.cli.federation.FoundCommand;
import org.trixel.cli.federation.HealingCommand;
import org.trixel.cli.federation.MemberCommand;
import org.trixel.cli.federation.NodeCommand;
import org.trixel.cli.federation.RecoverCommand;
import org.trixel.cli.federation.ResumeCommand;
import org.trixel.cli.federation.RetentionCommand;
import org.trixel.cli.federation.StatusCommand;
import org.trixel.cli.federation.UpgradeCommand;
import org.trixel.cli.job.CancelCommand;
import org.trixel.cli.job.ExplainCommand;
import org.trixel.cli.job.JobListCommand;
import org.trixel.cli.job.ResultCommand;
import org.trixel.cli.job.RunCommand;
import org.trixel.cli.job.SubmitCommand;
import org.trixel.cli.terminal.Terminal;
import org.trixel.cli.tiles.MapCommand;
import org.trixel.cli.tiles.SplitCommand;
import org.trixel.cli.tiles.SplittingCommand;
import org.trixel.client.TrixelClient;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Durations;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The root of the picocli command tree. It parses the command line, runs the subcommand that is named, and turns any
 * failure into a message, an error code and an exit status. It is also the {@link CommandContext} from which
 * subcommands get their terminal and their connection to the federation.
 */
@Command(
        name = "trixel",
        description = "A federated array store with exact answers.",
        footer = {
            "",
            "./trixel test runs the checks and main tests, and ./trixel test faults the rest.",
            "./trixel package makes a release archive.",
            "",
            "Environment:",
            "  TRIXEL_URL    Nodes, comma-separated. `cluster env` prints this and the tokens.",
            "  TRIXEL_USER   Divides the share of the federation's own token (default: your login name).",
            "  TRIXEL_TOKEN  Your token, or the federation's own.",
            "  TRIXEL_OPERATOR_TOKEN  An operator's, to change members or settings, split or drop.",
            "  TRIXEL_HEAP   This command's heap (default: 1g).",
            "  TRIXEL_LOG    Logs to standard error at this level: warn, info or debug.",
            "  TRIXEL_LOG_FILE  A node logs to this file instead, and rotates it.",
            "",
            "Exit status: 0 done; 2 bad input or refused; 3 needed data or the catalog",
            "unreachable within the timeout; 1 anything else."
        })
final class TrixelCommand implements CommandContext {
    /** In the order of the help. */
    private static final List<Class<?>> COMMANDS = List.of(
            ExternalCommand.Demo.class,
            ClusterCommand.class,
            ConfigureCommand.class,
            NodeCommand.class,
            FoundCommand.class,
            MemberCommand.class,
            StatusCommand.class,
            HealingCommand.class,
            ResumeCommand.class,
            BackupCommand.class,
            RecoverCommand.class,
            CertificateCommand.class,
            UpgradeCommand.class,
            UserCommand.class,
            AuditCommand.class,
            RetentionCommand.class,
            CompactionCommand.class,
            MapCommand.class,
            SplitCommand.class,
            SplittingCommand.class,
            InspectCommand.class,
            DatasetCommand.class,
            IngestCommand.class,
            DeleteCommand.class,
            ExportCommand.class,
            ExplainCommand.class,
            RunCommand.class,
            SubmitCommand.class,
            ResultCommand.class,
            JobListCommand.class,
            CancelCommand.class,
            VersionListCommand.class,
            TagCommand.class,
            ExternalCommand.Bench.class,
            VersionCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Shows this help.")
    boolean help;

    private final Function<Duration, TrixelClient> connector;
    private final List<Class<?>> externalCommands;
    private Terminal terminal;

    TrixelCommand(PrintWriter out, PrintWriter err, Function<Duration, TrixelClient> connector) {
        this(out, err, connector, List.of());
    }

    /** @param externalCommands each takes the place of the {@link ExternalCommand} that has its name */
    TrixelCommand(
            PrintWriter out,
            PrintWriter err,
            Function<Duration, TrixelClient> connector,
            List<Class<?>> externalCommands) {
        this.connector = connector;
        this.externalCommands = externalCommands;
        this.terminal = new Terminal(out, err, false);
    }

    @Override
    public Terminal terminal() {
        return terminal;
    }

    @Override
    public TrixelClient connect(Duration timeout) {
        return connector.apply(timeout);
    }

    /** Returns the exit status. */
    int execute(String... arguments) {
        // Not left to the parser, since a line that it refuses must be answered in JSON too.
        terminal =
                new Terminal(terminal.out(), terminal.err(), List.of(arguments).contains("--json"));
        try {
            List.of(arguments).forEach(TrixelCommand::checkDecoded);
            return commandLine(arguments).execute(arguments);
        } catch (OutOfMemoryError e) {
            return terminal.fail(
                    ErrorCode.INTERNAL, "This command ran out of memory. Set TRIXEL_HEAP, as in TRIXEL_HEAP=4g.");
        } catch (TrixelException | Error e) {
            return report(e);
        }
    }

    /** The JVM replaces the bytes that its locale cannot decode, and the argument would then name something else. */
    private static void checkDecoded(String argument) {
        if (argument.contains("\uFFFD")) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'%s' cannot be read in this shell's locale. Give it in UTF-8, and set LC_ALL=C.UTF-8.",
                    argument);
        }
    }

    private CommandLine commandLine(String[] arguments) {
        var line = new CommandLine(this);
        // Reading every command's options takes longer than most commands do.
        List<Class<?>> named = Stream.concat(externalCommands.stream(), COMMANDS.stream())
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .limit(1)
                .toList();
        (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
        return line.setOut(terminal.out())
                .setErr(terminal.err())
                .setExpandAtFiles(false)
                .registerConverter(Duration.class, TrixelCommand::parseDuration)
                .setParameterExceptionHandler((e, _) -> reportUsage(e))
                .setExecutionExceptionHandler((e, _, _) -> report(e));
    }

    private static Duration parseDuration(String text) {
        try {
            return Durations.parse(text);
        } catch (TrixelException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }

    private int reportUsage(ParameterException e) {
        int status = terminal.fail(ErrorCode.BAD_ARGUMENT, requireNonNull(e.getMessage()));
        CommandLine command = e.getCommandLine();
        if (!UnmatchedArgumentException.printSuggestions(e, terminal.err())) {
            terminal.note(
                    command.getSubcommands().isEmpty()
                            ? "Try: ./" + command.getCommandSpec().qualifiedName() + " --help"
                            : command.getUsageMessage().stripTrailing());
        }
        terminal.err().flush();
        return status;
    }

    private int report(Throwable failure) {
        return switch (failure) {
            case TrixelException e -> {
                LoggerFactory.getLogger(TrixelCommand.class).debug("The command failed", e);
                yield terminal.fail(e.code(), requireNonNull(e.getMessage()));
            }
            case UncheckedIOException e -> report(requireNonNull(e.getCause()));
            case IOException e -> terminal.fail(ErrorCode.IO_FAILURE, e.toString());
            default -> {
                terminal.note(Throwables.getStackTraceAsString(failure).stripTrailing());
                yield terminal.fail(ErrorCode.INTERNAL, "Trixel failed unexpectedly, which is a bug: " + failure);
            }
        };
    }
}
