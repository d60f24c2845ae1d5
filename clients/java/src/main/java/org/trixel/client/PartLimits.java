package org.trixel.client;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * How a large ingest is divided into parts, each of which one node cuts. A part has whole steps or granules, and a
 * grid's has whole time buckets unless those have too many steps. An ingest that makes only one part goes to one node.
 *
 * @param minValues a part grows until it has so many values, since small parts make small pieces
 * @param maxValues nor does it take a further bucket beyond this, since a part that fails is sent again
 * @param maxUnits the most steps or granules in a part
 */
public record PartLimits(long minValues, long maxValues, int maxUnits) {
    public static final PartLimits DEFAULT = new PartLimits(32L << 20, 2L << 30, 1 << 14);

    public PartLimits {
        checkArgument(minValues > 0 && maxValues >= minValues && maxUnits > 0, "The limits of a part make no sense");
    }
}
