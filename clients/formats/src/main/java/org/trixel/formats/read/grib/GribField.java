package org.trixel.formats.read.grib;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import ucar.nc2.grib.grib2.Grib2Pds;
import ucar.nc2.grib.grib2.Grib2SectionIdentification;
import ucar.nc2.grib.grib2.Grib2SectionProductDefinition;
import ucar.nc2.grib.grib2.table.WmoCodeTable;

/**
 * One GRIB2 field: the values of one quantity at one time and level over a whole grid, with the sections that describe
 * it. The numeric codes in this class are those of WMO's tables.
 */
record GribField(
        int discipline,
        Grib2SectionIdentification identification,
        GribGrid grid,
        Grib2SectionProductDefinition definition,
        GribPackedValues values) {

    /** At an instant or over an interval, alone or as a member of an ensemble. */
    private static final Set<Integer> PLAIN_TEMPLATES = Set.of(0, 1, 8, 11);

    private static final int SURFACE = 1;
    private static final int ACCUMULATION = 1;
    private static final int NEGATIVELY_PERTURBED = 2;
    private static final int HYDROLOGY = 1;
    private static final int INLAND_WATER = 2;
    private static final int EVENT_PROBABILITY = 8;
    private static final int MRMS = 209;
    private static final int NONE = 255;

    /** Says what the field is, but for its time, level and member: {@code temperature_isobaric}, say. */
    String name() {
        ByteBuffer raw = raw();
        int category = raw.get(9) & 0xff;
        int number = raw.get(10) & 0xff;
        // WMO gives the ice and water of lakes the same names as those of the sea.
        String prefix = discipline == HYDROLOGY && category == INLAND_WATER ? "inland_" : "";
        String parameter = entry().map(entry -> prefix + words(entry.getName()))
                .orElse("parameter_%d_%d_%d".formatted(discipline, category, number));
        if (!isPlain()) {
            return parameter + "_template_" + definition.getPDSTemplateNumber();
        }
        int statistic = product().getStatisticalProcessType();
        return parameter
                + (statistic < 0 || statistic == ACCUMULATION ? "" : "_" + statisticName(statistic))
                + innerStatistics().map(inner -> "_of_" + statisticName(inner)).collect(Collectors.joining())
                + processSuffix().orElse("_process_" + product().getGenProcessType())
                + (isProbabilityOfParameter() ? "_probability" : "")
                + (product().getLevelType1() == SURFACE ? "" : "_" + levelName());
    }

    /**
     * All generating processes have the parameter number of the quantity itself, so those that give something else are
     * told apart by name. Empty for one that is not understood.
     */
    private Optional<String> processSuffix() {
        return switch (product().getGenProcessType()) {
            case 0, 1, 2, 3, 4, 8, 10, 11, 12, 13, 14, 15, 16, 17, 19, 22, NONE -> Optional.of("");
            case 6, 7 -> Optional.of("_error");
            case 9 -> Optional.of("_climatology");
            case 18 -> Optional.of("_difference");
            case 20, 21 -> Optional.of("_increment");
            case 23 -> Optional.of("_anomaly");
            default -> Optional.empty();
        };
    }

    /** Refuses a template or generating process that is not known to give the parameter's values, in its units. */
    void checkUnderstood() {
        if (!isPlain()) {
            throw new UnreadableFile(
                    "it is not a plain analysis or forecast: its product template is 4.%d, and only 4.0, 4.1, 4.8 and"
                            + " 4.11 are read. Convert it to NetCDF, with cfgrib for example",
                    definition.getPDSTemplateNumber());
        }
        if (isProbabilityOfParameter()) {
            throw new UnreadableFile(
                    "its type of processed data is 8, so its values are the probabilities of some event,"
                            + " and not the parameter's own. If they are its own, say so with `grib_set -s typeOfProcessedData=1`;"
                            + " otherwise convert it to NetCDF, with cfgrib for example");
        }
        if (processSuffix().isEmpty()) {
            throw new UnreadableFile(
                    "its type of generating process is %d, so its values may be probabilities or the like, and not the"
                            + " parameter's own. If they are its own, say so with `grib_set -s typeOfGeneratingProcess=2`;"
                            + " otherwise convert it to NetCDF, with cfgrib for example",
                    product().getGenProcessType());
        }
    }

    /** Code table 1.4 may be all that says so. Some parameters, such as that of thunderstorms, are probabilities anyway. */
    private boolean isProbabilityOfParameter() {
        return identification.getTypeOfProcessedData() == EVENT_PROBABILITY
                && entry().filter(entry -> words(entry.getName()).contains("probability"))
                        .isEmpty();
    }

    String units() {
        // The library puts dots where WMO has spaces.
        String units = entry().map(WmoCodeTable.TableEntry::getUnit).orElse("").replaceAll("\\.(?=[A-Za-z])", " ");
        return product().getStatisticalProcessType() == ACCUMULATION
                        || innerStatistics().anyMatch(inner -> inner == ACCUMULATION)
                ? AccumulatedUnits.of(units)
                : units;
    }

    /** Such as the daily maximum within a monthly mean. A mean of means is a mean. */
    private Stream<Integer> innerStatistics() {
        return product() instanceof Grib2Pds.PdsInterval interval
                ? Stream.of(interval.getTimeIntervals())
                        .map(range -> range.statProcessType)
                        .dropWhile(statistic -> statistic == product().getStatisticalProcessType())
                : Stream.empty();
    }

    /** MRMS writes flags such as -99 and -3 among its values, and only its own table says which they are. */
    boolean hasUndeclaredFlags() {
        return discipline == MRMS;
    }

    /** Present if the parameter is not WMO's, since each centre gives such a number a meaning of its own. */
    Optional<Integer> definingCentre() {
        return entry().isPresent() ? Optional.empty() : Optional.of(identification.getCenter_id());
    }

    boolean isPlain() {
        return PLAIN_TEMPLATES.contains(definition.getPDSTemplateNumber());
    }

    String levelName() {
        String name = switch (product().getLevelType1()) {
            case SURFACE -> "surface";
            case 10, 200 -> "atmosphere";
            case 100 -> "isobaric";
            case 101 -> "sea_level";
            case 102 -> "altitude";
            case 103 -> "height";
            case 105 -> "hybrid";
            case 106 -> "depth";
            default -> "level" + product().getLevelType1();
        };
        return product().getLevelType2() == NONE ? name : name + "_layer";
    }

    /** Of a layer, the first of its two surfaces. Empty for the ground, the tropopause and the like. */
    Optional<Double> level() {
        return surfaceAt(23);
    }

    Optional<Double> secondLevel() {
        return product().getLevelType2() == NONE ? Optional.empty() : surfaceAt(29);
    }

    /** The kind of a layer's second surface, if it is not that of the first. The name does not tell it. */
    Optional<Integer> otherSurface() {
        return Optional.of(product().getLevelType2())
                .filter(kind -> kind != NONE && kind != product().getLevelType1());
    }

    /** Empty outside an ensemble. Where members are numbered in pairs, the negatively perturbed one is negative. */
    Optional<Integer> member() {
        if (!(product() instanceof Grib2Pds.PdsEnsemble ensemble)) {
            return Optional.empty();
        }
        int number = ensemble.getPerturbationNumber();
        return Optional.of(ensemble.getPerturbationType() == NEGATIVELY_PERTURBED ? -number : number);
    }

    boolean isInterval() {
        return product().isTimeInterval();
    }

    /** Empty for an instant. Either way the field's time is the end. */
    TimeRange period() {
        if (!(product() instanceof Grib2Pds.PdsInterval interval)) {
            return new TimeRange(forecastTime(), forecastTime());
        }
        Grib2Pds.TimeInterval outer = interval.getTimeIntervals()[0];
        long end = interval.getIntervalTimeEnd().getMillis();
        long start = end - millis(outer.timeRangeLength, outer.timeRangeUnit);
        if (interval.getTimeIntervals().length == 1 && start != forecastTime()) {
            throw new UnreadableFile(
                    "a field's interval begins at %s by its forecast time, but at %s by its end. Correct one of them;"
                            + " `grib_set -s stepRange=FROM-TO` sets the end from the reference time",
                    Instant.ofEpochMilli(forecastTime()), Instant.ofEpochMilli(start));
        }
        return new TimeRange(start, end);
    }

    private long forecastTime() {
        return identification.getReferenceDate().getMillis()
                + millis(product().getForecastTime(), product().getTimeUnit());
    }

    long lengthMillis() {
        TimeRange period = period();
        return period.end() - period.start();
    }

    private Optional<Double> surfaceAt(int offset) {
        int scale = raw().get(offset);
        int digits = GribGrid.signed(raw().getInt(offset + 1));
        if (raw().getInt(offset + 1) == -1 || (scale == -1 && digits == 0)) {
            return Optional.empty();
        }
        if (scale == -1) {
            // As ecCodes reads a value whose scale is missing.
            return Optional.of((double) digits);
        }
        return Optional.of(
                BigDecimal.valueOf(digits, scale < 0 ? -(scale & 0x7f) : scale).doubleValue());
    }

    private ByteBuffer raw() {
        return ByteBuffer.wrap(definition.getRawBytes());
    }

    private Grib2Pds product() {
        try {
            return definition.getPDS();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Numbers from 192 up are each centre's own. */
    private Optional<WmoCodeTable.TableEntry> entry() {
        return Optional.ofNullable(
                        WmoCodeTable.getParameterEntry(discipline, raw().get(9) & 0xff, raw().get(10) & 0xff))
                .filter(entry -> entry.start == entry.stop && entry.start < 192)
                .filter(entry -> !words(entry.getName()).equals("reserved"));
    }

    String statisticName() {
        return statisticName(product().getStatisticalProcessType());
    }

    private static String statisticName(int code) {
        return switch (code) {
            case 0 -> "average";
            case ACCUMULATION -> "accumulation";
            case 2 -> "maximum";
            case 3 -> "minimum";
            default -> "statistic" + code;
        };
    }

    private static String words(String text) {
        return text.toLowerCase(Locale.ROOT)
                .replaceAll("[^a-z0-9]+", " ")
                .strip()
                .replace(' ', '_');
    }

    private static long millis(long count, int unit) {
        return count
                * switch (unit) {
                    case 0 -> 60_000;
                    case 1 -> Calendar.HOUR_MILLIS;
                    case 2 -> Calendar.DAY_MILLIS;
                    case 10 -> 3 * Calendar.HOUR_MILLIS;
                    case 11 -> 6 * Calendar.HOUR_MILLIS;
                    case 12 -> 12 * Calendar.HOUR_MILLIS;
                    case 13 -> 1000;
                    default ->
                        throw new UnreadableFile(
                                "its times are in unit %d, of no fixed length. Convert it to NetCDF", unit);
                };
    }
}
