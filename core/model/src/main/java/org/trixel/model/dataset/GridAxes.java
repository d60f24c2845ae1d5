package org.trixel.model.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;

/**
 * A file's latitude and longitude axes, sorted into the canonical order of {@link RectilinearGrid}, with the
 * permutations by which a reader puts the file's values into that order.
 *
 * @param fileRows for each of the grid's rows, its index along the file's latitudes
 * @param fileColumns for each of the grid's columns, its index along the file's longitudes
 */
public record GridAxes(RectilinearGrid grid, int[] fileRows, int[] fileColumns) {

    /** Whether the axes are at least 2 by 2, with no latitude past a pole and, once wrapped, nothing repeated. */
    public static boolean areRectilinear(int[] fileLatitudes, int[] fileLongitudes) {
        return isAxis(fileLatitudes)
                && isAxis(wrapped(fileLongitudes))
                && Arrays.stream(fileLatitudes).allMatch(latitude -> Math.abs((long) latitude) <= Box.WORLD.north());
    }

    /** Takes microdegrees in any order, which must be {@link #areRectilinear}. Longitudes need not be wrapped. */
    public static GridAxes order(int[] fileLatitudes, int[] fileLongitudes) {
        checkArgument(areRectilinear(fileLatitudes, fileLongitudes), "These are not the axes of a rectilinear grid");
        int[] longitudes = wrapped(fileLongitudes);
        int[] rows = ascending(fileLatitudes);
        int[] columns = fromSeam(ascending(longitudes), longitudes);
        return new GridAxes(new RectilinearGrid(pick(fileLatitudes, rows), pick(longitudes, columns)), rows, columns);
    }

    /** The seam is the widest gap; of equals, the one whose east side comes first from -180 degrees. */
    private static int[] fromSeam(int[] sorted, int[] longitudes) {
        int count = sorted.length;
        int first = 0;
        int widest = 0;
        for (int east = 0; east < count; east++) {
            int gap = Microdegrees.eastward(longitudes[sorted[(east + count - 1) % count]], longitudes[sorted[east]]);
            if (gap > widest) {
                widest = gap;
                first = east;
            }
        }
        return IntStream.range(first, first + count)
                .map(index -> sorted[index % count])
                .toArray();
    }

    private static boolean isAxis(int[] values) {
        return values.length >= 2 && Arrays.stream(values).distinct().count() == values.length;
    }

    private static int[] wrapped(int[] longitudes) {
        return Arrays.stream(longitudes).map(Microdegrees::wrap).toArray();
    }

    private static int[] ascending(int[] values) {
        return IntStream.range(0, values.length)
                .boxed()
                .sorted(Comparator.comparingInt(index -> values[index]))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private static int[] pick(int[] values, int[] indices) {
        return Arrays.stream(indices).map(index -> values[index]).toArray();
    }
}
