package org.trixel.job.region;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * An interval index over ranges of latitude: it cuts latitude into equal bands, and lists for each band the ranges that
 * reach into it. It narrows a point-in-polygon test to a few polygons, and to a few edges of each. Immutable.
 */
final class LatitudeIndex {
    /** Long ranges are listed in many bands. Bands are widened until a range is listed about this often. */
    private static final int LISTINGS_PER_RANGE = 8;

    private static final int[] NONE = {};

    private final int origin;
    private final int shift;
    private final int[][] bands;
    private final long bytesHeld;

    /** Range {@code i} includes {@code souths[i]} and excludes {@code norths[i]}. */
    LatitudeIndex(int[] souths, int[] norths) {
        origin = souths.length == 0 ? 0 : Ints.min(souths);
        int height = souths.length == 0 ? 0 : Ints.max(norths) - origin;
        long totalLength = 0;
        for (int range = 0; range < souths.length; range++) {
            totalLength += norths[range] - souths[range];
        }
        long listings = 0;
        long width = Math.max(height, totalLength / LISTINGS_PER_RANGE) / Math.max(1, souths.length);
        shift = Long.SIZE - Long.numberOfLeadingZeros(width);

        int[] counts = new int[(height >> shift) + 1];
        for (int range = 0; range < souths.length; range++) {
            for (int band = bandOf(souths[range]); band <= bandOf(norths[range] - 1); band++) {
                counts[band]++;
                listings++;
            }
        }
        bytesHeld = 64 + 24L * counts.length + Integer.BYTES * listings;
        MemoryAccount.current().add(MemoryUse.REGIONS, bytesHeld);
        bands = new int[counts.length][];
        Arrays.setAll(bands, band -> counts[band] == 0 ? NONE : new int[counts[band]]);
        for (int range = souths.length - 1; range >= 0; range--) {
            for (int band = bandOf(souths[range]); band <= bandOf(norths[range] - 1); band++) {
                bands[band][--counts[band]] = range;
            }
        }
    }

    /** Every range that holds the latitude, and perhaps others, ascending. The array must not be changed. */
    int[] candidatesAt(int latitude) {
        int band = bandOf(latitude);
        return band >= 0 && band < bands.length ? bands[band] : NONE;
    }

    long bytesHeld() {
        return bytesHeld;
    }

    private int bandOf(int latitude) {
        return (latitude - origin) >> shift;
    }
}
