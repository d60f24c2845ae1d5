package org.trixel.synthetic;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * The synthetic datasets of the demo, the benchmarks and the training run: hourly grids of rain, cloud and temperature,
 * and the swaths of two scanners that fly the same track three minutes apart. Cells are generated as they are read, so
 * an archive of any size needs no files.
 */
public final class SyntheticArchive {
    static final long START = Calendar.STANDARD.startOf(2015, 1, 1);

    private static final Duration SOUNDER_LAG = Duration.ofMinutes(3);
    private static final double COARSER = 2.5;

    private final ArchiveSpec spec;
    private final String prefix;
    private final TimeRange times;
    private final GridProduct rain;
    private final GridProduct cloud;
    private final GridProduct temperature;
    private final GridProduct dense;
    private final List<GridProduct> grids;
    private final SwathProduct imager;
    private final SwathProduct sounder;

    /** @param prefix starts each dataset's name */
    public SyntheticArchive(ArchiveSpec spec, String prefix) {
        this.spec = spec;
        this.prefix = prefix;
        times = new TimeRange(START, START + spec.days() * Calendar.DAY_MILLIS);
        GlobalGrid fine = GlobalGrid.ofCells(Microdegrees.round(spec.degrees()));
        GlobalGrid coarse = GlobalGrid.ofPoints(Microdegrees.round(COARSER * spec.degrees()));
        rain = grid("rain", "rate", "mm/h", fine, times, SyntheticField.Rain::new);
        cloud = grid("cloud", "mask", "", coarse, times, SyntheticField.Cloud::new);
        temperature = grid(
                "temperature", "air", "K", coarse, lastDays(spec.temperatureDays()), SyntheticField.Temperature::new);
        dense = grid("dense", "air", "K", fine, times, SyntheticField.Temperature::new);
        Function<SyntheticField.Weather, SyntheticField> sky = _ -> new SyntheticField.Sky(
                new SyntheticField.Showers(new SyntheticField.Weather(fine, seedOf("showers"))), coarse);
        grids = List.of(
                rain,
                cloud,
                temperature,
                dense,
                grid("showers", "rate", "mm/h", fine, times, SyntheticField.Showers::new),
                grid("sky", "mask", "", coarse, times, sky),
                grid(
                        "packed",
                        "air",
                        "K",
                        fine,
                        times,
                        made -> new SyntheticField.Packed(new SyntheticField.Temperature(made))),
                grid("surface", "air", "K", fine, times, SyntheticField.Temperature::new));
        imager = swath("imager", spec.swathKilometres(), Duration.ZERO, 0);
        sounder = swath("sounder", sounderKilometres(), SOUNDER_LAG, sounderKilometres());
    }

    public ArchiveSpec spec() {
        return spec;
    }

    public TimeRange times() {
        return times;
    }

    public GridProduct rain() {
        return rain;
    }

    public GridProduct cloud() {
        return cloud;
    }

    public GridProduct temperature() {
        return temperature;
    }

    /** Temperature on the rain's grid, to compare a dense scan with a sparse one. The mix does not load it. */
    public GridProduct dense() {
        return dense;
    }

    /**
     * Every grid, with those that only the scan's benchmarks load: {@code showers} in steps of 0.01 mm/h, a {@code sky}
     * that follows them, a {@code packed} temperature, and a second dense one, {@code surface}.
     */
    public List<GridProduct> grids() {
        return grids;
    }

    public SwathProduct imager() {
        return imager;
    }

    public SwathProduct sounder() {
        return sounder;
    }

    public List<SyntheticProduct> products() {
        return List.of(rain, cloud, temperature, imager, sounder);
    }

    /** The size of the sounder's pixels, and so how far to look for the nearest one. */
    public double sounderKilometres() {
        return COARSER * spec.swathKilometres();
    }

    private GridProduct grid(
            String name,
            String variable,
            String units,
            GlobalGrid grid,
            TimeRange held,
            Function<SyntheticField.Weather, SyntheticField> field) {
        return new GridProduct(
                prefix + name,
                new Variable(variable, units, List.of()),
                halo(0),
                grid,
                held,
                () -> field.apply(new SyntheticField.Weather(grid, seedOf(name))));
    }

    private SwathProduct swath(String name, double pixelKilometres, Duration lag, double reachKilometres) {
        TimeRange last = lastDays(spec.swathDays());
        return new SwathProduct(
                prefix + name, halo(reachKilometres), last, () -> new Orbit(pixelKilometres), lag, seedOf(name));
    }

    private TimeRange lastDays(int days) {
        return new TimeRange(times.end() - days * Calendar.DAY_MILLIS, times.end());
    }

    private Halo halo(double minKilometres) {
        return new Halo(Distance.ofKilometres(Math.max(minKilometres, spec.haloKilometres())), Calendar.HOUR_MILLIS);
    }

    private int seedOf(String name) {
        return Noise.hash(name.hashCode(), spec.seed());
    }
}
