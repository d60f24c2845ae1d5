package org.trixel.catalog.state.commands;

import java.util.Optional;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.v1.Author;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.model.federation.Feature;
import org.trixel.protocol.v1.AuditEvent;
import org.trixel.protocol.v1.VersionInfo;

/**
 * Records who made each change and each version, in the entry that makes it. So the audit lacks no change that took effect,
 * and has none that did not. A repeated command changes nothing, and is not recorded again.
 */
final class AuditTrail {
    static final int EVENTS_KEPT = 100_000;

    private AuditTrail() {}

    /** @param before the head as it was just before the command ran */
    static void record(StateTransition transition, Head before, Command command) {
        Head.Builder head = transition.head();
        if (!transition.hasUsers()) {
            return;
        }
        if (head.getVersion() != before.getVersion()) {
            Author author = command.hasAdvancePages() ? before.getInstallation().getAuthor() : command.getAuthor();
            addVersion(transition, author);
            addEvent(transition, author, command);
        } else if (command.hasCommitPages()) {
            // It takes effect with a later entry, which any node may propose.
            if (head.hasInstallation() && !before.hasInstallation()) {
                head.getInstallationBuilder().setAuthor(command.getAuthor());
            }
        } else if (command.hasAuthor() && hasChanged(transition, before) && !isLaterStep(transition, command)) {
            addEvent(transition, command.getAuthor(), command);
        }
    }

    private static boolean hasChanged(StateTransition transition, Head before) {
        return !transition.pendingWrites().list().isEmpty()
                || !transition.head().build().equals(before);
    }

    /** One split or one widening may take several entries. */
    private static boolean isLaterStep(StateTransition transition, Command command) {
        long last = transition.head().getAuditEvents();
        return (command.hasBegin() || command.hasBeginWidening())
                && transition
                        .store()
                        .get(CatalogTable.AUDIT.key.and(last), AuditEvent.parser())
                        .equals(Optional.of(eventOf(command.getAuthor(), last)));
    }

    private static void addVersion(StateTransition transition, Author author) {
        if (!author.getUser().isEmpty()) {
            long version = transition.head().getVersion();
            VersionInfo.Builder info = VersionInfo.newBuilder()
                    .setVersion(version)
                    .setTimeMillis(author.getTimeMillis())
                    .setUser(author.getUser())
                    .setDataset(author.getTarget());
            transition.pendingWrites().put(CatalogTable.VERSION_AUTHORS.key.and(version), info.build());
        }
    }

    private static void addEvent(StateTransition transition, Author author, Command command) {
        if (!author.getAction().isEmpty()) {
            long number = transition.head().getAuditEvents() + 1;
            transition.head().setAuditEvents(number);
            boolean isOff = Feature.AUTHOR_RIGHTS.isIn(transition.head().getFormat())
                    && command.getChangeRights().hasRestricted()
                    && !command.getChangeRights().getRestricted();
            transition
                    .pendingWrites()
                    .put(
                            CatalogTable.AUDIT.key.and(number),
                            eventOf(author, number).toBuilder().setIsOff(isOff).build());
            if (number > EVENTS_KEPT) {
                transition.pendingWrites().remove(CatalogTable.AUDIT.key.and(number - EVENTS_KEPT));
            }
        }
    }

    private static AuditEvent eventOf(Author author, long number) {
        return AuditEvent.newBuilder()
                .setNumber(number)
                .setTimeMillis(author.getTimeMillis())
                .setUser(author.getUser())
                .setAction(author.getAction())
                .setTarget(author.getTarget())
                .build();
    }
}
