package org.trixel.formats.read.cf;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.grib.AccumulatedUnits;

/**
 * Translates the attributes of other conventions (HDF4, MODIS, GPM, ODIM and others) for units, missing values and
 * packing into CF's, so that the rest of this package need know only CF. An array whose attributes mean different
 * things in different products, or that has {@link RivalPackings}, is made {@link FileArray.Opaque}, with the remedy.
 *
 * <p>Foreign names are compared by their letters alone, in lower case: {@code MissingValue} is {@code missingvalue}.
 */
final class ProductAttributes {
    private static final CharMatcher LETTERS = CharMatcher.inRange('a', 'z');
    private static final Map<String, String> CF_NAMES = Map.of(
            "units", "units",
            "unit", "units",
            "validrange", "valid_range",
            "validmin", "valid_min",
            "validmax", "valid_max",
            "unsigned", "_Unsigned");
    private static final Set<String> MISSING_MARKS = Set.of(
            "fillvalue", "missingvalue", "codemissingvalue", "nodata", "nodatavalue", "badvalue", "badvaluescaled");

    /** Those that release 0.2 passed over. */
    private static final Set<String> FURTHER_MARKS = Set.of("nodatavals", "nodatavalues", "fillvalues", "fillval");

    private static final Set<String> MODIS_ATMOSPHERE_MARKS =
            Set.of("slopeandoffsetusage", "geolocationpointer", "cellalongswathsampling", "derivedfromleveldataset");
    private static final Set<String> HDF4_MARKS = Set.of("calibratednt", "scalefactorerr", "hdfeosversion");

    /** MODIS's vegetation indices and reflectances give 100 or 10,000 as a number to divide by. */
    private static final double MIN_DIVISOR = 100;

    /** The radars of GPM and TRMM put this where no rain was classified (-1111 in integers), and do not declare it. */
    private static final double GPM_NO_RAIN = -1111.1;

    private static final Pattern GPM_CLASSIFICATION = Pattern.compile("(^|[/_])CSF[/_]");
    private static final Pattern ODIM_GROUP = Pattern.compile("/dataset\\d+/(data|quality)\\d+/.*");
    private static final Pattern PAIR = Pattern.compile("[^,\\s]+,[^,\\s]+");
    private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
    private static final String UNPACK_IT =
            "If value = stored * scale_factor + add_offset, give `--packing scale_factor,add_offset`. If not,"
                    + " unpack it by its product's rule, and write it as floats without them";

    private final ArrayFile file;
    private final FileArray array;
    private final PackingChoice choice;
    private final ArrayAttributes given;
    private final Multimap<String, String> namesByLetters;
    private final Map<String, List<Object>> restated;

    private ProductAttributes(ArrayFile file, FileArray array, PackingChoice choice) {
        this.choice = choice;
        this.file = file;
        this.array = array;
        given = array.attributes();
        namesByLetters = Multimaps.index(given.values().keySet(), ProductAttributes::letters);
        restated = new HashMap<>(given.values());
    }

    static List<FileArray> restate(ArrayFile file, PackingChoice choice, ChunkCache cache) throws IOException {
        var arrays = new ArrayList<FileArray>();
        for (FileArray array : file.arrays()) {
            arrays.add(
                    array.content() instanceof FileArray.Numbers
                            ? new ProductAttributes(file, array, choice).restate(cache)
                            : array);
        }
        return arrays;
    }

    /** Whether an attribute of this name is read as units, a valid range or a mark for missing cells. */
    static boolean reads(String name) {
        String letters = letters(name);
        return CF_NAMES.containsKey(letters)
                || MISSING_MARKS.contains(letters)
                || FURTHER_MARKS.contains(letters)
                || letters.equals("undetect");
    }

    /** Whether the marks leave any of the numbers as data. Attributes of one array often differ in precision. */
    static boolean leaveAny(List<?> marks, List<Number> numbers) {
        return numbers.stream()
                .filter(number -> !Double.isNaN(number.doubleValue()))
                .anyMatch(number ->
                        marks.stream().noneMatch(mark -> ((Number) mark).floatValue() == number.floatValue()));
    }

    private FileArray restate(ChunkCache cache) throws IOException {
        try {
            for (String name : namesAmong(CF_NAMES.keySet()).toList()) {
                restated.putIfAbsent(CF_NAMES.get(letters(name)), given.values().get(name));
            }
            restateValidRange();
            restatePacking(cache);
            restateSign();
            restateMissingMarks();
            restateCalendar();
            if (given.text("GRIB_stepType").equals("accum")) {
                restated.put("units", List.of(AccumulatedUnits.of(given.text("units"))));
            }
            FileArray inCfTerms = array.with(new ArrayAttributes(restated));
            if (!choice.isUsual() && new RivalPackings(file, array).isFieldOfCounts()) {
                StatedExtremes.check(inCfTerms, cache);
            }
            return inCfTerms;
        } catch (UnreadableFile e) {
            return array.refused(e.getMessage());
        }
    }

