package org.trixel.formats.read.grib;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.time.TimeRange;

/**
 * One GRIB field: the values of one quantity at one time and level over a whole grid, whichever library found it.
 *
 * @param attributes further ones for its variable
 */
record GribField(GribParameter parameter, GribProduct product, ArrayAttributes attributes, Grid grid, Values values) {
    /** Marks a field whose qualifier, such as ECMWF's {@code fcmean}, names its statistic already. */
    static final String QUALIFIER_IS_STATISTIC = "/qualified";

    /** Who made a field and how, in the same words whichever library read it. */
    static final String ORIGIN = ArrayAttributes.ASIDE + "origin";

    private static final int ACCUMULATION = 1;
    private static final int EVENT_PROBABILITY = 8;

    /** Equal for the fields that share it. */
    interface Grid {
        /** Refuses one whose positions are not known. */
        void check();

        /** In the order in which a field's values are stored. */
        List<ArrayDimension> dimensionsIn(GribCoordinates coordinates);
    }

    interface Values {
        /** As float32 in {@link FieldChunks#ORDER}, with NaN for missing. */
        byte[] read() throws IOException;
    }

    /** Says what the field is, but for its time, level and member: {@code temperature_isobaric}, say. */
    String name() {
        return parameter.name()
                + (!isInterval()
                                || attributes.has(QUALIFIER_IS_STATISTIC)
                                || product.statistics().getFirst() == ACCUMULATION
                        ? ""
                        : "_" + statisticName())
                + innerStatistics().map(inner -> "_of_" + statisticName(inner)).collect(Collectors.joining())
                + processSuffix().orElse("_process_" + product.process())
                + (isProbabilityOfParameter() ? "_probability" : "")
                + product.qualifier()
                + (product.level().kind() == GribLevel.SURFACE
                        ? ""
                        : "_" + product.level().name());
    }

    /**
     * All generating processes have the parameter number of the quantity itself, so those that give something else are
     * told apart by name. Empty for one that is not understood.
     */
    private Optional<String> processSuffix() {
        return switch (product.process()) {
            case 0, 1, 2, 3, 4, 8, 10, 11, 12, 13, 14, 15, 16, 17, 19, 22, GribProduct.NONE -> Optional.of("");
            case 6, 7 -> Optional.of("_error");
            case 9 -> Optional.of("_climatology");
            case 18 -> Optional.of("_difference");
            case 20, 21 -> Optional.of("_increment");
            case 23 -> Optional.of("_anomaly");
            default -> Optional.empty();
        };
    }

    /** Refuses a field that is not known to give the parameter's values, in its units and at one time. */
    void checkUnderstood() {
        if (product.refusal().isPresent()) {
            throw new UnreadableFile("%s", product.refusal().get());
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
                    product.process());
        }
        if (product.statistics().size() == 1 && period().start() != product.forecastTime()) {
            throw new UnreadableFile(
                    "a field's interval begins at %s by its forecast time, but at %s by its end. Correct one of them;"
                            + " `grib_set -s stepRange=FROM-TO` sets the end from the reference time",
                    Instant.ofEpochMilli(product.forecastTime()), Instant.ofEpochMilli(period().start()));
        }
    }

    /** Code table 1.4 may be all that says so. Some parameters, such as that of thunderstorms, are probabilities anyway. */
    private boolean isProbabilityOfParameter() {
        return product.processedData() == EVENT_PROBABILITY && !parameter.name().contains("probability");
    }

    String units() {
        return product.statistics().contains(ACCUMULATION) ? AccumulatedUnits.of(parameter.units()) : parameter.units();
    }

    /** Such as the daily maximum within a monthly mean. A mean of means is a mean. */
    private Stream<Integer> innerStatistics() {
        return product.statistics().stream()
                .dropWhile(statistic -> statistic.equals(product.statistics().getFirst()));
    }

    Optional<Double> level() {
        return product.level().first();
    }

    Optional<Double> secondLevel() {
        return product.level().second();
    }

    Optional<Integer> otherSurface() {
        return product.level().otherKind();
    }

    /** Empty outside an ensemble. Where members are numbered in pairs, the negatively perturbed one is negative. */
    Optional<Integer> member() {
        return product.member();
    }

    boolean isInterval() {
        return !product.statistics().isEmpty();
    }

    TimeRange period() {
        return product.period();
    }

    long lengthMillis() {
        return period().length();
    }

    String statisticName() {
        return statisticName(product.statistics().getFirst());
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
}
