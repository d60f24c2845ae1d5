package org.trixel.formats.read.array;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The attributes of an array or a group. Formats store the same attribute with different types, a number as text for
 * example, so the caller asks for the type that it expects and the value is converted.
 *
 * @param values lists of strings and numbers; an unsigned 64-bit number may be given as a long with the same bits
 */
public record ArrayAttributes(Map<String, List<Object>> values) {
    /**
     * The value of an attribute that holds records, references or the like. Asking for it throws
     * {@link UnreadableFile}: taken for absent, a fill value or a scale factor would silently change every value.
     */
    public static final List<Object> UNREADABLE = List.of(new Object());

    /** Not a file's attribute: a Zarr array's fill value, where the store does not say what that means. */
    public static final String ZARR_FILL = "/zarr_fill";

    /** The fill value of any array of Zarr 3. Without {@link #ZARR_FILL} it raises no doubt, and only the user can make it a mark. */
    public static final String ZARR_3_FILL = "/zarr_3_fill";

    /** Not a file's attribute: the code of the coordinate system that GDAL gives a Zarr array. */
    public static final String EPSG = "/epsg";

    /**
     * Begins the name of an attribute that only tells series apart, such as a tag that a TIFF has kept from its source.
     * It gives no cell its value, time or place, and so is listed only {@link #withAsides}.
     */
    public static final String ASIDE = "/aside/";

    /** Not a file's attribute: what datasets of release 0.2 call an array that has since been told from its namesakes. */
    public static final String FORMER_NAME = "/former_name";

    /** Not a file's attribute: the units that went with the {@link #FORMER_NAME}, where those were a guess. */
    public static final String FORMER_UNITS = "/former_units";

    /** Not a file's attribute: what release 0.2 made of this array, in words that follow "an earlier release". */
    public static final String MISREAD = "/misread";

    /** The same, of every release up to 0.4. */
    public static final String MISREAD_UNTIL_04 = "/misread_until_0.4";

    /** Not a file's attribute: what its library writes into the integers that were never given. Release 0.4 took it for a value. */
    public static final String LIBRARY_FILL = "/library_fill";

    /** Not a file's attribute: which run each step of a GRIB variable is of. */
    public static final String RUNS = "/runs";

    /** Not a file's attribute: ECMWF's labels of a GRIB variable, in the same words whichever library read it. */
    public static final String LABELS = "/labels";

    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final Pattern FORTRAN_EXPONENT = Pattern.compile("(?<=[\\d.])[dD](?=[-+]?\\d)");

    /** A comma between two digits may be a decimal one, so it separates nothing. */
    private static final Splitter LIST_ITEMS = Splitter.onPattern("\\s+(to|-)\\s+|[\\s;\\[\\]()]|(?<!\\d),|,(?!\\d)")
            .omitEmptyStrings();

    /** The names of those that can be asked for, in order. */
    public List<String> readableNames() {
        return values.keySet().stream()
                .filter(name -> isReadable(name) && !name.startsWith(ASIDE))
                .sorted()
                .toList();
    }

    public boolean has(String name) {
        return !values.getOrDefault(name, List.of()).isEmpty();
    }

    /** Trimmed, and empty if there is none. */
    public String text(String name) {
        List<Object> parts = parts(name);
        return switch (parts.size()) {
            case 0 -> "";
            case 1 -> parts.getFirst().toString().trim();
            default ->
                parts.stream()
                        .map(String::valueOf)
                        .collect(Collectors.joining(" "))
                        .trim();
        };
    }

    /** Numbers written as text are included; other text is not. */
    public List<Number> numbers(String name) {
        var numbers = new ArrayList<Number>();
        for (Object value : parts(name)) {
            Number number = value instanceof Number given
                    ? given
                    : parse(value.toString().trim());
            if (number != null) {
                numbers.add(number);
            }
        }
        return numbers;
    }

    /**
     * With any text that lists numbers, such as "-9999, -8888" or "0 to 1.0D+2", taken apart. For attributes that would
     * change values if they were overlooked: other text with a digit throws {@link UnreadableFile}.
     */
    public ArrayAttributes withListSplit(String name) {
        var split = new ArrayList<Object>();
        for (Object value : parts(name)) {
            if (value instanceof String text && DIGITS.matchesAnyOf(text)) {
                List<String> items =
                        LIST_ITEMS.splitToList(FORTRAN_EXPONENT.matcher(text).replaceAll("e"));
                if (items.stream().anyMatch(item -> parse(item) == null)) {
                    throw new UnreadableFile(
                            "its attribute %s = \"%s\" is not plain numbers. Rewrite it as those", name, text);
                }
                split.addAll(items);
            } else {
                split.add(value);
            }
        }
        var all = new HashMap<>(values);
        all.computeIfPresent(name, (_, _) -> split);
        return new ArrayAttributes(all);
    }

    /** Empty if it has too few {@link #numbers}. */
    public Optional<Number> number(String name, int index) {
        return numbers(name).stream().skip(index).findFirst();
    }

    public ArrayAttributes with(String name, Object value) {
        var more = new HashMap<>(values);
        more.put(name, List.of(value));
        return new ArrayAttributes(more);
    }

    /** With each {@link #ASIDE} under its plain name too, unless that is taken. */
    public ArrayAttributes withAsides() {
        var all = new HashMap<>(values);
        values.forEach((name, value) -> {
            if (name.startsWith(ASIDE)) {
                all.putIfAbsent(name.substring(ASIDE.length()), value);
            }
        });
        return new ArrayAttributes(all);
    }

    public ArrayAttributes overriddenBy(ArrayAttributes others) {
        var all = new HashMap<>(values);
        all.putAll(others.values);
        return new ArrayAttributes(all);
    }

    public ArrayAttributes without(String... names) {
        var fewer = new HashMap<>(values);
        List.of(names).forEach(fewer::remove);
        return new ArrayAttributes(fewer);
    }

    private boolean isReadable(String name) {
        return !UNREADABLE.equals(values.get(name));
    }

    private List<Object> parts(String name) {
        if (!isReadable(name)) {
            throw new UnreadableFile(
                    "an attribute '%s' cannot be read as text or numbers. Rewrite it as one of those", name);
        }
        return values.getOrDefault(name, List.of());
    }

    private static @Nullable Double parse(String text) {
        return Doubles.tryParse(text.equals("nan") ? "NaN" : text);
    }
}
