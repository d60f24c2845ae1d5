package org.trixel.model.result;

import com.google.common.collect.ImmutableMap;
import com.google.common.math.LongMath;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The description of a result that a writer of files starts from: its dimensions, all of known length, its
 * {@code compute} entries, and their CF attributes.
 */
public record ResultTable(ResultLayout layout, List<ResultDimension> dimensions) {
    /** The CF grid mapping of a map: longitude and latitude on WGS 84. */
    public static final Map<String, Object> CRS = ImmutableMap.of(
            "grid_mapping_name", "latitude_longitude",
            "longitude_of_prime_meridian", 0.0,
            "semi_major_axis", 6378137.0,
            "inverse_flattening", 298.257223563,
            "crs_wkt", """
                    GEOGCS["WGS 84",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],PRIMEM["Greenwich",0],\
                    UNIT["degree",0.0174532925199433],AXIS["Latitude",NORTH],AXIS["Longitude",EAST],\
                    AUTHORITY["EPSG","4326"]]""");

    /** An auxiliary coordinate along the last two dimensions, with its values in row-major order. */
    public record Positions(String name, Map<String, Object> attributes, IntToDoubleFunction degrees) {
        static Positions of(String name, String standardName, String units, int[] microdegrees) {
            return new Positions(
                    name,
                    ImmutableMap.of("standard_name", standardName, "units", units),
                    i -> microdegrees[i] == ResultAxis.Curvilinear.NOWHERE ? Double.NaN : microdegrees[i] / 1e6);
        }
    }

    /** The latitudes and longitudes of a curvilinear result; none for any other. */
    public List<Positions> positions() {
        return !layout.axes().isEmpty() && layout.axes().getLast() instanceof ResultAxis.Curvilinear cells
                ? List.of(
                        Positions.of("lat", "latitude", "degrees_north", cells.latitudes()),
                        Positions.of("lon", "longitude", "degrees_east", cells.longitudes()))
                : List.of();
    }

    /** Those of a list by dimension that {@link Positions} lie along. */
    public static <T> List<T> lastTwo(List<T> byDimension) {
        return byDimension.subList(byDimension.size() - 2, byDimension.size());
    }

    public List<ResultLayout.Entry> entries() {
        return layout.entries();
    }

    /** For an array or dimension that a file adds. The job's own names stay, so the addition gives way. */
    public String unusedName(String wanted) {
        return isTaken(wanted) ? unusedName(wanted + "_") : wanted;
    }

    public String boundsName(ResultDimension dimension) {
        return unusedName(dimension.name() + "_bnds");
    }

    /** The second dimension of all bounds, whose length is 2. */
    public String endsName() {
        return unusedName("bnds");
    }

    /** That of the scalar with the attributes {@link #CRS}, if the result is a map. */
    public Optional<String> crsName() {
        boolean isMap = Stream.of(ResultAxis.Latitude.class, ResultAxis.Longitude.class)
                .allMatch(kind -> layout.axes().stream().anyMatch(kind::isInstance));
        return isMap || !positions().isEmpty() ? Optional.of(unusedName("crs")) : Optional.empty();
    }

    private boolean isTaken(String name) {
        return Stream.concat(
                        entries().stream().map(ResultLayout.Entry::name),
                        dimensions.stream().map(ResultDimension::name))
                .anyMatch(name::equals);
    }

    public int[] shape() {
        return dimensions.stream().mapToInt(ResultDimension::length).toArray();
    }

    public static long groupCount(List<ResultDimension> dimensions) {
        return dimensions.stream().mapToLong(ResultDimension::length).reduce(1, LongMath::saturatedMultiply);
    }

    public Map<String, Object> attributes() {
        Map<String, Object> attributes = new LinkedHashMap<>();
        attributes.put("Conventions", "CF-1.8");
        attributes.put("source", "Trixel");
        attributes.put("job", layout.jobText());
        attributes.put("snapshot", layout.snapshot());
        if (!layout.snapshotId().isEmpty()) {
            attributes.put("snapshot_id", layout.snapshotId());
        }
        regions().ifPresent(regions -> attributes.put("regions_sha256", regions.sha256()));
        // By this attribute xarray knows that only the entries are data.
        String others = Stream.concat(
                        dimensions.stream()
                                .filter(dimension -> dimension.bounds().isPresent())
                                .map(this::boundsName),
                        crsName().stream())
                .collect(Collectors.joining(" "));
        if (!others.isEmpty()) {
            attributes.put("coordinates", others);
        }
        return attributes;
    }

    public Map<String, Object> attributes(ResultDimension dimension) {
        Map<String, Object> attributes = new LinkedHashMap<>(dimension.attributes());
        dimension.bounds().ifPresent(_ -> attributes.put("bounds", boundsName(dimension)));
        return attributes;
    }

    /** Readers turn numbers with the units of a date into dates, which would lose bits. So those units are left out. */
    public Map<String, Object> attributes(ResultLayout.Entry entry) {
        Map<String, Object> attributes = new LinkedHashMap<>();
        attributes.put("long_name", entry.longName());
        String units = entry.isCount() ? "1" : entry.units();
        if (!units.isEmpty() && !units.contains("since")) {
            attributes.put("units", units);
        }
        entry.sampling().cellMethods("time").ifPresent(methods -> attributes.put("cell_methods", methods));
        crsName().ifPresent(name -> attributes.put("grid_mapping", name));
        if (!positions().isEmpty()) {
            attributes.put("coordinates", "lat lon");
        }
        return attributes;
    }

    /** The names of the regions, if they have any and nothing else is called {@link ResultDimension#REGION_NAME}. */
    public Optional<List<String>> regionNames() {
        if (isTaken(ResultDimension.REGION_NAME)) {
            return Optional.empty();
        }
        return layout.axes().stream()
                .map(axis -> switch (axis) {
                    case ResultAxis.Regions regions -> regions.names();
                    case ResultAxis.Values values -> values.names();
                    default -> List.<String>of();
                })
                .filter(names -> names.stream().anyMatch(name -> !name.isEmpty()))
                .findFirst();
    }

    /** Which of the dimensions the {@link #regionNames} lie along. */
    public int regionDimension() {
        return dimensions.stream().map(ResultDimension::name).toList().indexOf(ResultDimension.REGION);
    }

    private Optional<ResultAxis.Regions> regions() {
        return layout.axes().stream()
                .filter(ResultAxis.Regions.class::isInstance)
                .map(ResultAxis.Regions.class::cast)
                .findFirst();
    }
}
