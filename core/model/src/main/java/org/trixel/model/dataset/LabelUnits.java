package org.trixel.model.dataset;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The units of a further dimension's values, as a multiple of their quantity's base unit. Units that the table lacks are a
 * quantity of their own, and so agree only with the same spelling. Jobs' answers depend on the table, so it changes only
 * with the catalog's format.
 */
public record LabelUnits(String quantity, BigDecimal size) {
    private static final String PRESSURE = "pressure";
    private static final String LENGTH = "length";
    private static final String DURATION = "duration";
    private static final String FREQUENCY = "frequency";

    /** A third of an hour is 20 minutes, though no float64 holds it. */
    private static final MathContext DIGITS = new MathContext(12);

    private static final Pattern NONE = Pattern.compile("(?i)|1|-|none|n/a|(level|layer|index|count|number)s?");

    private record Row(Pattern spellings, LabelUnits units) {
        Row(String quantity, String size, String symbols, String words) {
            this(Pattern.compile(symbols + "|(?i:(" + words + ")s?)"), new LabelUnits(quantity, new BigDecimal(size)));
        }
    }

    private static final List<Row> TABLE = List.of(
            new Row(PRESSURE, "1", "Pa|pa", "pascal"),
            new Row(PRESSURE, "100", "(?i:hpa|mb)", "hectopascal|mbar|millibar"),
            new Row(PRESSURE, "1000", "kPa", "kilopascal"),
            new Row(PRESSURE, "10000", "dbar", "decibar"),
            new Row(PRESSURE, "100000", "bar", "bar"),
            new Row(LENGTH, "1e-9", "nm", "nanomet(er|re)"),
            new Row(LENGTH, "1e-6", "[uµμ]m", "micron|micromet(er|re)"),
            new Row(LENGTH, "0.001", "mm", "millimet(er|re)"),
            new Row(LENGTH, "0.01", "cm", "centimet(er|re)"),
            new Row(LENGTH, "0.3048", "ft", "foot|feet"),
            new Row(LENGTH, "1", "m", "met(er|re)"),
            new Row(LENGTH, "1000", "km", "kilomet(er|re)"),
            new Row(DURATION, "1e-9", "ns", "nanosecond"),
            new Row(DURATION, "1e-6", "us", "microsecond"),
            new Row(DURATION, "0.001", "ms", "millisecond"),
            new Row(DURATION, "1", "s", "sec|second"),
            new Row(DURATION, "60", "min", "min|minute"),
            new Row(DURATION, "3600", "h", "hr|hour"),
            new Row(DURATION, "86400", "d", "day"),
            new Row(DURATION, "604800", "week", "week"),
            new Row("months", "1", "month", "month"),
            new Row("months", "12", "yr", "year"),
            new Row(FREQUENCY, "1", "Hz", "hertz"),
            new Row(FREQUENCY, "1e6", "MHz", "megahertz"),
            new Row(FREQUENCY, "1e9", "GHz", "gigahertz"),
            new Row("temperature", "1", "K", "kelvin"));

    /** Empty if the text names no units, as {@code 1} and {@code level} do not. */
    public static Optional<LabelUnits> of(String text) {
        return NONE.matcher(text).matches()
                ? Optional.empty()
                : known(text).or(() -> Optional.of(new LabelUnits("in " + text, BigDecimal.ONE)));
    }

    /** Empty unless the table has them. */
    public static Optional<LabelUnits> known(String text) {
        return TABLE.stream()
                .filter(row -> row.spellings.matcher(text).matches())
                .map(Row::units)
                .findFirst();
    }

    public static boolean areOfDates(String text) {
        return Ascii.toLowerCase(text).contains(" since ");
    }

    /** Leads count 0, 1, 2 in every unit, so numbers without units cannot be taken for them, as 500 can for a pressure. */
    public boolean areOfTime() {
        return quantity.equals(DURATION) || quantity.equals("months") || areOfDates(quantity);
    }

    /** A finite value in the base unit. Equal amounts give equal objects. A float32 counts as its shortest decimal. */
    public BigDecimal amountOf(double value) {
        boolean isNarrow = value == (float) value && value != Math.rint(value);
        return new BigDecimal(isNarrow ? Float.toString((float) value) : Double.toString(value))
                .multiply(size, DIGITS)
                .stripTrailingZeros();
    }
}
