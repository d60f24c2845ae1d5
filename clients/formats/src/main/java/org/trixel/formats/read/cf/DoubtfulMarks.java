package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.cells.LayerValues;

/**
 * Watches a variable for stored numbers that CF takes for values, though their producer may have meant none: the
 * {@code flag_values} of a quantity, as for land in a concentration of ice, and packed integers that unpack to a
 * {@code missing_value}. Neither is a doubt until the cells show it. Not thread-safe.
 */
final class DoubtfulMarks {
    /** Not a file's attribute, but {@link ProductAttributes}'s: the numbers of the array's own {@code missing_value}. */
    static final String OWN_MISSING_VALUE = "/own_missing_value";

    private static final Pattern NO_UNITS = Pattern.compile(
            "(?i)|1|-|none|n/?a|unknown|dimensionless|unitless|no.?units?|(flag|class|categ|code|enum).*");
    private static final Pattern SHARE =
            Pattern.compile("(?is)(?!.*(flag|quality|status|mask|class|type)).*(concentration|fraction).*");

    private final FileArray variable;
    private final ArrayAttributes attributes;
    private final NumberType type;
    private final double scale;
    private final double storedOffset;

    /** These two have stored numbers. */
    private final double[] flags;

    private final double[] marks;

    private boolean hasFlag;
    private boolean hasMeasurement;
    private double least = Double.POSITIVE_INFINITY;
    private double greatest = Double.NEGATIVE_INFINITY;

    DoubtfulMarks(FileArray variable) {
        this.variable = variable;
        attributes = variable.attributes();
        type = ValueDecoder.typeOf(attributes, variable.numbers().type());
        scale = number("scale_factor", 1);
        storedOffset = number(ValueDecoder.STORED_OFFSET, 0);
        flags = flagsOfQuantity().toArray();
        marks = marksThatMayBeUnpacked().mapToDouble(this::packed).toArray();
    }

    /** For a sample file. */
    static void settle(List<FileArray> variables, LayerReaders values, ReadingDraft draft) throws IOException {
        var doubts = new HashMap<String, String>();
        for (FileArray variable : variables) {
            var watch = new DoubtfulMarks(variable);
            if (watch.flags.length + watch.marks.length > 0) {
                values.sample(variable, watch::add);
                watch.doubt().ifPresent(doubt -> doubts.put(variable.name(), doubt));
            }
        }
        draft.settleEach(
                ReadingKey.MARKS, variables.stream().map(FileArray::name).toList(), doubts);
    }

    static boolean areMissing(FileArray variable, Reading reading) {
        return reading.choiceFor(ReadingKey.MARKS, variable.name()).equals(Optional.of("missing"));
    }

    /** The variable, with these numbers among its marks. One that was meant for the unpacked values marks no other. */
    FileArray asMissing() {
        var all = new ArrayList<Object>(attributes.numbers("missing_value"));
        all.removeAll(marksThatMayBeUnpacked().toList());
        DoubleStream.concat(Arrays.stream(flags), Arrays.stream(marks)).forEach(all::add);
        var restated = new HashMap<>(attributes.values());
        restated.put("missing_value", all);
        return variable.with(new ArrayAttributes(restated));
    }

    void add(LayerValues band) {
        for (int cell = 0; flags.length + marks.length > 0 && cell < band.length(); cell++) {
            double stored = band.stored(cell) + storedOffset;
            if (MissingValues.Floats.contains(flags, stored)) {
                hasFlag = true;
            } else if (!Double.isNaN(stored)) {
                hasMeasurement = true;
                least = Math.min(least, stored);
                greatest = Math.max(greatest, stored);
            }
        }
    }

    /** From the bands so far. No producer marks missing cells with a number that lies among the others. */
    Optional<String> doubt() {
        boolean hasMark = Arrays.stream(marks).anyMatch(mark -> mark == least || mark == greatest);
        if (!(hasMark || (hasFlag && (hasMeasurement || !numberClasses())))) {
            return Optional.empty();
        }
        return Optional.of(
                "some cells of %1$s %2$s. If they are missing, give `--marks %1$s=missing`; if they are values, `--marks %1$s=data`"
                        .formatted(
                                Reading.asItem(variable.name()),
                                hasMark
                                        ? "unpack to its missing_value, which CF compares only with the packed numbers"
                                        : "hold its flag_values, though it is a quantity"));
    }

    /** Flags that count up from 0 or 1 may be all that it has, whatever its units. Others may fill a cloudy day's file. */
    private boolean numberClasses() {
        double[] sorted = Arrays.stream(flags).distinct().sorted().toArray();
        return sorted.length > 1
                && (sorted[0] == 0 || sorted[0] == 1)
                && IntStream.range(0, sorted.length).allMatch(index -> sorted[index] == sorted[0] + index);
    }

    private DoubleStream flagsOfQuantity() {
        if (!attributes.readableNames().contains("flag_values") || attributes.has("flag_masks")) {
            return DoubleStream.empty();
        }
        List<Number> given = attributes.numbers("flag_values");
        if (scale == 1
                && NO_UNITS.matcher(attributes.text("units")).matches()
                && !SHARE.matcher(TimeWords.namesOf(variable)).matches()) {
            return DoubleStream.empty();
        }
        if (type.isFloat()) {
            return MissingValues.Floats.inBothPrecisions(type, given.stream());
        }
        return isPacked() && given.stream().anyMatch(flag -> flag.doubleValue() % 1 != 0)
                ? given.stream().mapToDouble(this::packed)
                : Arrays.stream(MissingValues.Integers.of(type, given, Optional.empty(), Optional.empty())
                                .marks())
                        .asDoubleStream();
    }

    /** Only floats, as with a valid range. The fill value and the type's limits are surely packed numbers. */
    private Stream<Number> marksThatMayBeUnpacked() {
        if (type.isFloat() || !isPacked()) {
            return Stream.empty();
        }
        double half = Math.pow(256, type.bytes()) / 2;
        double[] stored = {number("_FillValue", Double.NaN), -half, 1 - half, half - 1, 2 * half - 1};
        return attributes.numbers(OWN_MISSING_VALUE).stream()
                .filter(mark -> mark instanceof Float || mark instanceof Double)
                .filter(mark -> !MissingValues.Floats.contains(stored, mark.doubleValue()))
                .filter(mark -> type.isUnsigned()
                        ? packed(mark) >= 0 && packed(mark) < 2 * half
                        : packed(mark) >= -half && packed(mark) < half);
    }

    private boolean isPacked() {
        return scale != 1 || number("add_offset", 0) != 0;
    }

    private double packed(Number value) {
        return Math.rint((value.doubleValue() - number("add_offset", 0)) / scale + storedOffset);
    }

    private double number(String name, double otherwise) {
        return attributes.number(name, 0).orElse(otherwise).doubleValue();
    }
}
