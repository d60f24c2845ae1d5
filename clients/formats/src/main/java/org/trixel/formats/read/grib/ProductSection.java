package org.trixel.formats.read.grib;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.python.PythonFile;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import ucar.nc2.grib.grib2.Grib2Pds;
import ucar.nc2.grib.grib2.Grib2SectionIdentification;
import ucar.nc2.grib.grib2.Grib2SectionProductDefinition;

/** Reads a GRIB2 field's product definition section, with netCDF-Java, if its template is a plain one. */
record ProductSection(
        int discipline, Grib2SectionIdentification identification, Grib2SectionProductDefinition definition) {
    /** At an instant or over an interval, alone or as a member of an ensemble. */
    private static final Set<Integer> PLAIN_TEMPLATES = Set.of(0, 1, 8, 11);

    private static final int NEGATIVELY_PERTURBED = 2;

    GribParameter parameter() {
        return new GribParameter(
                        List.of(discipline, raw().get(9) & 0xff, raw().get(10) & 0xff),
                        identification.getCenter_id(),
                        Optional.empty(),
                        "")
                .withOwnTableFirst();
    }

    /** The start of its {@link GribField#ORIGIN}. */
    String origin() {
        return PLAIN_TEMPLATES.contains(definition.getPDSTemplateNumber())
                ? "centre=%s/%s process=%s/%s status=%s"
                        .formatted(
                                identification.getCenter_id(),
                                identification.getSubcenter_id(),
                                raw().get(13) & 0xff,
                                raw().get(12) & 0xff,
                                identification.getProductionStatus())
                : "";
    }

    GribProduct product() throws IOException {
        int template = definition.getPDSTemplateNumber();
        if (!PLAIN_TEMPLATES.contains(template)) {
            return GribProduct.refused(
                    "_template_" + template,
                    "its product template, 4.%d, %s".formatted(template, PythonFile.NEEDS_PYTHON));
        }
        if (parameter().isOfMrms()) {
            return GribProduct.refused("", "it is an MRMS product, which " + PythonFile.NEEDS_PYTHON);
        }
        try {
            return plain(definition.getPDS());
        } catch (UnreadableFile e) {
            return GribProduct.refused("_undated", e.getMessage());
        }
    }

    private GribProduct plain(Grib2Pds product) {
        long forecastTime = identification.getReferenceDate().getMillis()
                + millis(product.getForecastTime(), product.getTimeUnit());
        var period = new TimeRange(forecastTime, forecastTime);
        List<Integer> statistics = List.of();
        if (product instanceof Grib2Pds.PdsInterval interval) {
            Grib2Pds.TimeInterval[] ranges = interval.getTimeIntervals();
            long end = interval.getIntervalTimeEnd().getMillis();
            period = new TimeRange(end - millis(ranges[0].timeRangeLength, ranges[0].timeRangeUnit), end);
            statistics = Stream.of(ranges).map(range -> range.statProcessType).toList();
        }
        return new GribProduct(
                "",
                product.getGenProcessType(),
                identification.getTypeOfProcessedData(),
                new GribLevel(product.getLevelType1(), product.getLevelType2(), surfaceAt(23), surfaceAt(29)),
                memberOf(product),
                statistics,
                period,
                forecastTime,
                Optional.of(identification.getReferenceDate().getMillis()),
                Optional.empty());
    }

    private static Optional<Integer> memberOf(Grib2Pds product) {
        if (!(product instanceof Grib2Pds.PdsEnsemble ensemble)) {
            return Optional.empty();
        }
        int number = ensemble.getPerturbationNumber();
        return Optional.of(ensemble.getPerturbationType() == NEGATIVELY_PERTURBED ? -number : number);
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