    /** A range has two numbers, so a lone comma is no decimal one. A date bounds no stored number, and is passed over. */
    private void restateValidRange() {
        for (String name : List.of("valid_range", "valid_min", "valid_max")) {
            var attributes = new ArrayAttributes(restated);
            String text = attributes.text(name);
            if (name.equals("valid_range") && PAIR.matcher(text).matches()) {
                attributes = attributes.with(name, text.replace(',', ' '));
            }
            if (!DATE.matcher(text).lookingAt()) {
                restated.putAll(attributes.withListSplit(name).values());
            }
        }
    }

    private void restatePacking(ChunkCache cache) throws IOException {
        var rivals = new RivalPackings(file, array);
        boolean takesFromFile = rivals.isFieldOfCounts()
                && !given.has("scale_factor")
                && !choice.names().isEmpty()
                && !isPosition();
        ArrayAttributes all = takesFromFile ? withChosenFromFile(rivals.attributes(), cache) : rivals.attributes();
        List<String> chosen = choice.names().stream().allMatch(all::has) ? choice.names() : List.of();
        boolean isWhollyChosen = chosen.size() == 2;
        if (!isWhollyChosen && (given.has("scale_factor") || given.has("add_offset"))) {
            restateHdf4Packing();
        } else if (!isWhollyChosen) {
            restateForeignPacking();
        }
        if (!chosen.isEmpty()) {
            choice.scale()
                    .ifPresent(name -> restated.put("scale_factor", all.values().get(name)));
            choice.offset()
                    .ifPresent(name -> restated.put("add_offset", all.values().get(name)));
        }
        if (!choice.isUsual() && !isWhollyChosen) {
            rivals.checkNone(new ArrayAttributes(restated), chosen);
        }
    }

    private boolean isPosition() {
        return CoordinateRole.LATITUDE.fits(array) || CoordinateRole.LONGITUDE.fits(array);
    }

    /** The user may name a global attribute or a scalar as the packing of the file's integers. */
    private ArrayAttributes withChosenFromFile(ArrayAttributes own, ChunkCache cache) throws IOException {
        var all = new HashMap<>(own.values());
        for (String name : choice.names()) {
            for (FileArray scalar : file.arrays()) {
                if (scalar.name().equals(name)
                        && scalar.hasOneElement()
                        && array.group().startsWith(scalar.group())) {
                    double value = PlaneReader.readAll(scalar, ArrayPlane.oneColumn(scalar.dimensions()), cache)
                            .value(0);
                    all.putIfAbsent(name, List.of(value));
                }
            }
            if (file.globalAttributes().has(name)) {
                all.putIfAbsent(name, file.globalAttributes().values().get(name));
            }
        }
        return new ArrayAttributes(all);
    }

    private void restateSign() {
        NumberType stored = array.numbers().type();
        if (stored.isFloat()) {
            return;
        }
        if (given.text("signedness").equalsIgnoreCase("unsigned")
                || IntegerBounds.showUnsignedBytes(new ArrayAttributes(restated), stored)) {
            restated.putIfAbsent("_Unsigned", List.of("true"));
        }
        if (!choice.isUsual()) {
            IntegerBounds.checkUnambiguous(new ArrayAttributes(restated), stored);
        }
    }

    /** HDF4, and files that were converted from it, use CF's names, but not always its rule. */
    private void restateHdf4Packing() {
        double scale = first(given, "scale_factor").orElse(1.0);
        double offset = first(given, "add_offset").orElse(0.0);
        boolean isHdf4 = file.format().equals("HDF4");
        // OPeNDAP's converter restates the packing itself, and keeps the original beside it.
        if ((offset == 0 && (isHdf4 ? scale <= 1 : scale < MIN_DIVISOR)) || given.has("orig_scale_factor")) {
            return;
        }
        if (isMarked(MODIS_ATMOSPHERE_MARKS)) {
            restated.remove("add_offset");
            restated.put(ValueDecoder.STORED_OFFSET, List.of(offset));
            restated.putIfAbsent("scale_factor", List.of(scale));
        } else if (isHdf4 || isMarked(HDF4_MARKS)) {
            throw new UnreadableFile(
                    "its scale_factor and add_offset come from HDF4 or HDF-EOS, whose products apply them in different ways. %s",
                    UNPACK_IT);
        }
    }

