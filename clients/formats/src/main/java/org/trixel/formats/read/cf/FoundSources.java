package org.trixel.formats.read.cf;

import com.google.common.base.Splitter;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.formats.read.reading.ShippedReading;

/**
 * The arrays that a file's own conventions name as its positions, times and levels. The reading keeps those of the
 * sample file, so that a later file cannot put others in their place unnoticed.
 */
record FoundSources(ArrayDirectory directory, VariableSelection selection, FileDate fileDate) {
    private static final String UNDATED = "none";
    private static final String ATTRIBUTES = "attributes";
    private static final String PACKED = "packed";
    private static final String AND = " + ";

    void settle(ShippedReading shipped, ReadingDraft draft) {
        var found = new LinkedHashMap<String, String>();
        found.put("product", String.join(" and ", shipped.names()));
        coordinates(draft.settled()).forEach((key, source) -> found.put(key.toString(), source));
        if (draft.settled().says(ReadingKey.TIMELESS, "true") && !fileDate.isDated(selection)) {
            found.put(ReadingKey.TIME.toString(), UNDATED);
        }
        found.put(
                "levels",
                selection.variables().stream()
                        .flatMap(variable -> selection.frame().furtherDimensionsOf(variable).stream())
                        .map(ArrayDimension::name)
                        .distinct()
                        .collect(Collectors.joining(" and ")));
        boolean isPacked = selection.variables().stream().anyMatch(each -> new ValueDecoder(each).isPacked());
        found.put("values", isPacked ? "unpacked by each file's scale and offset" : "as stored");
        if (!PackingChoice.of(draft.settled()).names().isEmpty()) {
            found.put(
                    PACKED,
                    selection.variables().stream()
                            .filter(FoundSources::hasPacking)
                            .map(FileArray::name)
                            .collect(Collectors.joining(AND)));
        }
        if ("".equals(found.get(PACKED))) {
            draft.ask(
                    "the option 'packing' names nothing that its variables have. Name attributes of theirs; or, for integers, global attributes or scalars");
        }
        found.put("missing", "by each file's fill values and valid range");
        found.values().removeIf(String::isEmpty);
        found.forEach(draft::note);
    }

    /** A series outlives the renaming of an array, as of ERA5's {@code time} to {@code valid_time}. */
    void check(ReadingDraft draft) {
        Map<String, String> stored = draft.settled().pairs(ReadingKey.FOUND);
        if (UNDATED.equals(stored.get(ReadingKey.TIME.toString())) && fileDate.isDated(selection)) {
            draft.ask(
                    "it has a time, but the dataset is timeless, and was created from a file without one. Create a dataset for it; or if it holds at every time, give --timeless");
        }
        checkPacking(Splitter.on(AND).splitToList(stored.getOrDefault(PACKED, "")), draft);
        coordinates(draft.settled()).forEach((key, source) -> {
            String wanted = stored.getOrDefault(key.toString(), source);
            boolean isRenamed = isOneArray(wanted)
                    && isOneArray(source)
                    && directory.named(wanted).isEmpty();
            if (!wanted.equals(source) && !isRenamed) {
                draft.ask(
                        ("the dataset's reading takes the %1$s from %2$s, but this file gives it in %3$s. If that means the"
                                        + " same, give `--%1$s %4$s`; if not, create a dataset for it")
                                .formatted(key, wanted, source, source.replace(AND, ",")));
            }
        });
    }

    /** CF lets a packing come and go, but counts that have lost a product's own attributes are still counts. */
    private void checkPacking(List<String> packed, ReadingDraft draft) {
        List<String> names = PackingChoice.of(draft.settled()).names();
        for (FileArray variable : selection.variables()) {
            if (!names.isEmpty() && packed.contains(Reading.asItem(variable.name())) && !hasPacking(variable)) {
                draft.ask(
                        "the dataset's reading unpacks %s by %s, which this file lacks. If its numbers are the values, give `--packing usual`"
                                .formatted(variable.name(), String.join(" and ", names)));
            }
        }
    }

    private static boolean hasPacking(FileArray variable) {
        return variable.attributes().has("scale_factor")
                || variable.attributes().has("add_offset");
    }

    /** Without those that the user has named. */
    private Map<ReadingKey, String> coordinates(Reading reading) {
        CoordinateFrame frame = selection.frame();
        var sources = new EnumMap<ReadingKey, String>(ReadingKey.class);
        sources.put(ReadingKey.LATITUDE, frame.latitude().name());
        sources.put(ReadingKey.LONGITUDE, frame.longitude().name());
        if (!reading.says(ReadingKey.TIMELESS, "true") && !reading.has(ReadingKey.TIME_IN_NAME)) {
            sources.put(
                    ReadingKey.TIME,
                    frame.time()
                            .map(time ->
                                    time.arrays().stream().map(FileArray::name).collect(Collectors.joining(AND)))
                            .orElse(ATTRIBUTES));
        }
        sources.keySet().removeIf(reading::has);
        sources.replaceAll((_, source) -> Reading.asItem(source));
        return sources;
    }

    private static boolean isOneArray(String source) {
        return !source.equals(ATTRIBUTES) && !source.contains(AND);
    }
}
