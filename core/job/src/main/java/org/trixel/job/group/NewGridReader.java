package org.trixel.job.group;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.trixel.job.text.JobField;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.GridAxes;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/** Reads the evenly spaced grid that a job describes as {@code grid: {lat: AXIS, lon: AXIS}}. */
final class NewGridReader {
    /** While the axes are sorted, as boxed numbers. */
    private static final long BYTES_PER_LINE = 96;

    private NewGridReader() {}

    static RectilinearGrid read(JobField grid) {
        grid.withKeys("lat", "lon");
        double[] latitudes = centres(grid.get("lat"), "lat");
        double[] longitudes = centres(grid.get("lon"), "lon");
        if (latitudes[0] < -Microdegrees.QUARTER_TURN || latitudes[latitudes.length - 1] > Microdegrees.QUARTER_TURN) {
            throw grid.get("lat")
                    .refusal(
                            "the centres run from %s to %s. Keep them within -90 and 90.",
                            latitudes[0] / 1e6, latitudes[latitudes.length - 1] / 1e6);
        }
        if (longitudes[longitudes.length - 1] - longitudes[0] >= Microdegrees.FULL_TURN) {
            throw grid.get("lon")
                    .refusal(
                            "the centres run from %s to %s. They must span less than 360 degrees, so lower the count.",
                            longitudes[0] / 1e6, longitudes[longitudes.length - 1] / 1e6);
        }
        return GridAxes.order(
                        Arrays.stream(latitudes)
                                .mapToInt(latitude -> (int) latitude)
                                .toArray(),
                        Arrays.stream(longitudes)
                                .mapToInt(longitude -> Microdegrees.wrap((long) longitude))
                                .toArray())
                .grid();
    }

    /** In whole microdegrees, which are small enough for doubles to add exactly. */
    private static double[] centres(JobField axis, String name) {
        String advice = "Describe each axis as in '%s: {start: -89.5, step: 1, count: 180}'.".formatted(name);
        axis.required(advice).withKeys("start", "step", "count");
        double start = Math.rint(axis.get("start").required(advice).number(-1_000_000, 1_000_000) * 1e6);
        double step = Math.rint(axis.get("step").required(advice).number(0, 360) * 1e6);
        if (step == 0) {
            throw axis.get("step").refusal("the step must be at least 0.000001 degrees.");
        }
        int count =
                ResultLimits.checkAxis(name, axis.get("count").required(advice).wholeNumber(2, Integer.MAX_VALUE));
        MemoryAccount.current().add(MemoryUse.NEW_GRID, BYTES_PER_LINE * count);
        return IntStream.range(0, count).mapToDouble(i -> start + i * step).toArray();
    }
}