    private void restateForeignPacking() {
        Optional<Double> gain = number(Set.of("gain"));
        Optional<Double> scale = number(Set.of("scalefactor"));
        if (gain.isPresent() && given.has("offset")) {
            restated.put("scale_factor", List.of(gain.get()));
            restated.put("add_offset", given.values().get("offset"));
        } else if (ODIM_GROUP.matcher(array.group()).matches()) {
            throw new UnreadableFile(
                    "it is ODIM radar data, which has no latitude or longitude for its bins. Convert it to NetCDF that"
                            + " has them, with xradar's `georeference` and pyproj for example");
        } else {
            scale.filter(factor -> factor != 1).ifPresent(factor -> restated.put("scale_factor", List.of(factor)));
        }
    }

    private void restateMissingMarks() {
        var marks = new ArrayList<Object>();
        // The reading may yet say that a Zarr fill value is data.
        namesAmong(MISSING_MARKS)
                .filter(name -> !(name.equals("_FillValue") && given.has(ArrayAttributes.ZARR_FILL)))
                .forEach(name -> marks.addAll(given.withListSplit(name).numbers(name)));
        // ODIM's mark for "no echo" is a flag and no measurement, except that no rain is 0.
        var packing = new ArrayAttributes(restated);
        double scale = first(packing, "scale_factor").orElse(1.0);
        double offset = first(packing, "add_offset").orElse(0.0);
        number(Set.of("undetect")).filter(mark -> mark * scale + offset != 0).ifPresent(marks::add);
        if (given.has("CodeMissingValue")
                && GPM_CLASSIFICATION.matcher(array.path()).find()) {
            marks.add(GPM_NO_RAIN);
        }
        if (file.format().startsWith("NetCDF")) {
            DefaultFills.of(packing, array.numbers().type()).ifPresent(marks::add);
        }
        // xarray writes a missing date or duration so, and does not declare it.
        if (array.numbers().type() == NumberType.INT64
                && (TimeUnits.resembles(packing.text("units")) || TimeUnits.isDuration(packing.text("units")))) {
            marks.add(Long.MIN_VALUE);
        }
        for (String name : namesAmong(FURTHER_MARKS).toList()) {
            List<Number> further = given.withListSplit(name).numbers(name);
            if (leaveAny(marks, further)) {
                restated.put(ArrayAttributes.MISREAD, List.of("took the cells that %s marks for data".formatted(name)));
            }
            marks.addAll(further);
        }
        restated.put(
                DoubtfulMarks.OWN_MISSING_VALUE,
                List.copyOf(given.withListSplit("missing_value").numbers("missing_value")));
        restated.put("missing_value", marks);
    }

    /** GFDL's models write calendar_type, and some others name the calendar once for the whole file. */
    private void restateCalendar() {
        if (given.has("calendar") || !TimeUnits.resembles(new ArrayAttributes(restated).text("units"))) {
            return;
        }
        String name =
                calendarIn(given).or(() -> calendarIn(file.globalAttributes())).orElse("");
        if (calendarIn(given).isEmpty() && given.has("month_lengths")) {
            throw new UnreadableFile("its calendar is given only by month_lengths. Name it in the attribute calendar");
        }
        if (!name.matches("(?i)|standard|gregorian")) {
            restated.put("calendar", List.of(name.equalsIgnoreCase("thirty_day_months") ? "360_day" : name));
        }
    }

    private static Optional<String> calendarIn(ArrayAttributes attributes) {
        return Stream.of("calendar", "calendartype")
                .flatMap(wanted -> attributes.readableNames().stream()
                        .filter(name -> letters(name).equals(wanted)))
                .map(attributes::text)
                .findFirst();
    }

    private boolean isMarked(Set<String> marks) {
        return Stream.concat(Stream.of(given), file.groupAttributes().get().values().stream())
                .flatMap(attributes -> attributes.readableNames().stream())
                .anyMatch(name -> marks.contains(letters(name)));
    }

    private Optional<Double> number(Set<String> names) {
        return namesAmong(names).flatMap(name -> first(given, name).stream()).findFirst();
    }

    private Stream<String> namesAmong(Set<String> names) {
        return names.stream().flatMap(name -> namesByLetters.get(name).stream()).sorted();
    }

    private static Optional<Double> first(ArrayAttributes attributes, String name) {
        return attributes.number(name, 0).map(Number::doubleValue);
    }

    private static String letters(String name) {
        return LETTERS.retainFrom(name.toLowerCase(Locale.ROOT));
    }
}
