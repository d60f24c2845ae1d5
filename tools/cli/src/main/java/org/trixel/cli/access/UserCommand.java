package org.trixel.cli.access;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.command.Choices;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.v1.User;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trixel user}: adds, renews, revokes and lists users. */
@Command(
        name = "user",
        description = "Adds, renews, revokes and lists users. For operators.",
        subcommands = {
            UserCommand.Add.class,
            UserCommand.Renew.class,
            UserCommand.Revoke.class,
            UserCommand.ListAll.class
        })
public final class UserCommand {
    abstract static class TokenCommand extends ClientCommand {
        final void show(String user, AccessToken token) {
            terminal().note("This is the TRIXEL_TOKEN of %s. It cannot be shown again.".formatted(user));
            terminal().answer(Map.of("token", token.text()), token::text);
        }
    }

    @Command(name = "add", description = "Adds a user, and prints the token. It is shown only once.")
    static final class Add extends TokenCommand {
        @Parameters(paramLabel = "NAME", description = "One that no user has had.")
        String name;

        @Option(
                names = "--role",
                paramLabel = "read|write|operator",
                defaultValue = "write",
                description = "Default: ${DEFAULT-VALUE}.")
        String role;

        @Option(
                names = "--expires",
                paramLabel = "T",
                description = "How long the token is good, such as 30d (default: for ever).")
        Optional<Duration> expires = Optional.empty();

        @Option(
                names = "--datasets",
                paramLabel = "N",
                description = "How many datasets the user may own (default: 100).")
        Optional<Integer> datasets = Optional.empty();

        @Override
        public void run() {
            User.Role chosen =
                    Choices.parse("role", role, List.of(User.Role.READ, User.Role.WRITE, User.Role.OPERATOR));
            OptionalInt quota = datasets.stream().mapToInt(Integer::intValue).findAny();
            show(name, request("Adding " + name, (client, _) -> client.access().addUser(name, chosen, expires, quota)));
        }
    }

    @Command(name = "renew", description = "Extends a user's token, or replaces one that was lost.")
    static final class Renew extends TokenCommand {
        @Parameters(paramLabel = "NAME", description = "The user, who may have expired.")
        String name;

        @Option(
                names = "--expires",
                paramLabel = "T",
                description = "How long the token is good from now, such as 365d (default: as before).")
        Optional<Duration> expires = Optional.empty();

        @Option(names = "--new-token", description = "Print a new token, and refuse the old one.")
        boolean newToken;

        @Override
        public void run() {
            if (newToken) {
                show(
                        name,
                        request(
                                "Renewing " + name,
                                (client, _) -> client.access().replaceToken(name, expires)));
                return;
            }
            Duration time = expires.orElseThrow(
                    () -> new TrixelException(ErrorCode.BAD_ARGUMENT, "Give --expires, --new-token or both."));
            var _ = request("Renewing " + name, (client, _) -> {
                client.access().renewUser(name, time);
                return true;
            });
            terminal().answer(Map.of("renewed", name), () -> "Renewed " + name + ".");
        }
    }

    @Command(name = "revoke", description = "Revokes a user's token, for good. The user's datasets stay.")
    static final class Revoke extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "The user. That of the federation's own token is `shared`.")
        String name;

        @Override
        public void run() {
            var _ = request("Revoking " + name, (client, _) -> {
                client.access().revokeUser(name);
                return true;
            });
            terminal().answer(Map.of("revoked", name), () -> "Revoked " + name + ".");
        }
    }

    @Command(name = "list", description = "Lists the users who have not been revoked.")
    static final class ListAll extends ClientCommand {
        record View(
                String name,
                String role,
                @Nullable String expires,
                @Nullable Integer datasets) {
            static View of(User user) {
                return new View(
                        user.getName(),
                        Choices.wordFor(user.getRole()),
                        user.hasExpiresMillis() ? HumanFormat.time(user.getExpiresMillis()) : null,
                        user.hasMaxDatasets() ? user.getMaxDatasets() : null);
            }

            List<String> row() {
                return List.of(
                        name, role, Objects.toString(expires, "never"), Objects.toString(datasets, "any number"));
            }
        }

        @Override
        public void run() {
            List<View> users = request(
                            "Asking the catalog", (client, _) -> client.access().users())
                    .stream()
                    .filter(user -> !user.getIsRevoked())
                    .map(View::of)
                    .toList();
            terminal()
                    .answer(
                            Map.of("users", users),
                            () -> HumanFormat.list(
                                    "users",
                                    List.of("NAME", "ROLE", "EXPIRES", "MAY OWN"),
                                    users.stream().map(View::row)));
        }
    }
}
