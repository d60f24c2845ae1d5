package org.trixel.model.dataset;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that a file says of itself, less what is known to be harmless. Each unit keeps its file's, and is replaced unasked
 * only from a file with the same. No list of the attributes that tell two series apart could be whole.
 *
 * @param facts each value by its <i>place</i>: {@code :attribute} for a global one, {@code owner:attribute} for a variable's
 *     or a group's, the bare name of an array with a single value, and {@link #LIST} before that of an array of ids
 */
public record FileDescription(ImmutableSortedMap<String, String> facts) {
    /** Begins the place of the ids of a file's tracks or stations. A later file may add to them. */
    public static final String LIST = "the list ";

    /** The place of the window to which an export has cut its granule. */
    public static final String EXPORTED_WINDOW = "exported window";

    /** Begins the place of a variable's {@link ForecastRuns}. Two files need agree only where they overlap. */
    public static final String RUNS = "the runs of ";

    /** Begins the place of what ECMWF's labels say of a variable's series, beside its origin. */
    public static final String LABELS = "the labels of ";

    private static final String SEPARATOR = ", ";
    private static final int MAX_LETTERS = 100;
    private static final int MAX_LETTERS_OF_LIST = 2_000;
    private static final int LETTERS_SHOWN = 80;
    private static final int MAX_TOTAL_LETTERS = 16_384;

    private static final String EXCESS = " further attributes";
    private static final String EXPORTED_DATASET = "exported dataset";
    private static final String EXPORTED_GENERATION = "exported generation";
    private static final String EXPORTED_SNAPSHOT = "exported snapshot";

    /** A gap here costs a {@code --replace}, and an item too many may cost data. */
    private static final Pattern HARMLESS = Pattern.compile("(?s)(crs|spatial_ref)(:.*)?|.*:(?i:"
            + String.join(
                    "|",
                    // When, where and by which tool the file was written.
                    "history(_of_appended_files)?|tracking_id|uuid|NCO|nco_\\w+|CD[IO]|cdo_\\w+|Conventions|host(name)?",
                    "logname|username|date_(created|modified|issued|metadata_modified)|created|timestamp",
                    "(file_?)?(creation|production|generation|processing)_?(date|time|date_?time)|netcdf_version_id",
                    // How values are stored. A leading underscore is reserved to the formats' libraries.
                    "_\\w+|scale_factor|add_offset|missing_value|valid_(min|max|range)|least_significant_digit",
                    "(?-i:DIMENSION_LIST|REFERENCE_LIST|DimensionNames)",
                    // What follows from the values, or from which steps and cells the file has.
                    "actual_(min|max|range)|STATISTICS_\\w+|time_coverage_(start|end|duration)|geospatial_(lat|lon)_\\w+",
                    // What the dataset's schema holds every file to.
                    "coordinates|grid_mapping",
                    // WRF's, which change when one run is restarted.
                    "(?-i:START_DATE|JULYR|JULDAY|GMT)")
            + ")");

    /** Leaves out what is harmless or empty, and abbreviates the rest. */
    public static FileDescription of(Map<String, String> said) {
        SortedMap<String, String> kept = new TreeMap<>();
        // Each has room of its own, so that a file's earlier facts stay as release 0.4 stored them.
        keep(Maps.filterKeys(said, place -> !isSinceRelease05(place)), EXCESS, kept);
        keep(Maps.filterKeys(said, FileDescription::isSinceRelease05), LABELS + " further variables", kept);
        return new FileDescription(ImmutableSortedMap.copyOfSorted(kept));
    }

    private static boolean isSinceRelease05(String place) {
        return place.startsWith(RUNS) || place.startsWith(LABELS);
    }

    private static void keep(Map<String, String> said, String placeOfExcess, Map<String, String> kept) {
        SortedMap<String, String> excess = new TreeMap<>();
        long letters = 0;
        for (var fact : new TreeMap<>(said).entrySet()) {
            if (!fact.getValue().isEmpty() && !HARMLESS.matcher(fact.getKey()).matches()) {
                String place = abbreviated(fact.getKey(), MAX_LETTERS);
                boolean isList = place.startsWith(LIST) || place.startsWith(RUNS);
                String value = abbreviated(fact.getValue(), isList ? MAX_LETTERS_OF_LIST : MAX_LETTERS);
                // The checksum of an excess sorts first and takes no room, so a description of a description is the
                // same.
                letters += place.equals(placeOfExcess) ? 0 : place.length() + value.length();
                (letters <= MAX_TOTAL_LETTERS ? kept : excess).put(place, value);
            }
        }
        if (!excess.isEmpty()) {
            kept.put(placeOfExcess, checksumOf(excess.toString()));
        }
    }

