package org.trixel.synthetic;

import java.util.List;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The parameters of a {@link SyntheticArchive}. The same parameters give the same cells on every machine.
 *
 * @param degrees the rain's resolution; the other grids are 2.5 times coarser
 * @param swathDays how many of the last days have swaths
 * @param swathKilometres the imager's pixels; the sounder's are 2.5 times larger
 * @param haloKilometres for every dataset; the sounder gets at least what its join needs
 * @param temperatureDays how many of the last days have temperatures, which take as much room as the rain
 */
public record ArchiveSpec(
        int seed,
        double degrees,
        int days,
        int swathDays,
        double swathKilometres,
        double haloKilometres,
        int temperatureDays) {
    private static final List<Double> RESOLUTIONS = List.of(0.05, 0.1, 0.2, 0.25, 0.5, 1.0);

    public ArchiveSpec {
        require(seed >= 0, "The seed cannot be negative.");
        require(RESOLUTIONS.contains(degrees), "The resolution must be one of " + RESOLUTIONS + " degrees.");
        require(days >= 1 && days <= 36_500, "An archive has from 1 to 36500 days.");
        require(swathDays >= 1 && swathDays <= days, "Swaths must cover at least 1 day, and at most all days.");
        require(swathKilometres >= 4 && swathKilometres <= 200, "A swath's pixels measure from 4 to 200 km.");
        require(haloKilometres >= 0 && haloKilometres <= 1000, "The halo must be from 0 to 1000 km.");
        require(
                temperatureDays >= 1 && temperatureDays <= days,
                "Temperatures must cover at least 1 day, and at most all days.");
    }

    /** With temperatures for all days. */
    public ArchiveSpec(
            int seed, double degrees, int days, int swathDays, double swathKilometres, double haloKilometres) {
        this(seed, degrees, days, swathDays, swathKilometres, haloKilometres, days);
    }

    private static void require(boolean condition, String rule) {
        if (!condition) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "%s", rule);
        }
    }
}
