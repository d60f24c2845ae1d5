package org.trixel.cli.dataset;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.trixel.formats.read.reading.Reading;
import picocli.CommandLine.Option;

/**
 * The options that say how to read files that do not describe themselves by the CF conventions. {@code dataset create}
 * stores them with the dataset, and every ingest uses them, unless it is given others for its own files.
 */
final class ReaderOptions {
    @Option(names = "--latitude", paramLabel = "VARIABLE", description = "The variable that holds latitudes.")
    Optional<String> latitude = Optional.empty();

    @Option(names = "--longitude", paramLabel = "VARIABLE", description = "The variable that holds longitudes.")
    Optional<String> longitude = Optional.empty();

    @Option(
            names = "--time",
            paramLabel = "VARIABLES",
            description =
                    "The variable that holds times; a reference time and the offsets from it; or the date's fields from"
                            + " year to millisecond. Commas separate them. Or 'attributes', for the period that those give.")
    Optional<String> time = Optional.empty();

    @Option(
            names = "--time-in-name",
            paramLabel = "PATTERN",
            description = "Each file's name gives its time, as in rain_%%Y%%m%%d or A%%Y%%j.%%H%%M.")
    Optional<String> timeInName = Optional.empty();

    /**
     * Needed for every mask or elevation model; there is no gain to measure. Off because dated files would then match in
     * every year, and replace each other. Give it only for cells that do hold at every time
     * (journal/bugs/b21-dated-file-timeless.md).
     */
    @Option(names = "--timeless", description = "The cells hold at every time, whatever date the file gives.")
    boolean timeless;

    /**
     * Admits granules with one time each, whose positions differ from file to file; there is no gain to measure. Off
     * because projected composites look the same, and need steps and replacement by time. Give it for a swath that does
     * not call itself one (journal/decisions/times-of-observation.md).
     */
    @Option(names = "--swath", description = "Each file is a granule of a swath, even if it gives only one time.")
    boolean swath;

    @Option(
            names = "--leap-seconds",
            paramLabel = "counted|ignored",
            description = "Whether the file's times count leap seconds, as TAI93 and GPS time do.")
    Optional<String> leapSeconds = Optional.empty();

    @Option(
            names = "--packing",
            paramLabel = "SCALE,OFFSET|usual",
            description =
                    "The attributes for which value = stored * SCALE + OFFSET; or that no unknown one is a packing.")
    Optional<String> packing = Optional.empty();

    @Option(
            names = "--accumulation",
            paramLabel = "T",
            description = "For GRIB: which length of accumulation to read, as in 6h.")
    Optional<String> accumulation = Optional.empty();

    /**
     * Admits files that differ in something that only looks like a level; there is no gain to measure. Off because 1000
     * hPa and 100 hPa would then join one series. Give it after a refusal that names something harmless
     * (journal/bugs/b23-levels-mixed.md).
     */
    @Option(
            names = "--ignore-levels",
            description =
                    "Files may differ in their groups, and in auxiliary coordinates and attributes that look like levels.")
    boolean ignoreLevels;

    @Option(
            names = "--totals",
            paramLabel = "[VARIABLE=]running|per-step",
            description = "Whether an accumulation holds running totals, or only each step's own amount.")
    List<String> totals = List.of();

    @Option(
            names = "--stamps",
            paramLabel = "end|as-given",
            description =
                    "Whether each time is the end of the period that a mean or sum covers, where the file does not say.")
    Optional<String> stamps = Optional.empty();

    @Option(
            names = "--period",
            paramLabel = "T|month|year",
            description = "The length of that period. Default: that between the steps.")
    Optional<String> period = Optional.empty();

    @Option(
            names = "--valid-range",
            paramLabel = "[VARIABLE=]applied|ignored",
            description = "Whether values outside the valid range are missing.")
    List<String> validRange = List.of();

    @Option(
            names = "--zarr-fill",
            paramLabel = "[VARIABLE=]missing|data",
            description = "What a Zarr array's fill value stands for.")
    List<String> zarrFill = List.of();

    @Option(
            names = "--marks",
            paramLabel = "[VARIABLE=]missing|data",
            description = "What a quantity's flag_values stand for, and numbers that unpack to its missing_value.")
    List<String> marks = List.of();

    @Option(
            names = "--round-times",
            paramLabel = "T|none",
            description = "Round times that are stored too coarsely to multiples of this, as in 1h.")
    Optional<String> roundTimes = Optional.empty();

    @Option(
            names = "--constant",
            paramLabel = "NAMES",
            description = "Unexplained numbers that are no packing or lead time, and that every file must repeat.")
    List<String> constant = List.of();

    @Option(
            names = "--ignore",
            paramLabel = "NAMES",
            description = "Unexplained attributes and arrays that change no cell, and may differ between files.")
    List<String> ignore = List.of();

    Reading toReading() {
        Map<String, String> options = new TreeMap<>();
        latitude.ifPresent(value -> options.put("latitude", value));
        longitude.ifPresent(value -> options.put("longitude", value));
        time.ifPresent(value -> options.put("time", value));
        timeInName.ifPresent(value -> options.put("time-in-name", value));
        packing.ifPresent(value -> options.put("packing", value));
        accumulation.ifPresent(value -> options.put("accumulation", value));
        leapSeconds.ifPresent(value -> options.put("leap-seconds", value));
        if (timeless) {
            options.put("timeless", "true");
        }
        if (swath) {
            options.put("swath", "true");
        }
        if (ignoreLevels) {
            options.put("ignore-levels", "true");
        }
        stamps.ifPresent(value -> options.put("stamps", value));
        period.ifPresent(value -> options.put("period", value));
        roundTimes.ifPresent(value -> options.put("round-times", value));
        Map.of(
                        "totals",
                        totals,
                        "valid-range",
                        validRange,
                        "zarr-fill",
                        zarrFill,
                        "marks",
                        marks,
                        "constant",
                        constant,
                        "ignore",
                        ignore)
                .forEach((key, items) -> {
                    if (!items.isEmpty()) {
                        options.put(key, String.join(",", items));
                    }
                });
        return Reading.of(options);
    }
}
