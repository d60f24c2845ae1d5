package org.trixel.bench.query;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.synthetic.GridProduct;
import org.trixel.synthetic.SwathProduct;
import org.trixel.synthetic.SyntheticArchive;
import org.trixel.synthetic.SyntheticProduct;

/**
 * Draws the jobs of the mixed workload at random. Places and dates follow Zipf's law, so popular places and recent
 * dates come most often. Each job has a random threshold, so no two jobs are the same.
 */
public final class QueryGenerator {
    private static final int PLACES = 1000;
    private static final int DEGREE = Microdegrees.PER_DEGREE;
    private static final double GLOBE_SQUARE_DEGREES = 360 * 180;
    /** An orbiter needs about a day to see every place. */
    private static final int MIN_SWATH_HOURS = 23;

    private final SyntheticArchive archive;
    private final Zipf place = new Zipf(PLACES);
    private final Zipf daysAgo;
    private final Zipf swathDaysAgo;

    public QueryGenerator(SyntheticArchive archive) {
        this.archive = archive;
        this.daysAgo = new Zipf(archive.spec().days());
        this.swathDaysAgo = new Zipf(archive.spec().swathDays());
    }

    /** Half global daily maps, half maps of a whole period. */
    public BenchQuery large(JobSizes sizes, RandomGenerator random) {
        GridProduct rain = archive.rain();
        TimeRange time = recent(rain.times(), daysAgo, sizes.next(random) / rain.cellsAnHour(), random);
        return random.nextBoolean()
                ? masked(QueryKind.DAILY_MAP, rain, BenchQuery.Grouping.DAILY_MAP, time, Box.WORLD, random)
                : masked(QueryKind.PERIOD_MAP, rain, BenchQuery.Grouping.MAP, time, Box.WORLD, random);
    }

    /** Half regional maps, a quarter series and a quarter swath jobs. */
    public BenchQuery small(RandomGenerator random) {
        double cells = JobSizes.SMALL.next(random);
        return switch (random.nextInt(4)) {
            case 0 -> series(cells, random);
            case 1 -> swath(cells, random);
            default -> regional(cells, random);
        };
    }

    /** One cell's hours over the whole archive, at any place. */
    public BenchQuery point(RandomGenerator random) {
        GridProduct rain = archive.rain();
        int step = rain.grid().step();
        int south = -Microdegrees.QUARTER_TURN + random.nextInt(rain.grid().rows()) * step;
        int west = -Microdegrees.HALF_TURN + random.nextInt(rain.grid().columns()) * step;
        Box cell = Box.eastwardFrom(south, south + step, west, step);
        return masked(QueryKind.SERIES, rain, BenchQuery.Grouping.HOURLY_SERIES, rain.times(), cell, random);
    }

    private BenchQuery regional(double cells, RandomGenerator random) {
        GridProduct driver = random.nextInt(3) == 0 ? archive.temperature() : archive.rain();
        double side = random.nextDouble(5, 40);
        double hours = cells / driver.cellsAnHour() * GLOBE_SQUARE_DEGREES / (side * side);
        TimeRange time = recent(driver.times(), daysAgo, hours, random);
        BenchQuery.Grouping grouping = random.nextBoolean() ? BenchQuery.Grouping.DAILY_MAP : BenchQuery.Grouping.MAP;
        return masked(
                QueryKind.REGIONAL_MAP, driver, grouping, time, region(cells, driver, time, DEGREE, random), random);
    }

    private BenchQuery series(double cells, RandomGenerator random) {
        GridProduct rain = archive.rain();
        Box basin = region(cells, rain, rain.times(), rain.grid().step(), random);
        return masked(QueryKind.SERIES, rain, BenchQuery.Grouping.HOURLY_SERIES, rain.times(), basin, random);
    }

    private BenchQuery swath(double cells, RandomGenerator random) {
        SwathProduct imager = archive.imager();
        // The last hour's partners would depend on how far the background ingest has come.
        TimeRange settled = new TimeRange(imager.times().start(), imager.times().end() - Calendar.HOUR_MILLIS);
        double hours = Math.max(MIN_SWATH_HOURS, cells / imager.cellsAnHour() * random.nextDouble(2, 10));
        TimeRange time = recent(settled, swathDaysAgo, hours, random);
        Box region = region(cells, imager, time, DEGREE, random);
        if (random.nextBoolean()) {
            return masked(QueryKind.SWATH_CELL, imager, BenchQuery.Grouping.MAP, time, region, random);
        }
        BenchQuery.Mask warm = new BenchQuery.Mask(
                archive.sounder(),
                "match: nearest, km: " + archive.sounderKilometres() + ", within: 5m",
                archive.sounder().name() + ".brightness > " + random.nextDouble(220, 260));
        return new BenchQuery(QueryKind.SWATH_NEAREST, imager, warm, BenchQuery.Grouping.MAP, time, region, "average");
    }

    /** The threshold cuts off outliers, so it leaves the job as much to add up as the main job has. */
    private BenchQuery masked(
            QueryKind kind,
            SyntheticProduct driver,
            BenchQuery.Grouping grouping,
            TimeRange time,
            Box region,
            RandomGenerator random) {
        double threshold = driver == archive.rain() ? random.nextDouble(10, 100) : random.nextDouble(295, 310);
        String where = "%s.mask <= %d and %s.%s < %s"
                .formatted(archive.cloud().name(), random.nextInt(2), driver.name(), driver.variable(), threshold);
        BenchQuery.Mask mask = new BenchQuery.Mask(archive.cloud(), BenchQuery.Mask.BY_CELL, where);
        return new BenchQuery(kind, driver, mask, grouping, time, region, "average");
    }

    /** Ends on a popular day, or as soon after it as the archive allows. */
    private static TimeRange recent(TimeRange all, Zipf daysAgo, double hours, RandomGenerator random) {
        long length =
                Math.clamp(Math.round(hours) * Calendar.HOUR_MILLIS, Calendar.HOUR_MILLIS, all.end() - all.start());
        long end = all.end() - (24L * daysAgo.next(random) + random.nextInt(24)) * Calendar.HOUR_MILLIS;
        long start = Math.max(all.start(), end - length);
        return new TimeRange(start, start + length);
    }

    /** A box round a popular place that holds about so many cells, with edges on multiples of {@code step}. */
    private Box region(double cells, SyntheticProduct driver, TimeRange time, int step, RandomGenerator random) {
        double hours = (double) (time.end() - time.start()) / Calendar.HOUR_MILLIS;
        double area = cells / (driver.cellsAnHour() * hours) * GLOBE_SQUARE_DEGREES * DEGREE * DEGREE;
        int height = Math.clamp(Math.round(Math.sqrt(area) / step) * step, step, Microdegrees.HALF_TURN);
        int width = Math.clamp(Math.round(area / height / step) * step, step, Microdegrees.FULL_TURN);
        RandomGenerator spot = new SplittableRandom((long) archive.spec().seed() * PLACES + place.next(random));
        int latitude = Microdegrees.round(Math.toDegrees(Math.asin(spot.nextDouble(-1, 1))));
        int longitude = spot.nextInt(-Microdegrees.HALF_TURN, Microdegrees.HALF_TURN);
        int south = Math.clamp(
                (latitude - height / 2L) / step * step, -Microdegrees.QUARTER_TURN, Microdegrees.QUARTER_TURN - height);
        return Box.eastwardFrom(
                south, south + height, Microdegrees.wrap((longitude - width / 2L) / step * step), width);
    }
}
