package org.trixel.bench.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * The history of one imaginary dataset in the catalog benchmark: one time step or granule at a time, each in an ingest
 * of its own, up to the archive's end. It gives each ingest's times and tiles, but no cells.
 */
record DatasetFeed(Dataset dataset, long stepMillis, long ingests) {
    static final long END = Calendar.STANDARD.parse("2025-01-01");
    static final Tiling TILING = Tiling.DEFAULT;

    private static final long FULL_INGESTS = 3_000_000;
    private static final long GRANULE_MILLIS = 300_000;
    private static final double ORBIT_MILLIS = 98.8 * 60_000;
    /** Half a granule's diagonal, and its halo. */
    private static final long GRANULE_RADIUS_MILLIMETRES = 1_600_000_000L;

    private static final List<Trixel> GLOBE = TrixelCover.ofBox(Box.WORLD, TILING.level());

    /** At full size: 30 years of 4 hourly and 14 daily grids, 25 of 6 three-hourly ones, and 3.2 of 4 swaths. */
    static List<DatasetFeed> all(long ingests) {
        double scale = (double) ingests / FULL_INGESTS;
        List<DatasetFeed> feeds = new ArrayList<>();
        add(feeds, "hourly", 4, grid(100_000), Calendar.HOUR_MILLIS, scale * 263_000);
        add(feeds, "synoptic", 6, grid(250_000), 3 * Calendar.HOUR_MILLIS, scale * 73_000);
        add(feeds, "daily", 14, grid(250_000), Calendar.DAY_MILLIS, scale * 11_000);
        add(feeds, "swath", 4, new Geometry.Swath(), GRANULE_MILLIS, scale * 339_000);
        return feeds;
    }

    long start() {
        return END - ingests * stepMillis;
    }

    boolean isSwath() {
        return dataset.schema().geometry() instanceof Geometry.Swath;
    }

    TimeRange timesOf(long time) {
        return new TimeRange(time, time + (isSwath() ? stepMillis : 1));
    }

    long cellsAnIngest() {
        return dataset.schema().geometry() instanceof RectilinearGrid grid
                ? (long) grid.rows() * grid.columns()
                : 2030 * 1354;
    }

    List<Tile> footprintOf(long time) {
        List<Trixel> trixels = isSwath() ? underOrbit(time) : GLOBE;
        return TILING.bucketsOver(timesOf(time).widenedBy(dataset.halo().millis())).stream()
                .flatMap(bucket -> trixels.stream().map(trixel -> new Tile(trixel, bucket)))
                .toList();
    }

    private static List<Trixel> underOrbit(long time) {
        double angle = 2 * Math.PI * time / ORBIT_MILLIS;
        double tilt = Math.toRadians(98.2);
        double latitude = Math.asin(Math.sin(tilt) * Math.sin(angle));
        double longitude = Math.atan2(Math.cos(tilt) * Math.sin(angle), Math.cos(angle))
                - 2 * Math.PI * time / Calendar.DAY_MILLIS;
        return TrixelCover.ofCap(
                (int) (Math.toDegrees(latitude) * 1e6),
                (int) (Math.toDegrees(Math.IEEEremainder(longitude, 2 * Math.PI)) * 999_999),
                GRANULE_RADIUS_MILLIMETRES,
                TILING.level());
    }

    private static void add(
            List<DatasetFeed> feeds, String kind, int count, Geometry geometry, long step, double ingests) {
        Schema schema = new Schema(
                geometry, Schema.Timing.INSTANTS, Calendar.STANDARD, List.of(new Variable("value", "", List.of())));
        for (int number = 1; number <= count; number++) {
            feeds.add(new DatasetFeed(
                    new Dataset(kind + number, schema, Halo.DEFAULT, Map.of()), step, (long) Math.ceil(ingests)));
        }
    }

    private static Geometry grid(int step) {
        return new RectilinearGrid(centres(90_000_000, step), centres(180_000_000, step));
    }

    private static int[] centres(int end, int step) {
        return IntStream.range(0, 2 * end / step)
                .map(cell -> -end + cell * step + step / 2)
                .toArray();
    }
}
