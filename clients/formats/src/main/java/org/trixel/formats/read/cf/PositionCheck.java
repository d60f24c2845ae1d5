package org.trixel.formats.read.cf;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Refuses arrays that look like the cells' latitude and longitude but are not: the position of the satellite or radar
 * itself, the axes of a map projection or of a rotated pole, or angles in the wrong units.
 */
final class PositionCheck {
    private static final Pattern PLATFORM = Pattern.compile(
            "(?i)(^|[^a-z])((sub)?sat(ellite)?|spacecraft|sc|platform|sub_?point|ssp|nadir)([^a-z]|$|lat|lon)");
    private static final Pattern TIME_OR_LEVEL = Pattern.compile("(?i)time|lev|layer|depth|height|altitude|pressure");
    private static final Pattern LENGTH = Pattern.compile("(?i)k?m|(kilo)?met(er|re)s?");
    private static final Pattern NOMINAL = TimeWords.anyOf("nominal");
    private static final String GIVE_POSITIONS =
            "Add arrays of each cell's latitude and longitude, from pyproj or, for a radar, from Py-ART or xradar";

    private final ArrayDirectory directory;
    private final PackingChoice packing;
    private final boolean hasAzimuths;
    private final boolean hasRotatedPole;
    private final IdentityHashMap<FileArray, Boolean> platforms = new IdentityHashMap<>();

    PositionCheck(ArrayDirectory directory, PackingChoice packing) {
        this.packing = packing;
        this.directory = directory;
        hasAzimuths = directory.all().stream().anyMatch(array -> array.name().equalsIgnoreCase("azimuth"));
        hasRotatedPole = directory.all().stream().anyMatch(ProjectedPositions::isRotatedPole);
    }

    /** Whoever says that these are the variable's positions, they cannot be. */
    void checkPossible(FileArray variable, CoordinateFrame spatial) {
        checkDegrees(CoordinateRole.LATITUDE, spatial.latitude());
        checkDegrees(CoordinateRole.LONGITUDE, spatial.longitude());
        checkGreenwich(variable);
        Optional<ArrayDimension> across = horizontalDimension(variable, spatial);
        if (across.isPresent()) {
            throw new UnreadableFile(
                    "its cells spread along '%s', but %s does not, so that is only the platform's position. %s",
                    across.get().name(), spatial.latitude().path(), GIVE_POSITIONS);
        }
    }

    /** For positions that the user did not name. */
    void checkLikely(FileArray variable, CoordinateFrame spatial) {
        FileArray latitude = spatial.latitude();
        if (TimeWords.say(TimeWords.namesOf(latitude), NOMINAL) && listsAbsentLatitude(variable)) {
            throw new UnreadableFile(
                    "%s is only nominal, and the file lacks the positions that it lists. Add those; or if the nominal ones"
                            + " will do, name them with the options 'latitude' and 'longitude'",
                    latitude.path());
        }
        if (hasRotatedPole && spatial.hasAxes()) {
            throw new UnreadableFile(
                    "the file has a rotated pole, so %s and %s may be rotated. If they are, give them the standard names"
                            + " grid_latitude and grid_longitude; if not, name them with the options 'latitude' and 'longitude'",
                    latitude.path(), spatial.longitude().path());
        }
        // An image's file also holds figures about the image, which are no more at the platform than it is.
        if (isPlatformOf(variable, spatial) || (!directory.lists(variable, latitude) && isPlatformOfAny(spatial))) {
            throw new UnreadableFile(
                    "%s seems to be the platform's position, not the cells'. %s. If it is the cells' after all, name it"
                            + " with the option 'latitude'",
                    latitude.path(), GIVE_POSITIONS);
        }
    }

    private boolean listsAbsentLatitude(FileArray variable) {
        return directory.absentFromListOf(variable).anyMatch(name -> name.matches("(?i).*lat.*"));
    }

    private void checkGreenwich(FileArray variable) {
        directory
                .seenFrom(variable, variable.attributes().text("grid_mapping").split(":", -1)[0])
                .map(FileArray::attributes)
                .filter(mapping -> mapping.text("grid_mapping_name").equals("latitude_longitude"))
                .flatMap(mapping -> mapping.number("longitude_of_prime_meridian", 0))
                .filter(meridian -> meridian.doubleValue() != 0)
                .ifPresent(meridian -> {
                    throw new UnreadableFile(
                            "its longitudes count from %s degrees east. Add that to them, and remove longitude_of_prime_meridian",
                            meridian);
                });
    }

    private boolean isPlatformOfAny(CoordinateFrame spatial) {
        return platforms.computeIfAbsent(
                spatial.latitude(),
                _ -> directory.all().stream().anyMatch(variable -> isPlatformOf(variable, spatial)));
    }

    private boolean isPlatformOf(FileArray variable, CoordinateFrame spatial) {
        List<ArrayDimension> own = spatial.positionDimensions().stream()
                .filter(dimension -> dimension.length() > 1)
                .toList();
        if (!variable.dimensions().containsAll(own)
                || !variable.holdsNumbers()
                || directory.isBounds(variable)
                || variable.isAxis()) {
            return false;
        }
        long further = spatial.furtherDimensionsOf(variable).stream()
                .filter(dimension -> dimension.length() > 1 && !isTimeOrLevel(variable, dimension))
                .count();
        FileArray latitude = spatial.latitude();
        boolean saysSo = PLATFORM.matcher(latitude.name()).find()
                || PLATFORM.matcher(latitude.attributes().text("long_name")).find();
        return horizontalDimension(variable, spatial).isPresent()
                || (saysSo && own.size() < 2 && further > 0)
                || (own.isEmpty() && further > 1 && !directory.lists(variable, latitude));
    }

    private boolean isTimeOrLevel(FileArray variable, ArrayDimension dimension) {
        return TIME_OR_LEVEL.matcher(dimension.name()).find()
                || directory
                        .axisOf(variable, dimension)
                        .filter(axis -> CoordinateRole.TIME.fits(axis) || ScalarCoordinates.isLevel(axis))
                        .isPresent();
    }

    private Optional<ArrayDimension> horizontalDimension(FileArray variable, CoordinateFrame spatial) {
        // A radar that gives a position for each beam of a swath looks down, so its range is a height.
        boolean isScanningRadar = hasAzimuths && spatial.positionDimensions().size() < 2;
        return spatial.furtherDimensionsOf(variable).stream()
                .filter(dimension -> dimension.length() > 1)
                .filter(dimension -> (isScanningRadar && dimension.name().equalsIgnoreCase("range"))
                        || directory
                                .axisOf(variable, dimension)
                                .filter(PositionCheck::isMapAxis)
                                .isPresent())
                .findFirst();
    }

    private static boolean isMapAxis(FileArray axis) {
        return CoordinateRole.standardName(axis).matches("projection_[xy]_.*|grid_l(at|ong)itude");
    }

    private void checkDegrees(CoordinateRole role, FileArray position) {
        if (isMapAxis(position)
                || LENGTH.matcher(position.attributes().text("units")).matches()) {
            throw new UnreadableFile(
                    "%s is an axis of a map, not a true %s. %s", position.path(), role, GIVE_POSITIONS);
        }
        PositionUnits.check(role, position.path(), position.attributes(), packing);
    }
}
