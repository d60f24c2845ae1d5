package org.trixel.catalog.state;

import java.util.function.Supplier;
import org.trixel.catalog.state.tables.UserTable;
import org.trixel.catalog.v1.Author;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.CatalogView;

/**
 * Says on whose behalf the present thread writes to the catalog. Each command that it writes meanwhile bears that author,
 * so the state machine holds it to their rights, and enters it in the audit. Other threads do not inherit the author: their
 * commands have the rights of the user {@code shared}, so one that should have had an author is refused rather than trusted.
 */
public final class Authorship {
    private static final ScopedValue<Author> AUTHOR = ScopedValue.newInstance();

    private Authorship() {}

    public static <T> T as(Author author, Supplier<T> work) {
        return ScopedValue.where(AUTHOR, author).call(work::get);
    }

    /** The command as it is to be proposed. */
    public static Command signed(Command command, CatalogView view) {
        if (!AUTHOR.isBound() || isIncidental(command) || view.format() < UserTable.FIRST_FORMAT) {
            return command;
        }
        return command.toBuilder()
                .setAuthor(AUTHOR.get().toBuilder().setSeenIndex(view.index()))
                .build();
    }

    /** These prepare a change, complete it or clear up after it, and are none themselves. */
    private static boolean isIncidental(Command command) {
        return switch (command.getKindCase()) {
            case CONFIRM, RENEW, ABORT, STAGE_PAGE, ADVANCE_PAGES, FINISH_WIDENING, SWITCH_OVER, CANCEL -> true;
            default -> false;
        };
    }
}
