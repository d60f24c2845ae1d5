package org.trixel.cli.federation;

import com.google.common.base.Strings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.OperatorFolder;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.v1.RecoverFromReply;
import org.trixel.protocol.v1.RecoverReply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trixel recover}: has a node found the catalog again, and says which version was the last to be kept. */
@Command(
        name = "recover",
        description = {
            "Founds the catalog again after most of its seats were lost. A last resort.",
            "It keeps the most advanced log of any node that answers, so first start all that you can."
        })
public final class RecoverCommand extends ClientCommand {
    @Option(
            names = "--folder",
            paramLabel = "F",
            required = true,
            description =
                    "The folder from `configure`, or a local cluster's --dir. It has the keys; no token is enough.")
    Path folder;

    @Option(
            names = "--lost",
            paramLabel = "NAME",
            arity = "1..*",
            split = ",",
            description = "The nodes, or whole sites, that do not answer and are gone for good.")
    List<String> lost = new ArrayList<>();

    @Option(
            names = "--restored",
            description =
                    "The federation was restored from a backup. Goes on even if it has a leader, so that no version is given twice.")
    boolean restored;

    @Option(
            names = "--from",
            paramLabel = "FILE",
            description = "A file from `backup`, for when no node has the catalog any more.")
    Optional<Path> backup = Optional.empty();

    record Recovered(
            long version,
            long nextVersion,
            List<String> voters,
            @Nullable Operator operator) {}

    /** The times are null for a timeless dataset. */
    record Gone(
            String dataset,
            @Nullable String start,
            @Nullable String end,
            int pieces) {
        static Gone of(RecoverReply.Loss loss) {
            return new Gone(
                    loss.getDataset(),
                    Strings.emptyToNull(loss.getStart()),
                    Strings.emptyToNull(loss.getEnd()),
                    loss.getPieces());
        }

        String describe() {
            return "\n  %s of %s%s"
                    .formatted(
                            HumanFormat.count(pieces, "piece"),
                            dataset,
                            start == null ? "" : " from " + start + " to " + end);
        }
    }

    record Restored(
            long version,
            long nextVersion,
            List<String> voters,
            List<Gone> gone,
            List<String> warnings,
            @Nullable Operator operator) {}

    record RecoveredFrom(
            long version,
            long nextVersion,
            List<String> voters,
            boolean usedBackup,
            List<Gone> gone,
            List<String> warnings,
            @Nullable Operator operator) {}

    record Operator(String name, String token) {
        static @Nullable Operator of(RecoverReply reply, AccessToken drawn) {
            return reply.getOperator().isEmpty()
                    ? null
                    : new Operator(
                            reply.getOperator(),
                            drawn.withIndex(reply.getOperatorAddedAt()).text());
        }
    }

    @Override
    protected TrixelClient newClient() {
        return new OperatorFolder(folder).recoveryClient(TrixelClient.urlsFromEnvironment(), timeout());
    }

    @Override
    public void run() {
        if (backup.isPresent()) {
            recoverFrom(backup.get());
            return;
        }
        AccessToken token = new OperatorFolder(folder).drawToken();
        RecoverReply reply = request(
                "Recovering the catalog",
                (client, _) -> restored ? client.recoverRestored(lost, token) : client.recover(lost, token));
        Operator operator = Operator.of(reply, token);
        if (restored) {
            answerRestored(reply, operator);
            return;
        }
        terminal()
                .answer(
                        new Recovered(reply.getVersion(), reply.getNextVersion(), reply.getVotersList(), operator),
                        () -> describe(reply, operator));
    }

    private void answerRestored(RecoverReply reply, @Nullable Operator operator) {
        List<Gone> gone = reply.getLossesList().stream().map(Gone::of).toList();
        List<String> warnings = new ArrayList<>();
        warnings.add(
                "What was done after the backup is lost, revocations, replaced tokens and restrictions too. Repeat those first.");
        warnings.addAll(warningsOf(gone, reply.getHasMoreLosses()));
        if (!gone.isEmpty()) {
            warnings.add(
                    "If nodes list 'disks', restore those from the same backup, or put each node's later 'dir' back.");
        }
        warnings.forEach(terminal()::note);
        terminal()
                .answer(
                        new Restored(
                                reply.getVersion(),
                                reply.getNextVersion(),
                                reply.getVotersList(),
                                gone,
                                warnings,
                                operator),
                        () -> describe(reply, operator));
    }

    private static List<String> warningsOf(List<Gone> gone, boolean areMore) {
        return gone.isEmpty()
                ? List.of()
                : List.of(
                        "No node that answers has these pieces, so jobs that need them will fail. Ingest their cells again:"
                                + gone.stream().map(Gone::describe).collect(Collectors.joining())
                                + (areMore ? "\n  and more" : ""));
    }

    private void recoverFrom(Path file) {
        if (restored) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Give --from or --restored, not both.");
        }
        AccessToken token = new OperatorFolder(folder).drawToken();
        RecoverFromReply outcome = request(
                "Recovering the catalog", (client, _) -> client.backups().recoverFrom(file, lost, token));
        RecoverReply reply = outcome.getRecovered();
        List<Gone> gone = outcome.getLossesList().stream().map(Gone::of).toList();
        List<String> warnings = new ArrayList<>();
        warnings.add(whatWasUndone(outcome));
        warnings.addAll(warningsOf(gone, outcome.getHasMoreLosses()));
        if (!gone.isEmpty() && !outcome.getUsedBackup()) {
            warnings.add(
                    "To go back to the backup instead, stop every node, move its folder 'catalog' away, start it, and repeat this.");
        }
        Operator operator = Operator.of(reply, token);
        warnings.forEach(terminal()::note);
        terminal()
                .answer(
                        new RecoveredFrom(
                                reply.getVersion(),
                                reply.getNextVersion(),
                                reply.getVotersList(),
                                outcome.getUsedBackup(),
                                gone,
                                warnings,
                                operator),
                        () -> describe(reply, operator));
    }

    private static String describe(RecoverReply reply, @Nullable Operator operator) {
        return summaryOf(reply) + (operator == null ? "" : """

                        Since 'shared' is revoked, the operator '%s' was added. Revoke it once your own token works again.
                        export TRIXEL_TOKEN=%s\
                        """.formatted(operator.name(), operator.token()));
    }

    private static String whatWasUndone(RecoverFromReply outcome) {
        if (outcome.getWasRecoveredBefore()) {
            return "The catalog had been recovered from this backup already, so this command undid nothing, and changes since then stay."
                    + " What was done between the backup and that recovery is undone, revocations and restrictions too. Repeat those, and then the ingests.";
        }
        return outcome.getUsedBackup()
                ? "All that was done after the backup is undone, revocations and restrictions too. Repeat those now, and then the ingests."
                : "A node had a later catalog than the backup, so that one was kept. It may lack the last changes, revocations and restrictions too: see 'trixel audit'.";
    }

    private static String summaryOf(RecoverReply reply) {
        return """
                The catalog is recovered, with %s. The last version that it kept is %d.
                The next will be %d. See 'trixel status' for what the federation survives now.\
                """.formatted(
                        HumanFormat.count(reply.getVotersCount(), "voter"), reply.getVersion(), reply.getNextVersion());
    }
}
