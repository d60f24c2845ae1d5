package org.trixel.synthetic;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.trixel.mesh.Box;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Variable;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Synthetic datasets that make some tiles hot, for the benchmark of splitting: twelve days of global swaths, with about
 * fifty times as many cells at the north pole and along the paths of three hurricanes.
 */
public final class SkewedArchive {
    public static final int STORMS = 3;

    private static final long FIRST_SEASON =
            Tiling.DEFAULT.bucketOf(Calendar.STANDARD.startOf(2030, 1, 1)).start();
    private static final Duration LAG = Duration.ofMinutes(3);
    /** So few that the grids leave the skew as it is. */
    private static final int GRID_HOURS = 3;

    private static final GlobalGrid GRID = GlobalGrid.ofCells(Microdegrees.PER_DEGREE / 2);
    /** Reaches a diagonal neighbour on that grid. */
    private static final Halo GRID_HALO = new Halo(Distance.ofKilometres(80), Calendar.HOUR_MILLIS);

    private final int seed;
    private final TimeRange times;
    private final SwathProduct imager;
    private final SwathProduct sounder;
    private final SwathProduct ice;
    private final SwathProduct storm;
    private final SwathProduct radar;
    private final GridProduct forecast;
    private final GridProduct analysis;

    /**
     * @param seed each has names and days of its own, so that it finds tiles that no other has had split
     * @param scale multiplies the number of cells
     */
    public SkewedArchive(int seed, double scale) {
        this.seed = seed;
        long start = FIRST_SEASON + seed * (STORMS + 2L) * StormSector.STORM_MILLIS;
        times = new TimeRange(start, start + STORMS * StormSector.STORM_MILLIS);
        double km = 1 / Math.sqrt(scale);
        imager = swath("imager", 0, Duration.ZERO, () -> new Orbit(38 * km));
        sounder = swath("sounder", 85 * km, LAG, () -> new Orbit(85 * km));
        ice = swath("ice", 0, Duration.ZERO, () -> new ArcticPasses(new Orbit(8 * km)));
        storm = swath("storm", 0, Duration.ZERO, () -> new StormSector(start, 7 * km));
        radar = swath("radar", 20 * km, LAG, () -> new StormSector(start, 20 * km));
        forecast = grid("forecast");
        analysis = grid("analysis");
    }

    public TimeRange times() {
        return times;
    }

    /** Global, as is the sounder, which flies behind it. */
    public SyntheticProduct imager() {
        return imager;
    }

    public SyntheticProduct sounder() {
        return sounder;
    }

    /** On the imager's satellite. */
    public SyntheticProduct ice() {
        return ice;
    }

    /** Follows the storms, as does the radar. */
    public SyntheticProduct storm() {
        return storm;
    }

    public SyntheticProduct radar() {
        return radar;
    }

    /** Temperatures of the last few hours, on the same global grid as the analysis. */
    public SyntheticProduct forecast() {
        return forecast;
    }

    public SyntheticProduct analysis() {
        return analysis;
    }

    public List<SyntheticProduct> products() {
        return List.of(imager, sounder, ice, storm, radar, forecast, analysis);
    }

    /** @param number from 0 */
    public TimeRange daysOfStorm(int number) {
        long start = times.start() + number * StormSector.STORM_MILLIS;
        return new TimeRange(start, start + StormSector.STORM_MILLIS);
    }

    public Box regionOfStorm(int number) {
        return StormSector.regionOf(number);
    }

    private GridProduct grid(String name) {
        return new GridProduct(
                "skew" + seed + "_" + name,
                new Variable("air", "K", List.of()),
                GRID_HALO,
                GRID,
                new TimeRange(times.end() - GRID_HOURS * Calendar.HOUR_MILLIS, times.end()),
                () -> new SyntheticField.Temperature(
                        new SyntheticField.Weather(GRID, Noise.hash(name.hashCode(), seed))));
    }

    private SwathProduct swath(String name, double haloKilometres, Duration lag, Supplier<ScannerTrack> track) {
        Halo halo = new Halo(Distance.ofKilometres(Math.ceil(haloKilometres)), Calendar.HOUR_MILLIS);
        return new SwathProduct("skew" + seed + "_" + name, halo, times, track, lag, Noise.hash(name.hashCode(), seed));
    }
}
