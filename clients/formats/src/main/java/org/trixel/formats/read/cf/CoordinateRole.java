package org.trixel.formats.read.cf;

import java.util.Locale;
import java.util.regex.Pattern;
import org.trixel.formats.read.array.FileArray;

/**
 * The three coordinates that a cell needs, each with the tests of units, standard name and name by which an array is
 * recognised as that coordinate.
 */
enum CoordinateRole {
    LATITUDE("degrees?[_ ]?n(orth)?", "lat|latitude"),
    LONGITUDE("degrees?[_ ]?e(ast)?", "lon|long|longitude"),
    TIME("", "");

    private static final Pattern DEGREES = Pattern.compile("\\bdeg(ree)?s?\\b(?! (c|k|f|celsius|kelvin)\\b)");

    private final Pattern units;
    private final Pattern names;

    CoordinateRole(String units, String names) {
        this.units = Pattern.compile("(?i)" + units);
        this.names = Pattern.compile("(?i)" + names);
    }

    /** Whether an array has this role for the variables that name it as a coordinate. */
    boolean fits(FileArray array) {
        String given = array.attributes().text("units");
        if (this == TIME) {
            return TimeUnits.resembles(given);
        }
        return isDeclaredBy(array) || (isNameOf(array) && given.matches("(?i)(deg(rees?)?)?"));
    }

    /** Whatever its units are. */
    boolean isNameOf(FileArray array) {
        return standardName(array).isEmpty() && names.matcher(array.name()).matches();
    }

    /** As {@code cell_lat} is. */
    boolean isInNameOf(FileArray array) {
        return standardName(array).isEmpty()
                && TimeWords.split(array.name()).stream().anyMatch(names.asMatchPredicate());
    }

    /** By its very name, or by a word of it and its units, as {@code lat_fov} in degrees may. */
    boolean mayBe(FileArray array) {
        return isNameOf(array)
                || (isInNameOf(array)
                        && TimeWords.say(array.attributes().text("units").replace("°", " deg "), DEGREES));
    }

    /** As {@code nav_lat} and {@code XLAT} may, but not {@code platform}. */
    boolean mayBeCalled(String name) {
        return TimeWords.say(name, TimeWords.anyOf("(?!along)\\w*(" + names.pattern() + ")s?"));
    }

    /** Whether it says so plainly enough to serve variables that do not name it. */
    boolean isDeclaredBy(FileArray array) {
        String given = array.attributes().text("units");
        String standardName = standardName(array);
        if (this == TIME) {
            return TimeUnits.resembles(given)
                    && (isMeantAsTime(array)
                            || (standardName.isEmpty()
                                    && array.name().matches("(?i).*time.*")
                                    && !array.dimensions().isEmpty()));
        }
        return standardName.equals(toString()) || (units.matcher(given).matches() && !standardName.startsWith("grid_"));
    }

    /** Whether or not its units can be understood. */
    static boolean isMeantAsTime(FileArray array) {
        return standardName(array).equals("time")
                || array.attributes().text("axis").equals("T")
                || array.name().equalsIgnoreCase("time");
    }

    static String standardName(FileArray array) {
        return array.attributes().text("standard_name");
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
