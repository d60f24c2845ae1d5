package org.trixel.formats.read.projection;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.locationtech.proj4j.ProjCoordinate;
import org.locationtech.proj4j.datum.Ellipsoid;
import org.locationtech.proj4j.proj.ExtendedTransverseMercatorProjection;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.python.DatumShift;
import org.trixel.formats.read.python.ProjRows;
import ucar.unidata.geoloc.Earth;
import ucar.unidata.geoloc.LatLonPointImpl;
import ucar.unidata.geoloc.ProjectionImpl;
import ucar.unidata.geoloc.projection.AlbersEqualArea;
import ucar.unidata.geoloc.projection.LambertAzimuthalEqualArea;
import ucar.unidata.geoloc.projection.LambertConformal;
import ucar.unidata.geoloc.projection.Mercator;
import ucar.unidata.geoloc.projection.RotatedPole;
import ucar.unidata.geoloc.projection.Sinusoidal;
import ucar.unidata.geoloc.projection.Stereographic;
import ucar.unidata.geoloc.projection.proj4.AlbersEqualAreaEllipse;
import ucar.unidata.geoloc.projection.proj4.LambertConformalConicEllipse;
import ucar.unidata.geoloc.projection.proj4.StereographicAzimuthalProjection;
import ucar.unidata.geoloc.projection.sat.GEOSTransform;

/**
 * Turns the attributes of a CF grid mapping into {@link GridRows}. netCDF-Java and Proj4J compute the projections in
 * which they agree with PROJ to well within a microdegree, and PROJ itself the others. No library's parser of the
 * attributes is used, since those assume a figure of the Earth or an origin where the file gives none.
 */
public final class GridMapping {
    private static final double METRES_IN_KM = 1000;
    private static final double MIN_RADIUS_METRES = 6e6;
    private static final String GEOSTATIONARY = "geostationary";
    private static final String ROTATED_POLE = "rotated_latitude_longitude";
    private static final String SINUSOIDAL = "sinusoidal";
    private static final String SCALE = "scale_factor_at_projection_origin";
    private static final Pattern ROTATION_IN_WKT = Pattern.compile("(?i)ob_tran|pole rotation");
    private static final Pattern PROJECTED_WKT = Pattern.compile("PROJCR?S");
    private static final Pattern FEET = Pattern.compile("(?i).*(foot|feet).*|(us.?)?ft|0\\.3048\\d* ?m.*");
    private static final Pattern GEOGRAPHIC_WKT = Pattern.compile("(?s)(?!.*PROJCR?S).*GEO[GD]CR?S");

    /** In a projected system's WKT, the last unit is its axes'. */
    private static final Pattern LAST_UNIT = Pattern.compile("(?s).*UNIT\\[\\s*\"([^\"]*)\"");

    private static final List<String> DEFINITIONS = List.of(
            "epsg_code", "EPSG_code", "epsg", "proj4", "proj4text", "proj4string", "proj4_params", "proj_params");
    private static final Pattern WGS_84 =
            Pattern.compile("(?i)EPSG:4326|\\+proj=(longlat|latlong) \\+(datum|ellps)=WGS84.*");

    /** No map reaches so many kilometres from its origin. */
    private static final double MAX_FALSE_ORIGIN_KM = 50_000;

    private final ArrayAttributes attributes;
    private final String name;

    public GridMapping(ArrayAttributes attributes) {
        this.attributes = attributes;
        name = attributes.has("grid_mapping_name")
                ? attributes.text("grid_mapping_name")
                : nameImpliedBy(definitionIn(attributes));
    }

