package org.trixel.bench.catalog;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.trixel.model.time.Calendar;

/**
 * Draws the small jobs whose planning the catalog benchmark times. They resemble the mixed workload's, but their places
 * and dates are uniformly distributed, so that caches help as little as possible.
 */
record SmallJobs(List<DatasetFeed> feeds, Random random) {
    enum Kind {
        /** 10 degrees square, for 10 hours to 40 days: 1e5 to 1e7 cells, in up to 960 ingests of each dataset. */
        MAP,
        /** 30 degrees square, for an hour to two days: up to 576 granules. */
        SWATH,
        /** One cell for a year. */
        YEAR_SERIES,
        /** One cell for the whole archive. */
        WHOLE_SERIES
    }

    String draw(Kind kind) {
        DatasetFeed grid = grid();
        return switch (kind) {
            case MAP -> text(grid, 10, logUniformHours(10, 960), "{degrees: 1}");
            case SWATH -> text(named("swath1"), 30, logUniformHours(1, 48), "{degrees: 1}");
            case YEAR_SERIES -> text(grid, 0.1, 365 * Calendar.DAY_MILLIS, "{time: day}");
            case WHOLE_SERIES -> text(grid, 0.1, DatasetFeed.END - grid.start(), "{time: day}");
        };
    }

    /** The dataset that drives all but the swath jobs. */
    DatasetFeed grid() {
        return named("hourly1");
    }

    private String text(DatasetFeed driver, double degrees, long millis, String group) {
        long start = driver.start() + random.nextLong(Math.max(1, DatasetFeed.END - millis - driver.start()));
        int south = random.nextInt(-90, 60);
        int west = random.nextInt(-180, 150);
        return """
                from: %1$s
                join: {hourly2: {match: cell, within: 30m}}
                time: ['%2$s', '%3$s']
                region: {south: %4$s, north: %5$s, west: %6$s, east: %7$s}
                where: hourly2.value < %8$s
                group: %9$s
                compute: {mean: mean(%1$s.value), samples: count(%1$s.value)}
                """.formatted(
                        driver.dataset().name(),
                        Instant.ofEpochSecond(start / 1000),
                        Instant.ofEpochSecond((start + millis) / 1000),
                        south,
                        south + degrees,
                        west,
                        west + degrees,
                        random.nextInt(1000),
                        group);
    }

    private long logUniformHours(double min, double max) {
        return (long) (Calendar.HOUR_MILLIS * min * Math.pow(max / min, random.nextDouble()));
    }

    private DatasetFeed named(String name) {
        return feeds.stream()
                .filter(feed -> feed.dataset().name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
