package org.trixel.formats.read.grib;

import java.util.regex.Pattern;

/**
 * Corrects the units of an accumulated GRIB parameter. GRIB's tables give the units at an instant, but the accumulation
 * of a rate or flux is its integral over time: {@code W m-2} becomes {@code J m-2}.
 */
public final class AccumulatedUnits {
    /** As WMO and as ecCodes write it. */
    private static final Pattern PER_SECOND = Pattern.compile("( s(\\*\\*)?-1|/s)$");

    private static final Pattern STRESS = Pattern.compile("N m(\\*\\*)?-2");

    private AccumulatedUnits() {}

    /** Units that are an amount's already, such as {@code kg m-2}, stay as they are. */
    public static String of(String units) {
        if (units.startsWith("W ")) {
            return "J" + units.substring(1);
        }
        return STRESS.matcher(units).matches()
                ? units + " s"
                : PER_SECOND.matcher(units).replaceFirst("");
    }
}
