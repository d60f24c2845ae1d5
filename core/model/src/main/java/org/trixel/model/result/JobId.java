package org.trixel.model.result;

import com.google.common.base.Ascii;
import java.util.UUID;
import java.util.regex.Pattern;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Identifies one submission of a job, and so its snapshot and its result. The client draws it, so that a submission
 * that is sent twice is confirmed once. On the wire and on disk an id is its {@link #toString() text}.
 *
 * @param text a UUID in lower case: one spelling only, since the catalog compares ids as text. Anything else is refused
 *     with {@code BAD_ARGUMENT}.
 */
public record JobId(String text) implements Comparable<JobId> {
    private static final Pattern FORM = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    public JobId {
        if (!isValid(text)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'%s' is not the id of a job. Give the id that 'trixel submit' printed: a UUID in lower case, such"
                            + " as 123e4567-e89b-42d3-a456-426614174000.",
                    Ascii.truncate(text, 64, "..."));
        }
    }

    public static JobId random() {
        return new JobId(UUID.randomUUID().toString());
    }

    public static boolean isValid(String text) {
        return FORM.matcher(text).matches();
    }

    @Override
    public int compareTo(JobId other) {
        return text.compareTo(other.text);
    }

    @Override
    public String toString() {
        return text;
    }
}
