package org.trixel.model.dataset;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Recurrence;

/**
 * When a dataset's running totals start again, as its reading says. The values cannot tell: a new start that is followed
 * at once by more than the old total looks like a rise.
 */
public sealed interface Restart {
    /** Its name among a dataset's reader options. */
    String KEY = "restart";

    record Never() implements Restart {}

    /** A step that is stamped where a period ends has that period's whole total. */
    record Every(Recurrence period) implements Restart {}

    /** In each cell, wherever its total falls. */
    record WhereTotalsFall() implements Restart {}

    static Restart parse(String text) {
        try {
            return switch (text) {
                case "never" -> new Never();
                case "falls" -> new WhereTotalsFall();
                default -> new Every(Recurrence.parse(text));
            };
        } catch (TrixelException e) {
            throw new TrixelException(
                            ErrorCode.BAD_ARGUMENT,
                            "Option 'restart' is '%s'. Write never, falls, or a period such as 1d, 12h+6h or month.",
                            text)
                    .causedBy(e);
        }
    }

    static Restart of(Dataset dataset) {
        return parse(dataset.readerOptions().getOrDefault(KEY, "falls"));
    }
}
