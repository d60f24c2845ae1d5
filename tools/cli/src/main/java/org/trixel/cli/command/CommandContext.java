package org.trixel.cli.command;

import java.time.Duration;
import org.trixel.cli.terminal.Terminal;
import org.trixel.client.TrixelClient;

/** What a command is given by whoever runs it. */
public interface CommandContext {
    Terminal terminal();

    TrixelClient connect(Duration timeout);
}
