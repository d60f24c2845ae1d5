package org.trixel.catalog.state;

import java.util.Optional;
import java.util.function.Supplier;
import org.trixel.catalog.state.limits.FormatGate;
import org.trixel.catalog.v1.Author;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Feature;

/**
 * Says on whose behalf the present thread writes to the catalog. Each command that it writes meanwhile bears that author,
 * so the state machine holds it to their rights, and enters it in the audit. Other threads do not inherit the author: their
 * commands have the rights of the user {@code shared}, so one that should have had an author is refused rather than trusted.
 */
public final class Authorship {
    private static final ScopedValue<Optional<Author>> AUTHOR = ScopedValue.newInstance();

    private Authorship() {}

    public static <T> T as(Author author, Supplier<T> work) {
        return ScopedValue.where(AUTHOR, Optional.of(author)).call(work::get);
    }

    /** For what the node itself writes while it serves a user. */
    public static <T> T asNode(Supplier<T> work) {
        return ScopedValue.where(AUTHOR, Optional.empty()).call(work::get);
    }

    /** Marks what the present author writes as one request's, so that a repeat changes no setting again. */
    public static <T> T forRequest(String id, Supplier<T> work) {
        return ScopedValue.where(
                        AUTHOR,
                        AUTHOR.orElse(Optional.empty())
                                .map(author -> author.toBuilder().setRequest(id).build()))
                .call(work::get);
    }

    /** This thread's author, as the federation's format has it. */
    public static Optional<Author> current(CatalogView view) {
        return AUTHOR.orElse(Optional.empty())
                .filter(_ -> Feature.USERS.isIn(view.format()))
                .map(author -> FormatGate.cutTo(
                        view.format(),
                        author.toBuilder().setSeenIndex(view.index()).build()));
    }

    /** The command as it is to be proposed. */
    public static Command signed(Command command, CatalogView view) {
        if (isIncidental(command) || (command.hasFinishWidening() && !Feature.AUTHOR_RIGHTS.isIn(view.format()))) {
            return command;
        }
        return current(view)
                // The audit has the widening's beginning.
                .map(author -> command.hasFinishWidening()
                        ? author.toBuilder().clearAction().build()
                        : author)
                .map(author -> command.toBuilder().setAuthor(author).build())
                .orElse(command);
    }

    /** These prepare a change, complete it or clear up after it, and are none themselves. */
    private static boolean isIncidental(Command command) {
        return switch (command.getKindCase()) {
            case CONFIRM, RENEW, ABORT, STAGE_PAGE, ADVANCE_PAGES, STAND_IN, DISCARD_UNSAVED, SWITCH_OVER, CANCEL ->
                true;
            default -> false;
        };
    }
}
