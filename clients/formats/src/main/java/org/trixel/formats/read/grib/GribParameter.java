package org.trixel.formats.read.grib;

import com.google.common.base.Joiner;
import com.google.common.base.Strings;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import ucar.nc2.grib.grib2.table.WmoCodeTable;

/**
 * The quantity that a GRIB field gives.
 *
 * @param numbers its discipline, category and number; or in edition 1, its table and number
 * @param title empty if no table has it
 */
record GribParameter(List<Integer> numbers, int centre, Optional<String> title, String units) {
    /** Numbers from this one up are each centre's own. */
    private static final int LOCAL = 192;

    private static final int MRMS = 209;
    private static final List<Integer> INLAND_WATER = List.of(1, 2);

    /** netCDF-Java's table comes before ecCodes's, so that a variable's name does not depend on how a file is read. */
    GribParameter withOwnTableFirst() {
        return Optional.of(numbers)
                .filter(_ -> numbers.size() == 3)
                .map(_ -> WmoCodeTable.getParameterEntry(numbers.get(0), numbers.get(1), numbers.get(2)))
                .filter(entry -> entry.start == entry.stop && entry.start < LOCAL)
                .filter(entry -> !words(entry.getName()).equals("reserved"))
                // The library puts dots where WMO has spaces.
                .map(entry -> new GribParameter(
                        numbers,
                        centre,
                        Optional.of(words(entry.getName())),
                        Strings.nullToEmpty(entry.getUnit()).replaceAll("\\.(?=[A-Za-z])", " ")))
                .orElse(this);
    }

    String name() {
        // WMO gives the ice and water of lakes the same names as those of the sea.
        String prefix = numbers.subList(0, numbers.size() - 1).equals(INLAND_WATER) ? "inland_" : "";
        return title.map(known -> prefix + known)
                .orElseGet(() -> "parameter_" + Joiner.on('_').join(numbers));
    }

    /** Present if no table has the parameter, since each centre gives such a number a meaning of its own. */
    Optional<Integer> definingCentre() {
        return title.isPresent() ? Optional.empty() : Optional.of(centre);
    }

    boolean mayBeInNewerTable() {
        return title.isEmpty() && (Collections.max(numbers) < LOCAL || isOfMrms());
    }

    /** MRMS writes flags such as -99 and -3 among its values, and only its own table says which they are. */
    boolean isOfMrms() {
        return numbers.size() == 3 && numbers.getFirst() == MRMS;
    }

    private static String words(String text) {
        return text.toLowerCase(Locale.ROOT)
                .replaceAll("[^a-z0-9]+", " ")
                .strip()
                .replace(' ', '_');
    }
}
