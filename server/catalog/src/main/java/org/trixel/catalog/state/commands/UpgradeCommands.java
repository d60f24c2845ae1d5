package org.trixel.catalog.state.commands;

import java.util.Set;
import org.trixel.catalog.state.limits.UnknownEntry;
import org.trixel.catalog.state.tables.DiskTable;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Registration;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * Applies the command that raises the {@link StateFormat}. Like any entry, it is one atomic write, so a crash leaves a
 * replica wholly before it or wholly after. Every row of formats 6 to 10 is valid in format 11, so none is rewritten.
 *
 * <p>It takes a version, which has the same cells as the one before. A format may bring new rules for jobs, and they must
 * not change what an earlier version reads.
 */
final class UpgradeCommands {
    private UpgradeCommands() {}

    /** Returns the format that is then in force. */
    static long finalizeUpgrade(StateTransition transition, Federation federation, Command.Finalize command) {
        if (command.getFormat() > transition.head().getFormat()) {
            checkAllAreReady(transition, federation, Set.copyOf(command.getReadyList()));
            if (command.getFormat() > StateFormat.NEWEST) {
                throw new UnknownEntry("format " + command.getFormat());
            }
            transition
                    .head()
                    .putFormatEnds(transition.head().getFormat(), transition.nextVersion())
                    .setFormat(command.getFormat());
        }
        return transition.head().getFormat();
    }

    /** A node that has joined or started since it was asked may run any release. */
    private static void checkAllAreReady(StateTransition transition, Federation federation, Set<Registration> ready) {
        for (Member member : federation.members()) {
            if (DiskTable.of(transition.store(), member.name())
                    .filter(ready::contains)
                    .isEmpty()) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "Node %s has only just started or joined, so nothing was changed. Run the command again.",
                        member);
            }
        }
    }
}
