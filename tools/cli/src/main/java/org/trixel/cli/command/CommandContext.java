package org.trixel.cli.command;

import java.time.Duration;
import org.trixel.cli.terminal.Terminal;
import org.trixel.client.TrixelClient;

/**
 * The surroundings of a running command: its terminal, and a way to connect to the federation. The root command
 * implements it, so that tests and the training run can run commands against a federation of their own.
 */
public interface CommandContext {
    Terminal terminal();

    TrixelClient connect(Duration timeout);
}
