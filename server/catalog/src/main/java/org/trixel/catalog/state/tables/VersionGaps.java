package org.trixel.catalog.state.tables;

import java.util.Map;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.HeadOrBuilder;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The version numbers that recoveries leave out. A recovery cannot know whether the lost voters gave versions beyond the
 * last that it keeps. If it gave those numbers again, one snapshot would have two answers.
 *
 * <p>So it goes on with a number that is made from its clock, and rises far faster than versions are given. That is
 * above every version so far, even those of a recovery that no disk remembers.
 */
public final class VersionGaps {
    private static final long WIDTH = 1_000_000;
    private static final long DAY_MILLIS = 86_400_000;
    private static final long MILLIS_A_VERSION = 10;
    private static final long VERSIONS_A_MILLI = 100;

    private VersionGaps() {}

    /** It has 15 digits until the year 2286, so JSON's readers and NetCDF's doubles keep it exactly. */
    public static long clockVersionAt(long timeMillis) {
        return timeMillis * VERSIONS_A_MILLI;
    }

    /**
     * For a recovery whose clock is behind the versions that it keeps, or hardly ahead. Later recoveries leap further, in
     * case the log of an earlier one is what was lost. If every trace of it is, only the time of day tells the two apart.
     */
    public static long leapOf(long recovery, long timeMillis) {
        return (10 * recovery - 9) * WIDTH + Math.floorMod(timeMillis, DAY_MILLIS) / MILLIS_A_VERSION;
    }

    public static void open(Head.Builder head, Entry founding) {
        long leap = founding.getVersionLeap() > 0 ? founding.getVersionLeap() : founding.getRecovery() * WIDTH;
        long kept = head.getVersion();
        head.putVersionGaps(
                kept, founding.getClockVersion() >= kept + WIDTH ? founding.getClockVersion() : kept + leap);
    }

    /** The version that follows another. */
    public static long after(HeadOrBuilder head, long version) {
        return head.getVersionGapsOrDefault(version, version + 1);
    }

    /** The version that shows an installation's rows: the one that it reserved, unless a recovery led past that. */
    public static long atOrAfter(HeadOrBuilder head, long version) {
        return head.getVersionGapsMap().entrySet().stream()
                .filter(gap -> gap.getKey() < version && version < gap.getValue())
                .map(Map.Entry::getValue)
                .findAny()
                .orElse(version);
    }

    /** The last version that the latest recovery kept; 0 if there was none. */
    public static long lastKept(HeadOrBuilder head) {
        return head.getVersionGapsMap().keySet().stream().reduce(0L, Math::max);
    }

    public static void checkOutside(HeadOrBuilder head, long snapshot) {
        for (Map.Entry<Long, Long> gap : head.getVersionGapsMap().entrySet()) {
            if (gap.getKey() < snapshot && snapshot < gap.getValue()) {
                throw new TrixelException(
                        ErrorCode.UNKNOWN_SNAPSHOT,
                        "There is no version %d: the catalog was recovered at version %d, and went on with %d.",
                        snapshot,
                        gap.getKey(),
                        gap.getValue());
            }
        }
    }
}