    /** For PROJ: the WKT, or else an EPSG code or a PROJ string. Empty if it has none. */
    private static String definitionIn(ArrayAttributes attributes) {
        return Stream.concat(
                        Stream.of(DatumShift.wktOf(attributes)),
                        DEFINITIONS.stream()
                                .map(key -> attributes.text(key).strip().replaceFirst("^(\\d+)(\\.0)?$", "EPSG:$1")))
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** Only of mappings whose axes are in degrees, and so could pass for true positions. */
    private static String nameImpliedBy(String wkt) {
        if (ROTATION_IN_WKT.matcher(wkt).find()) {
            return ROTATED_POLE;
        }
        return GEOGRAPHIC_WKT.matcher(wkt).lookingAt() || WGS_84.matcher(wkt).matches() ? "latitude_longitude" : "";
    }

    public boolean isRotated() {
        return name.startsWith("rotated");
    }

    public boolean isGeographic() {
        return name.equals("latitude_longitude");
    }

    /** An axis as the file has it. */
    public record Axis(double[] values, String units) {
        /** Whether it may only number its lines. */
        public boolean isBareIndex() {
            return units.isEmpty()
                    && values.length > 0
                    && (values[0] == 0 || values[0] == 1)
                    && IntStream.range(0, values.length).allMatch(index -> values[index] == values[0] + index);
        }
    }

    /** @param shift that which the positions may still need */
    public record Placement(GridRows rows, Optional<DatumShift> shift) {}

    public Placement place(Axis x, Axis y) throws IOException {
        return placeInUnits(withUnits(x), withUnits(y));
    }

    /** rioxarray leaves a raster's axes bare, in the units that its WKT states. */
    private Axis withUnits(Axis axis) {
        String wkt = DatumShift.wktOf(attributes);
        Matcher unit = LAST_UNIT.matcher(wkt);
        return axis.units().isEmpty()
                        && !axis.isBareIndex()
                        && !isRotated()
                        && PROJECTED_WKT.matcher(wkt).find()
                        && unit.lookingAt()
                ? new Axis(axis.values(), unit.group(1))
                : axis;
    }

    private Placement placeInUnits(Axis x, Axis y) throws IOException {
        if (!Stream.of(x, y).allMatch(axis -> axis.values().length > 0)) {
            throw unsupported("has an empty axis");
        }
        GridRows rows;
        try {
            rows = new JavaRows(projection(), convert(x, "false_easting"), convert(y, "false_northing"));
        } catch (UnreadableFile beyondJava) {
            String wkt = definitionIn(attributes);
            boolean isWkt = !DatumShift.wktOf(attributes).isEmpty();
            // A code or a PROJ string counts only for a mapping that CF's attributes do not define.
            boolean isDefined = isWkt ? PROJECTED_WKT.matcher(wkt).find() : !wkt.isEmpty() && name.isEmpty();
            if (isDefined && !isRotated() && !isGeographic() && !name.equals(GEOSTATIONARY)) {
                boolean areInFeet =
                        FEET.matcher(x.units()).matches() && x.units().equals(y.units());
                var byWkt = areInFeet
                        ? new ProjRows(wkt, true, x.values(), y.values())
                        : new ProjRows(wkt, false, inMetres(x), inMetres(y));
                return new Placement(byWkt::positionsIn, Optional.empty());
            }
            rows = new ProjRows(projString(x, y).orElseThrow(() -> beyondJava), false, inMetres(x), inMetres(y))
                    ::positionsIn;
        }
        return new Placement(rows, shift());
    }

    /** Empty if the attributes do not say enough, or CF's names for them do not. */
    private Optional<String> projString(Axis x, Axis y) throws IOException {
        String projection = switch (name) {
            case "lambert_azimuthal_equal_area" -> unscaled("laea +lat_0=" + originLatitude());
            case "azimuthal_equidistant" -> unscaled("aeqd +lat_0=" + originLatitude());
            case "orthographic" -> unscaled("ortho +lat_0=" + originLatitude());
            case SINUSOIDAL -> unscaled("sinu");
            case "lambert_cylindrical_equal_area" -> "cea" + scaleOfCylinder();
            case "mercator" -> "merc" + scaleOfCylinder();
            case "stereographic" ->
                attributes.has("standard_parallel")
                        ? ""
                        : "stere +lat_0=%s +k_0=%s".formatted(originLatitude(), required(SCALE));
            case "lambert_conformal_conic" ->
                unscaled("lcc +lat_0=%s +lat_1=%s +lat_2=%s".formatted(originLatitude(), parallel(0), parallel(1)));
            // A survey's ellipsoid says nothing of its datum.
            case "transverse_mercator" ->
                isSphere() || shift().isPresent()
                        ? "tmerc +lat_0=%s +k_0=%s"
                                .formatted(originLatitude(), required("scale_factor_at_central_meridian"))
                        : "";
            default -> "";
        };
        if (projection.isEmpty() || optional("longitude_of_prime_meridian") != 0) {
            return Optional.empty();
        }
        return Optional.of("+proj=%s +lon_0=%s +x_0=%s +y_0=%s +a=%s +b=%s +type=crs"
                .formatted(
                        projection,
                        centralMeridian(),
                        falseOrigin(x, "false_easting") * (isKilometres(x.units()) ? METRES_IN_KM : 1),
                        falseOrigin(y, "false_northing") * (isKilometres(y.units()) ? METRES_IN_KM : 1),
                        majorAxis(),
                        minorAxis()));
    }

    private String unscaled(String projection) {
        return attributes.has(SCALE) && required(SCALE) != 1 ? "" : projection;
    }

    private String scaleOfCylinder() {
        if (attributes.has("standard_parallel") && attributes.has(SCALE) && required(SCALE) != 1) {
            throw unsupported("has both a standard_parallel and a " + SCALE);
        }
        return attributes.has("standard_parallel") ? " +lat_ts=" + parallel(0) : " +k_0=" + required(SCALE);
    }

    private double[] inMetres(Axis axis) {
        double factor = METRES_IN_KM / divisor(axis.units().toLowerCase(Locale.ROOT));
        return Arrays.stream(axis.values()).map(value -> value * factor).toArray();
    }

    /** Empty if its datum is known to need none. A rotated pole and a view from space have no surveyed datum. */
    public Optional<DatumShift> shift() throws IOException {
        return name.equals(ROTATED_POLE) || name.equals(GEOSTATIONARY) ? Optional.empty() : DatumShift.of(attributes);
    }

    private InverseProjection projection() {
        if (optional("longitude_of_prime_meridian") != 0 || optional("north_pole_grid_longitude") != 0) {
            throw unsupported("has a meridian of its own");
        }
        if (isGeographic()) {
            return (longitude, latitude) -> new InverseProjection.Position(latitude, longitude);
        }
        if (name.equals(GEOSTATIONARY)) {
            return geostationary();
        }
        if (name.equals("transverse_mercator")) {
            return transverseMercator();
        }
        // The library would put the edge of a sinusoidal map at 180 degrees, wherever its middle is.
        return name.equals(ROTATED_POLE)
                ? rotatedPole()
                : new LibraryProjection(planar(), name.equals(SINUSOIDAL) ? centralMeridian() : 0);
    }

    /** To the projection's own units, and its true origin. */
    private double[] convert(Axis axis, String falseOrigin) {
        double origin = falseOrigin(axis, falseOrigin);
        double divisor = divisor(axis.units().toLowerCase(Locale.ROOT));
        return Arrays.stream(axis.values())
                .map(value -> (value - origin) / divisor)
                .toArray();
    }

    /** In the axis's units, as CF gives it. GDAL gives it in metres, and writes a WKT too, which then decides. */
    private double falseOrigin(Axis axis, String attribute) {
        double origin = optional(attribute);
        if (origin == 0 || isMetres(axis.units())) {
            return origin;
        }
        if (!isKilometres(axis.units()) || !DatumShift.wktOf(attributes).isEmpty()) {
            throw unsupported("has a false origin, but axes that are not in metres");
        }
        double farthest = Math.max(Math.abs(optional("false_easting")), Math.abs(optional("false_northing")));
        return farthest < MAX_FALSE_ORIGIN_KM ? origin : origin / METRES_IN_KM;
    }

    private double divisor(String units) {
        boolean isKilometres = isKilometres(units);
        if (name.equals(ROTATED_POLE) || isGeographic()) {
            if (units.isEmpty() || units.startsWith("deg")) {
                return 1;
            }
        } else if (name.equals(GEOSTATIONARY)) {
            if (units.matches("rad(ians?)?") || isMetres(units)) {
                return isMetres(units) ? required("perspective_point_height") : 1;
            }
        } else if (isKilometres || isMetres(units)) {
            return isKilometres ? 1 : METRES_IN_KM;
        }
        throw unsupported("has an axis in the units '%s'".formatted(units));
    }

    private InverseProjection geostationary() {
        String axes = attributes.text("sweep_angle_axis") + "," + attributes.text("fixed_angle_axis");
        boolean sweepsX = axes.matches("(?i)x,y?|,y");
        if (!sweepsX && !axes.matches("(?i)y,x?|,x")) {
            throw unsupported("has no sweep_angle_axis");
        }
        var view = new GEOSTransform(
                required("longitude_of_projection_origin"),
                required("perspective_point_height") / METRES_IN_KM,
                minorAxis() / METRES_IN_KM,
                majorAxis() / METRES_IN_KM,
                "GEOS");
        return (x, y) -> {
            // The constructor ignores the sweep that it is given, and always takes Meteosat's.
            double[] angles = sweepsX ? view.GOES_to_GEOS(x, y) : new double[] {x, y};
            double[] longitudeAndLatitude = view.satToEarth(angles[0], angles[1]);
            return new InverseProjection.Position(longitudeAndLatitude[1], longitudeAndLatitude[0]);
        };
    }

    private InverseProjection transverseMercator() {
        if (Math.abs(majorAxis() - Ellipsoid.WGS84.getA()) > 0.5
                || Math.abs(minorAxis() - Ellipsoid.WGS84.getB()) > 0.5) {
            throw unsupported(
                    "is not on the ellipsoid of WGS 84 or GRS 80, so its datum may lie hundreds of metres from theirs");
        }
        var projection = new ExtendedTransverseMercatorProjection();
        projection.setEllipsoid(new Ellipsoid("", majorAxis(), minorAxis(), 0, ""));
        projection.setProjectionLatitudeDegrees(originLatitude());
        projection.setScaleFactor(required("scale_factor_at_central_meridian"));
        projection.initialize();
        // The library would stop longitudes at 180 degrees.
        double turn = centralMeridian();
        return new InverseProjection() {
            @Override
            public Position positionOf(double easting, double northing) {
                ProjCoordinate point = projection.inverseProject(
                        new ProjCoordinate(easting * METRES_IN_KM, northing * METRES_IN_KM), new ProjCoordinate());
                return new Position(point.y, LatLonPointImpl.lonNormal(point.x + turn));
            }

            @Override
            public Optional<Point> pointOf(Position position) {
                var degrees =
                        new ProjCoordinate(LatLonPointImpl.lonNormal(position.longitude() - turn), position.latitude());
                ProjCoordinate point = projection.project(degrees, new ProjCoordinate());
                return Optional.of(new Point(point.x / METRES_IN_KM, point.y / METRES_IN_KM));
            }
        };
    }

    private ProjectionImpl planar() {
        if (!name.endsWith("stereographic") && attributes.has(SCALE) && required(SCALE) != 1) {
            throw unsupported("has a " + SCALE);
        }
        // The library takes such a parallel for one that is not given.
        if (name.equals("lambert_conformal_conic") && !isSphere() && (parallel(0) == 0 || parallel(1) == 0)) {
            throw unsupported("has the equator as a standard parallel");
        }
        return switch (name) {
            case "lambert_conformal_conic" ->
                isSphere()
                        ? new LambertConformal(
                                originLatitude(), centralMeridian(), parallel(0), parallel(1), 0, 0, radiusKm())
                        : new LambertConformalConicEllipse(
                                originLatitude(), centralMeridian(), parallel(0), parallel(1), 0, 0, earth());
            case "albers_conical_equal_area" ->
                isSphere()
                        ? new AlbersEqualArea(
                                originLatitude(), centralMeridian(), parallel(0), parallel(1), 0, 0, radiusKm())
                        : new AlbersEqualAreaEllipse(
                                originLatitude(), centralMeridian(), parallel(0), parallel(1), 0, 0, earth());
            case "stereographic", "polar_stereographic" -> stereographic();
            case "lambert_azimuthal_equal_area" ->
                new LambertAzimuthalEqualArea(originLatitude(), centralMeridian(), 0, 0, radiusKm());
            case "mercator" -> new Mercator(centralMeridian(), parallel(0), 0, 0, radiusKm());
            case SINUSOIDAL -> new Sinusoidal(0, 0, 0, radiusKm());
            default -> throw unsupported("is not one that Trixel can compute exactly");
        };
    }

    private InverseProjection rotatedPole() {
        double latitude = required("grid_north_pole_latitude");
        if (Math.abs(latitude) >= 90) {
            throw unsupported("has its pole on the Earth's, where programs differ on its meridian");
        }
        var rotation = new LibraryProjection(new RotatedPole(latitude, required("grid_north_pole_longitude")), 0);
        return (x, y) ->
                Math.abs(y) > 90 ? new InverseProjection.Position(Double.NaN, Double.NaN) : rotation.positionOf(x, y);
    }

    private ProjectionImpl stereographic() {
        // PROJ leaves out a polar origin that its standard parallel implies.
        double origin = name.equals("polar_stereographic")
                        && !attributes.has("latitude_of_projection_origin")
                        && optional("standard_parallel") != 0
                ? Math.copySign(90, parallel(0))
                : originLatitude();
        boolean isPolar = Math.abs(origin) == 90;
        if (isPolar && attributes.has("standard_parallel")) {
            if (parallel(0) * origin <= 0) {
                throw unsupported("has its origin and its standard parallel in different hemispheres");
            }
            return new StereographicAzimuthalProjection(origin, centralMeridian(), 1, parallel(0), 0, 0, earth());
        }
        double scale = required(SCALE);
        return isPolar && !isSphere()
                ? new StereographicAzimuthalProjection(origin, centralMeridian(), scale, origin, 0, 0, earth())
                : new Stereographic(origin, centralMeridian(), scale, 0, 0, radiusKm());
    }

    private double originLatitude() {
        return required("latitude_of_projection_origin");
    }

    private double centralMeridian() {
        return required(Stream.of("straight_vertical_longitude_from_pole", "longitude_of_central_meridian")
                .filter(attributes::has)
                .findFirst()
                .orElse("longitude_of_projection_origin"));
    }

    /** A cone that only touches has one. */
    private double parallel(int index) {
        return attributes
                .number("standard_parallel", index)
                .map(Number::doubleValue)
                .orElseGet(() -> required("standard_parallel"));
    }

    private boolean isSphere() {
        return minorAxis() == majorAxis();
    }

    /** For the projections that the library has on a sphere only. */
    private double radiusKm() {
        if (!isSphere()) {
            throw unsupported("is not one that Trixel can compute exactly on an ellipsoid");
        }
        return majorAxis() / METRES_IN_KM;
    }

    private Earth earth() {
        return new Earth(majorAxis(), minorAxis(), 0);
    }

    private double majorAxis() {
        double metres = required(attributes.has("semi_major_axis") ? "semi_major_axis" : "earth_radius");
        if (metres < MIN_RADIUS_METRES) {
            throw unsupported("gives the Earth a radius of %s metres".formatted(metres));
        }
        return metres;
    }

    private double minorAxis() {
        if (attributes.has("semi_minor_axis")) {
            return required("semi_minor_axis");
        }
        double inverseFlattening = optional("inverse_flattening");
        return inverseFlattening == 0 ? majorAxis() : majorAxis() * (1 - 1 / inverseFlattening);
    }

    private double optional(String attribute) {
        return attributes.has(attribute) ? required(attribute) : 0;
    }

    private double required(String attribute) {
        return attributes.numbers(attribute).stream()
                .map(Number::doubleValue)
                .filter(Double::isFinite)
                .findFirst()
                .orElseThrow(() -> unsupported("has no " + attribute));
    }

    private static boolean isKilometres(String units) {
        return units.matches("(?i)km|kilomet(er|re)s?");
    }

    private static boolean isMetres(String units) {
        return units.matches("(?i)m|met(er|re)s?");
    }

    private UnreadableFile unsupported(String why) {
        return new UnreadableFile(
                "its grid mapping, '%s', %s. Add arrays of each cell's latitude and longitude, from pyproj's"
                        + " `CRS.from_cf` for example",
                name, why);
    }
}
