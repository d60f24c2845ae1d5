package org.trixel.cli.terminal;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintWriter;
import java.time.Duration;
import org.trixel.node.process.ControlCharacters;

/**
 * Shows on standard error that a long command is alive, and how far it has come, until it is closed. A terminal gets
 * one line that is rewritten; a log gets a new line every five seconds. A command that ends within two seconds shows
 * nothing.
 */
public final class ProgressLine implements AutoCloseable {
    private static final Duration INITIAL_DELAY = Duration.ofSeconds(2);
    private static final Duration TERMINAL_INTERVAL = Duration.ofMillis(250);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);
    private static final String ERASE = "\r\033[K";

    private final PrintWriter err;
    private final boolean rewrites = Boolean.getBoolean("trixel.terminal");
    private final long startNanos = System.nanoTime();
    private final Thread painter;
    private volatile String state;

    public ProgressLine(Terminal terminal, String state) {
        this.err = terminal.err();
        this.state = state;
        this.painter = Thread.ofPlatform().daemon().start(this::paint);
    }

    /** Cheap, and safe from any thread. */
    public void show(String newState) {
        state = newState;
    }

    private void paint() {
        try {
            Thread.sleep(INITIAL_DELAY);
            while (true) {
                String line = "[%d s] %s"
                        .formatted(
                                Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
                                ControlCharacters.escape(state));
                err.print(rewrites ? ERASE + line : line + "\n");
                err.flush();
                Thread.sleep(rewrites ? TERMINAL_INTERVAL : LOG_INTERVAL);
            }
        } catch (InterruptedException closed) {
            err.print(rewrites ? ERASE : "");
            err.flush();
        }
    }

    @Override
    public void close() {
        painter.interrupt();
        Uninterruptibles.joinUninterruptibly(painter);
    }
}
