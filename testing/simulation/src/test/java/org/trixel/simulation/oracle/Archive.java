package org.trixel.simulation.oracle;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.trixel.mesh.Htm;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/** The datasets of every schedule. They all lie on one small grid, which spans several trixels, for three days. */
public enum Archive {
    RAIN,
    CLOUD,
    /** Timeless. */
    LAND,
    /** A swath, whose granules fall elsewhere each time they are replaced. */
    TRACK,
    /** Steps with bounds, long or short, which may overlap and change each time they are replaced. */
    MEANS;

    public static final List<Archive> WITHOUT_BOUNDS = List.of(RAIN, CLOUD, LAND, TRACK);

    static final int SPACING_DEGREES = 30;
    static final List<Integer> LATITUDES = List.of(-10, 20, 50);
    static final List<Integer> LONGITUDES = List.of(-20, 10, 40, 70);
    static final int DAYS = 3;
    static final int STEPS = 2 * DAYS;

    public static final long STEP_MILLIS = 12 * Calendar.HOUR_MILLIS;
    /** Reaches the diagonal neighbours. */
    public static final long WIDE_HALO_MILLIMETRES = 4_800_000_000L;

    static Archive ofId(DatasetId id) {
        return valueOf(id.name().toUpperCase(Locale.ROOT));
    }

    /** The base tiles that own the grid's cells. */
    public static List<Tile> tiles(Tiling tiling) {
        return LATITUDES.stream()
                .flatMap(lat ->
                        LONGITUDES.stream().map(lon -> Htm.idOf(lat * 1_000_000, lon * 1_000_000, tiling.level())))
                .distinct()
                .flatMap(trixel -> tiling.bucketsOver(new TimeRange(0, DAYS * Calendar.DAY_MILLIS)).stream()
                        .map(bucket -> new Tile(new Trixel(trixel), bucket)))
                .toList();
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public Dataset dataset() {
        return new Dataset(label(), schema(), Halo.DEFAULT, Map.of());
    }

    Schema schema() {
        return new Schema(
                this == TRACK
                        ? new Geometry.Swath()
                        : new RectilinearGrid(microdegrees(LATITUDES.stream()), microdegrees(LONGITUDES.stream())),
                switch (this) {
                    case LAND -> Schema.Timing.TIMELESS;
                    case MEANS -> Schema.Timing.BOUNDED;
                    case RAIN, CLOUD, TRACK -> Schema.Timing.INSTANTS;
                },
                Calendar.STANDARD,
                List.of(new Variable("v", "", List.of())));
    }

    static int[] microdegrees(Stream<Integer> degrees) {
        return degrees.mapToInt(degree -> degree * 1_000_000).toArray();
    }
}
