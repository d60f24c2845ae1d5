package org.trixel.model.dataset;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Identifies one dataset among all that have had its name. A name can be dropped and created again, so cells, ingests
 * and jobs refer to a dataset by its id, never by its name.
 *
 * <p>On the wire and on disk an id is its {@link #toString() text}: {@code rain} for the first dataset of that name,
 * then {@code rain#1}, {@code rain#2} and so on. An id that no dataset could have is refused with {@code
 * UNKNOWN_DATASET}, like one that no dataset has.
 *
 * @param generation how many datasets of this name were dropped before this one was created
 */
public record DatasetId(String name, int generation) {
    static final int MAX_NAME_LENGTH = 128;

    public DatasetId {
        if (!isName(name)) {
            throw unknown(name);
        }
        if (generation < 0) {
            throw unknown(name + '#' + generation);
        }
    }

    /** The inverse of {@link #toString}. Each id has one spelling only, since the catalog compares ids as text. */
    public static DatasetId parse(String text) {
        int mark = text.indexOf('#');
        if (mark < 0) {
            return new DatasetId(text, 0);
        }
        String digits = text.substring(mark + 1);
        Integer generation = Ints.tryParse(digits);
        if (generation == null || generation == 0 || !generation.toString().equals(digits)) {
            throw unknown(text);
        }
        return new DatasetId(text.substring(0, mark), generation);
    }

    /** Whether the text matches {@code [A-Za-z_]\w{0,127}}. Ids are made too often to afford a regular expression. */
    public static boolean isName(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (!(Ascii.isLowerCase(c) || Ascii.isUpperCase(c) || c == '_' || (i > 0 && c >= '0' && c <= '9'))) {
                return false;
            }
        }
        return !text.isEmpty() && text.length() <= MAX_NAME_LENGTH;
    }

    private static TrixelException unknown(String text) {
        return new TrixelException(
                ErrorCode.UNKNOWN_DATASET,
                "There is no dataset '%s'. Create it with 'trixel dataset create'.",
                Ascii.truncate(text, 2 * MAX_NAME_LENGTH, "..."));
    }

    @Override
    public String toString() {
        return generation == 0 ? name : name + '#' + generation;
    }
}
