package org.trixel.catalog.state;

import java.time.Duration;
import org.trixel.catalog.v1.Command;

/**
 * The write side of the replicated log, as this package sees it. The catalog implements it with Raft; tests apply each
 * command at once.
 */
public interface CommandLog {
    /** Returns the command's result once this node's replica has applied it, or throws its refusal. */
    long write(Command command, Duration timeout);
}
