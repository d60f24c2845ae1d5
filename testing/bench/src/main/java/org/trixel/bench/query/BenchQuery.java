package org.trixel.bench.query;

import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.synthetic.GridProduct;
import org.trixel.synthetic.SwathProduct;
import org.trixel.synthetic.SyntheticArchive;
import org.trixel.synthetic.SyntheticProduct;

/**
 * A job of the benchmarks. All have one shape, a masked aggregate: the mean and the count of a driving dataset's
 * variable, over the cells where a condition on one joined dataset holds.
 *
 * @param time whole hours
 * @param region on whole degrees, if the job makes a map
 */
public record BenchQuery(
        QueryKind kind,
        SyntheticProduct driver,
        Mask mask,
        Grouping grouping,
        TimeRange time,
        Box region,
        String entry) {
    /** A join, and the condition for keeping a cell. */
    public record Mask(SyntheticProduct partner, String match, String where) {
        public static final String BY_CELL = "match: cell, within: 30m";
    }

    public enum Grouping {
        DAILY_MAP("degrees: 1, time: day", Calendar.DAY_MILLIS),
        MAP("degrees: 1", 0),
        HOURLY_SERIES("time: hour", Calendar.HOUR_MILLIS);

        private final String text;
        private final long periodMillis;

        Grouping(String text, long periodMillis) {
            this.text = text;
            this.periodMillis = periodMillis;
        }

        /** The times of a job that are in the same group as one of them. */
        public TimeRange periodOf(long instant, TimeRange job) {
            if (this == MAP) {
                return job;
            }
            long start = instant - Math.floorMod(instant, periodMillis);
            return new TimeRange(start, start + periodMillis).intersection(job);
        }
    }

    /** Clear-sky mean rain for each degree and day of the whole archive. */
    public static BenchQuery main(SyntheticArchive archive) {
        Mask clear = new Mask(archive.cloud(), Mask.BY_CELL, archive.cloud().name() + ".mask == 0");
        return new BenchQuery(
                QueryKind.MAIN, archive.rain(), clear, Grouping.DAILY_MAP, archive.times(), Box.WORLD, "clear_rain");
    }

    public BenchQuery narrowedTo(TimeRange hours, Box box) {
        return new BenchQuery(kind, driver, mask, grouping, hours, box, entry);
    }

    /** What its {@code cells_scanned} must be. Slow for a swath. */
    public long drivingCells() {
        return switch (driver) {
            case GridProduct grid -> grid.cellsIn(time, region);
            case SwathProduct swath -> swath.cellsIn(time, region);
        };
    }

    /** Of a job that scans every cell. */
    public String text() {
        return text(false);
    }

    public String text(boolean mayReuse) {
        String value = driver.name() + "." + driver.variable();
        return """
                from: %s
                join:
                  %s: {%s}
                time: [%s, %s]
                %s%swhere: %s
                group: {%s}
                compute:
                  %s: mean(%s)
                  samples: count(%s)
                """.formatted(
                        driver.name(),
                        mask.partner().name(),
                        mask.match(),
                        Calendar.STANDARD.format(time.start()),
                        Calendar.STANDARD.format(time.end()),
                        region.equals(Box.WORLD) ? "" : regionLine(),
                        mayReuse ? "" : "reuse: false\n",
                        mask.where(),
                        grouping.text,
                        entry,
                        value,
                        value);
    }

    private String regionLine() {
        return "region: {south: %s, north: %s, west: %s, east: %s}\n"
                .formatted(
                        Microdegrees.toDegrees(region.south()),
                        Microdegrees.toDegrees(region.north()),
                        Microdegrees.toDegrees(region.west()),
                        Microdegrees.toDegrees(region.east()));
    }
}
