package org.trixel.formats.read;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.trixel.formats.export.ExportNote;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.cf.AbsentVariable;
import org.trixel.formats.read.cf.CfFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.dataset.Accumulation;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;

/**
 * Reads a file that {@code export} wrote. Its values are unpacked and its doubts were settled when it was first ingested,
 * so the dataset's reading, which is for the producer's files, does not apply to it.
 */
record ExportReading(ArrayFile file, ExportNote note) {
    /** Empty for any other file, and for one that other software has made of an export, which keeps its attributes. */
    static Optional<ExportReading> of(ArrayFile file) throws IOException {
        if (!file.format().equals("NetCDF-3") || !file.globalAttributes().has(ExportNote.ATTRIBUTE)) {
            return Optional.empty();
        }
        ExportNote note = ExportNote.parse(file.globalAttributes().text(ExportNote.ATTRIBUTE));
        boolean isAsWritten =
                file.arrays().stream().map(FileArray::name).toList().equals(note.arrays())
                        && file.arrays().stream()
                                .noneMatch(array -> array.dimensions().isEmpty())
                        && !file.globalAttributes().has("history");
        return Optional.of(new ExportReading(file, note)).filter(_ -> isAsWritten);
    }

    /** As the constructor of {@link CfFile}. */
    CfFile interpret(
            String baseName, List<String> variables, Optional<Schema> dataset, ReadingDraft draft, ChunkCache cache)
            throws IOException {
        List<ExportNote.Series> chosen = variables.isEmpty()
                ? note.variables()
                : variables.stream().map(this::named).toList();
        Map<String, String> totals = new LinkedHashMap<>();
        chosen.forEach(each ->
                totals.put(each.array(), each.sampling().equals(TimeSampling.RUNNING_TOTAL) ? "running" : "per-step"));
        boolean isTimeless =
                dataset.map(Schema::isTimeless).orElse(draft.settled().says(ReadingKey.TIMELESS, "true"));
        Reading reading = Reading.of(note.coordinates())
                .with(ReadingKey.TOTALS, totals)
                .with(ReadingKey.RESTART, note.restart())
                .with(ReadingKey.STAMPS, "as-given")
                .with(ReadingKey.ROUND_TIMES, "none")
                .with(ReadingKey.MARKS, "data")
                .with(ReadingKey.REPEATED, "none")
                .with(ReadingKey.GAPS, "real")
                .with(ReadingKey.IGNORE_LEVELS, "true")
                .withFound(Reading.RULES, Reading.PRESENT_RULES);
        if (isTimeless && !reading.has(ReadingKey.TIME)) {
            reading = reading.with(ReadingKey.TIMELESS, "true");
        }
        // Only NaN is missing in an export. A fill of NaN would bring in NetCDF's default one, which may be a value
        // here.
        List<FileArray> arrays = file.arrays().stream()
                .map(array -> totals.containsKey(array.name())
                        ? array.with(array.attributes().with("_FillValue", Double.POSITIVE_INFINITY))
                        : array)
                .toList();
        var cells = new CfFile(
                new ArrayFile(file.format(), arrays, file.groupAttributes(), file.resource()),
                baseName.equals(note.file()) ? note.granule() : baseName,
                chosen.stream().map(ExportNote.Series::array).toList(),
                dataset,
                new ReadingDraft(reading),
                cache,
                found -> restore(found, chosen));
        if (dataset.isEmpty()) {
            settle(cells.schema(), draft);
        }
        holdConstants(dataset.isEmpty(), draft);
        return cells;
    }

    /** Gives a new dataset the constants of the old, and compares those with any other's. */
    private void holdConstants(boolean isSample, ReadingDraft draft) {
        Reading given = draft.settled();
        if (given.says(ReadingKey.IGNORE_LEVELS, "true")) {
            return;
        }
        String own = file.globalAttributes().text(ExportNote.CONSTANTS);
        Map<String, String> wanted = given.pairs(ReadingKey.CONSTANT);
        given.with(ReadingKey.CONSTANT, own).pairs(ReadingKey.CONSTANT).forEach((place, value) -> {
            String name = place.substring(place.indexOf(':') + 1);
            if (!wanted.getOrDefault(place, value).equals(value)
                    && !given.items(ReadingKey.IGNORE).contains(name)) {
                draft.ask(
                        ("it was exported from a dataset whose %1$s is %2$s, but this one's reading has %3$s. Create a"
                                        + " dataset for it; or if that changes nothing, give `--ignore %1$s`")
                                .formatted(name, value, wanted.get(place)));
            }
        });
        if (isSample && !given.has(ReadingKey.CONSTANT)) {
            draft.settle(ReadingKey.CONSTANT, own);
        }
    }

    private ExportNote.Series named(String path) {
        return note.variables().stream()
                .filter(each -> path.equals(each.name()) || path.endsWith("/" + each.name()))
                .findFirst()
                .orElseThrow(() -> new AbsentVariable(
                        path,
                        note.variables().stream().map(ExportNote.Series::name).collect(Collectors.joining(", "))));
    }

    private Schema restore(Schema found, List<ExportNote.Series> chosen) {
        return new Schema(
                found.geometry(),
                found.timing(),
                found.calendar(),
                Streams.zip(chosen.stream(), found.variables().stream(), ExportNote.Series::restore)
                        .toList(),
                Optional.of(note.accumulationMillis())
                        .filter(millis -> millis > 0)
                        .map(Accumulation::new),
                found.leapDays());
    }

    /** Gives a new dataset the running totals of the old, and refuses options that would be passed over. */
    private void settle(Schema schema, ReadingDraft draft) {
        Reading given = draft.settled();
        List<String> running = schema.variables().stream()
                .filter(Variable::holdsRunningTotals)
                .map(Variable::name)
                .toList();
        boolean asksForOtherTotals = given.pairs(ReadingKey.TOTALS).entrySet().stream()
                        .anyMatch(pair -> pair.getValue().equals("running") != running.contains(pair.getKey()))
                || (running.isEmpty() && given.generalChoice(ReadingKey.TOTALS).equals(Optional.of("running")));
        if (asksForOtherTotals
                || (given.says(ReadingKey.STAMPS, "end") && schema.timing() != Schema.Timing.BOUNDED)
                || (given.says(ReadingKey.TIMELESS, "true") && !schema.isTimeless())
                || (given.says(ReadingKey.SWATH, "true") && !(schema.geometry() instanceof Geometry.Swath))) {
            draft.ask(
                    "it was exported from a dataset whose steps mean something other than the options say. Leave those"
                            + " out; or to read it anew, copy it with `nccopy -k netCDF-4`");
        }
        if (!given.has(ReadingKey.REPEATED)) {
            // The export lacks those cells, but the producer's files have them.
            draft.settle(ReadingKey.REPEATED, file.globalAttributes().text(ExportNote.REPEATED));
        }
        if (!running.isEmpty()) {
            draft.settle(ReadingKey.TOTALS, Maps.toMap(running, _ -> "running"));
            draft.settle(ReadingKey.RESTART, given.get(ReadingKey.RESTART).orElse(note.restart()));
        }
    }
}
