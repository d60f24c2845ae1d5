package org.trixel.node.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.regex.Pattern;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.TileProto;
import org.trixel.protocol.v1.TimeRangeProto;

/**
 * Checks of ids, durations, names and the lengths of lists, from which each route makes up the check of its requests
 * ({@link Route#checkedBy}). They throw {@link IllegalArgumentException}. The handlers and the catalog check whatever
 * depends on the federation's state, and the meaning of a dataset, a job or cells.
 */
public final class RequestChecks {
    /** One spelling only, since ids are also compared as text. */
    private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    /** Well within what a long holds in nanoseconds. */
    private static final Duration MAX_DURATION = Duration.ofDays(36_500);

    private static final int MAX_NAME_LENGTH = 1024;

    private RequestChecks() {}

    public static void checkId(String field, String id) {
        checkArgument(
                UUID.matcher(id).matches(),
                "'%s' must be a UUID in lower case, such as 123e4567-e89b-42d3-a456-426614174000, not '%s'",
                field,
                Ascii.truncate(id, 64, "..."));
    }

    public static void checkTimeout(long millis) {
        checkDuration("timeout_millis", millis);
    }

    public static void checkDuration(String field, long millis) {
        checkArgument(
                millis >= 0 && millis <= MAX_DURATION.toMillis(),
                "'%s' must lie between 0 and %s days, and %s ms does not",
                field,
                MAX_DURATION.toDays(),
                millis);
    }

    public static void checkName(String field, String name) {
        checkArgument(name.length() <= MAX_NAME_LENGTH, "'%s' may have %s characters at most", field, MAX_NAME_LENGTH);
    }

    public static void checkCount(String field, int count, int max) {
        checkArgument(count <= max, "'%s' may have %s entries at most, not %s", field, max, count);
    }

    public static void checkTile(TileProto tile) {
        ModelWire.decode(tile);
        checkTimes(tile.getPeriod());
    }

    public static void checkTimes(TimeRangeProto times) {
        checkArgument(
                TimeRange.ALWAYS.contains(ModelWire.decode(times)), "Times must lie within 2^60 ms of the year 1970");
    }
}
