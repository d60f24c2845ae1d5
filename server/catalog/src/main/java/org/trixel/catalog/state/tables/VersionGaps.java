package org.trixel.catalog.state.tables;

import java.util.Map;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.HeadOrBuilder;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The version numbers that recoveries leave out. A recovery cannot know whether the lost voters gave versions beyond the
 * last that it keeps. If it gave those numbers again, one snapshot would have two answers.
 */
public final class VersionGaps {
    private static final long WIDTH = 1_000_000;

    private VersionGaps() {}

    /** Later recoveries leap further, in case the log of an earlier one is what was lost. */
    public static void open(Head.Builder head, long recovery) {
        head.putVersionGaps(head.getVersion(), head.getVersion() + recovery * WIDTH);
    }

    /** The version that follows another. */
    public static long after(HeadOrBuilder head, long version) {
        return head.getVersionGapsOrDefault(version, version + 1);
    }

    /** The last version that the latest recovery kept; 0 if there was none. */
    public static long lastKept(HeadOrBuilder head) {
        return head.getVersionGapsMap().keySet().stream().reduce(0L, Math::max);
    }

    static void checkOutside(HeadOrBuilder head, long snapshot) {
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
