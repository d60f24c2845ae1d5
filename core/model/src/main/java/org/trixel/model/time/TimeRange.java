package org.trixel.model.time;

import static com.google.common.base.Preconditions.checkArgument;

/** Milliseconds since 1970 in some {@link Calendar}; the start is included and the end excluded. */
public record TimeRange(long start, long end) {
    /** Holds every time that a cell can have, and is far enough from the limits of a long to be widened. */
    public static final TimeRange ALWAYS = new TimeRange(-(1L << 60), 1L << 60);

    public TimeRange {
        checkArgument(start <= end, "The range from %s to %s runs backwards", start, end);
    }

    public long length() {
        return end - start;
    }

    public boolean contains(long time) {
        return time >= start && time < end;
    }

    public boolean contains(TimeRange other) {
        return other.start >= start && other.end <= end;
    }

    public boolean overlaps(TimeRange other) {
        return Math.max(start, other.start) < Math.min(end, other.end);
    }

    public TimeRange widenedBy(long millis) {
        return new TimeRange(start - millis, end + millis);
    }

    /** Empty if the two do not overlap. */
    public TimeRange intersection(TimeRange other) {
        long from = Math.max(start, other.start);
        return new TimeRange(from, Math.max(from, Math.min(end, other.end)));
    }

    /** The shortest range that holds both. */
    public TimeRange span(TimeRange other) {
        return new TimeRange(Math.min(start, other.start), Math.max(end, other.end));
    }

    /** Written out, since a record's own is slow until it is optimised, and every scan looks these up. */
    @Override
    public boolean equals(Object other) {
        return other instanceof TimeRange that && start == that.start && end == that.end;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(start) + Long.hashCode(end);
    }
}
