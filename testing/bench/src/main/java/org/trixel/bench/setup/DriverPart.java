package org.trixel.bench.setup;

import java.util.List;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * One driver process's share of a benchmark's load, where several machines generate it: part {@code number} of
 * {@code count}, counted from 1.
 */
public record DriverPart(int number, int count) {
    public static final DriverPart WHOLE = new DriverPart(1, 1);

    public static DriverPart parse(String text) {
        if (text.matches("[1-9]\\d{0,3}/[1-9]\\d{0,3}")) {
            String[] halves = text.split("/", 2);
            DriverPart part = new DriverPart(Integer.parseInt(halves[0]), Integer.parseInt(halves[1]));
            if (part.number <= part.count) {
                return part;
            }
        }
        throw new TrixelException(ErrorCode.BAD_ARGUMENT, "'%s' is not a part. Write i/n, with i from 1 to n.", text);
    }

    /** This part's share of a list that is cut into runs of about equal length. */
    public <T> List<T> runOf(List<T> items) {
        return items.subList(items.size() * (number - 1) / count, items.size() * number / count);
    }

    /** Items are dealt out in turn. */
    public boolean has(long item) {
        return item % count == number - 1;
    }
}