    /** The value for a {@link #LIST}. */
    public static String listOf(Stream<String> ids) {
        return ids.map(id -> id.replaceAll(SEPARATOR + "+", ",")).collect(Collectors.joining(SEPARATOR));
    }

    /**
     * That of a file that {@code export} wrote, whose steps may come from many files.
     *
     * @param snapshotId tells its federation from others, whose datasets may have the same names
     */
    public static FileDescription ofExport(String dataset, int generation, String snapshotId, String window) {
        return of(Map.of(
                EXPORTED_WINDOW,
                window,
                EXPORTED_DATASET,
                dataset,
                EXPORTED_GENERATION,
                String.valueOf(generation),
                EXPORTED_SNAPSHOT,
                snapshotId));
    }

    /**
     * Whether its file may replace a unit of the dataset unasked. An export of this federation also replaces any unit of its own
     * dataset, and elsewhere that dataset's other exports. Whether it has all of a granule's cells is not judged here.
     *
     * @param isInHistory whether a full name is that of one of this federation's snapshots
     */
    public boolean mayReplace(FileDescription stored, DatasetId dataset, Predicate<String> isInHistory) {
        Optional<DatasetId> origin = exportedFrom(isInHistory);
        return differencesFrom(stored).stream().allMatch(place -> mayDifferAt(place, stored))
                || (origin.isPresent()
                        && (origin.get().equals(dataset) || origin.equals(stored.exportedFrom(isInHistory))));
    }

    /** A unit of release 0.4 does not know its run or labels, and its own file must still replace it. */
    private boolean mayDifferAt(String place, FileDescription stored) {
        return place.equals(EXPORTED_WINDOW)
                || onlyAddsIds(place, stored)
                || (place.startsWith(RUNS) && ForecastRuns.agree(at(place), stored.at(place)))
                || (isSinceRelease05(place)
                        && stored.facts.keySet().stream().noneMatch(FileDescription::isSinceRelease05));
    }

    /** An abbreviated list ends in its checksum, which no other list contains. */
    private boolean onlyAddsIds(String place, FileDescription stored) {
        Splitter ids = Splitter.on(SEPARATOR);
        return place.startsWith(LIST)
                && Set.copyOf(ids.splitToList(at(place))).containsAll(ids.splitToList(stored.at(place)));
    }

    private Optional<DatasetId> exportedFrom(Predicate<String> isInHistory) {
        return Optional.of(at(EXPORTED_SNAPSHOT))
                .filter(isInHistory)
                .map(_ -> Ints.tryParse(at(EXPORTED_GENERATION)))
                .filter(generation -> generation >= 0 && DatasetId.isName(at(EXPORTED_DATASET)))
                .map(generation -> new DatasetId(at(EXPORTED_DATASET), generation));
    }

    /** The places where the two differ, or only one says anything. */
    public List<String> differencesFrom(FileDescription other) {
        return Sets.union(facts.keySet(), other.facts.keySet()).stream()
                .filter(place -> !at(place).equals(other.at(place)))
                .toList();
    }

    /** The one that the file or any part of it names, even if it has no time steps. */
    public Experiment experiment() {
        return Experiment.namedIn(name -> facts.keySet().stream()
                .filter(place -> place.endsWith(":" + name))
                .findFirst()
                .map(this::at)
                .orElse(""));
    }

    /** Empty if the file says nothing there. */
    public String at(String place) {
        return facts.containsKey(place) ? String.valueOf(facts.get(place)) : "";
    }

    /** Python's client abbreviates alike. */
    private static String abbreviated(String text, int maxLetters) {
        return text.codePointCount(0, text.length()) <= maxLetters
                ? text
                : text.substring(0, text.offsetByCodePoints(0, LETTERS_SHOWN)) + "... " + checksumOf(text);
    }

    private static String checksumOf(String text) {
        return "#"
                + Hashing.sha256()
                        .hashString(text, StandardCharsets.UTF_8)
                        .toString()
                        .substring(0, 12);
    }
}
