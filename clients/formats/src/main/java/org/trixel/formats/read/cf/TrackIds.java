package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.LayerValues;

/** Finds out which tracks, stations or profiles a file holds. Python's client does so alike. */
record TrackIds(CoordinateFrame frame, List<FileArray> variables, ChunkCache cache) {
    private static final int MAX_IDS = 100_000;
    private static final int CELLS_AT_ONCE = 1 << 20;
    private static final Pattern NAME = Pattern.compile(
            "(?i)(station|stn|site|platform|buoy|drifter|traj|trajectory)s?|call_?sign|(station|stn|site|platform|buoy"
                    + "|drifter|traj|trajectory|track|profile|float|ship|flight|storm|wmo)_?(id|name|number|code)s?");

    static boolean isNamedAsIds(FileArray array) {
        return array.attributes().has("cf_role")
                || Stream.of(array.name(), CoordinateRole.standardName(array)).anyMatch(NAME.asMatchPredicate());
    }

    boolean areIn(FileArray array) {
        if (array.attributes().has("cf_role")) {
            return array.dimensions().size() <= 2;
        }
        return frame.isSwath()
                && (array.dimensions().size() == 1 || !array.holdsNumbers())
                && (isNamedAsIds(array)
                        || (array.name().equalsIgnoreCase("id")
                                && variables.stream().noneMatch(array::isSameAs)));
    }

    /**
     * Ascending and each once, though a file may repeat them for each cell. Of very many, only the lowest. The positions stand in
     * for ids that cannot be read exactly, as a long list of text cannot, nor an integer of 17 digits.
     */
    Stream<?> in(FileArray ids) throws IOException {
        try {
            return switch (ids.content()) {
                case FileArray.Text text -> names(List.of(text.value().get()));
                case FileArray.Labels labels -> names(labels.values().get());
                case FileArray.Numbers _, FileArray.Opaque _ -> {
                    List<Double> numbers = numbers(ids).toList();
                    yield numbers.stream().allMatch(id -> Math.ulp(id) <= 1)
                            ? numbers.stream()
                            : Stream.concat(numbers.stream(), positions());
                }
            };
        } catch (UnreadableFile _) {
            return positions();
        }
    }

    private Stream<String> positions() throws IOException {
        return Stream.concat(
                numbers(frame.latitude()).map(degrees -> degrees + " N"),
                numbers(frame.longitude()).map(degrees -> degrees + " E"));
    }

    private static Stream<String> names(List<String> all) {
        return all.stream()
                .map(String::trim)
                .filter(name -> !name.isEmpty())
                .distinct()
                .sorted()
                .limit(MAX_IDS);
    }

    private Stream<Double> numbers(FileArray ids) throws IOException {
        ArrayPlane column = ArrayPlane.oneColumn(ids.dimensions());
        var reader = new PlaneReader(ids, column, cache);
        var lowest = new TreeSet<Double>();
        for (long first = 0; first < column.rows(); first += CELLS_AT_ONCE) {
            LayerValues values =
                    reader.read(Map.of(), (int) first, (int) Math.min(CELLS_AT_ONCE, column.rows() - first));
            for (int at = 0; at < values.length(); at++) {
                double id = values.value(at);
                boolean isRepeat = at > 0 && id == values.value(at - 1);
                if (!isRepeat && !Double.isNaN(id) && lowest.add(id) && lowest.size() > MAX_IDS) {
                    lowest.pollLast();
                }
            }
        }
        return lowest.stream();
    }
}
