package org.trixel.cli.access;

import java.util.List;
import java.util.Map;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.protocol.v1.AuditEvent;
import picocli.CommandLine.Command;

/** {@code trixel audit}: lists who changed what, oldest first. */
@Command(name = "audit", description = "Lists the last 100,000 changes, and who made them. For operators.")
public final class AuditCommand extends ClientCommand {
    record View(String time, String user, String action, String target, boolean off) {
        static View of(AuditEvent event) {
            return new View(
                    HumanFormat.time(event.getTimeMillis()),
                    event.getUser(),
                    event.getAction(),
                    event.getTarget(),
                    event.getIsOff());
        }

        List<String> row() {
            return List.of(time, user, off ? action + " --off" : action, target);
        }
    }

    @Override
    public void run() {
        List<View> events = request(
                        "Asking the catalog", (client, _) -> client.access().audit())
                .stream()
                .map(View::of)
                .toList();
        terminal()
                .answer(
                        Map.of("events", events),
                        () -> HumanFormat.list(
                                "events",
                                List.of("TIME", "USER", "ACTION", "TARGET"),
                                events.stream().map(View::row)));
    }
}
