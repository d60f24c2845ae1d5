package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.formats.read.reading.ShippedReading;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.IngestUnit.Step;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Cadence;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.Recurrence;
import org.trixel.model.time.TimeRange;

/**
 * Settles whether means and sums are stamped with the end of their periods, where the file's bounds or methods have
 * been lost. Taken for an instant, January's mean would then fall in February.
 *
 * @param fileUnits as the file gives them
 */
record EndStamps(
        ArrayDirectory directory,
        CoordinateFrame frame,
        FileIngestUnits fileUnits,
        ShippedReading shipped,
        ReadingDraft draft,
        ChunkCache cache) {
    private static final Pattern END = TimeWords.anyOf("end|ending");
    private static final int FEBRUARY = 2;

    /** Returns the steps, with bounds if the reading supplies them. */
    FileIngestUnits settle(List<FileArray> variables, boolean asks) throws IOException {
        if (!fileUnits.areTimeSteps() || fileUnits.timing() == Schema.Timing.BOUNDED) {
            return fileUnits;
        }
        if (draft.settled().says(ReadingKey.STAMPS, "end")) {
            return period().map(this::withBounds).orElse(fileUnits);
        }
        Optional<FileArray> statistic =
                variables.stream().filter(this::isStatistic).findFirst();
        if (asks && !draft.settled().has(ReadingKey.STAMPS)) {
            if (comeFromEndStamps()) {
                ask(
                        statistic.orElse(variables.getFirst()),
                        "its times come from a dataset in which each ends its period");
            } else if (statistic.isPresent()) {
                unlinkedBounds().or(this::signOfEnds).ifPresent(sign -> ask(statistic.get(), sign));
            }
        }
        return fileUnits;
    }

    /** The reading may say that variables are statistics, though the file does not. */
    static List<Variable> withDeclaredMethods(List<Variable> variables, Reading reading) {
        if (!reading.says(ReadingKey.STAMPS, "end")) {
            return variables;
        }
        Predicate<Variable> isAmount = variable ->
                reading.choiceFor(ReadingKey.TOTALS, variable.name()).isPresent();
        boolean hasStatistic = variables.stream()
                .anyMatch(isAmount.or(variable -> variable.sampling().isStatistic()));
        return variables.stream()
                .map(variable -> variable.sampling().method().isEmpty() && (!hasStatistic || isAmount.test(variable))
                        ? variable.with(new TimeSampling(
                                hasStatistic ? "sum" : "mean",
                                variable.sampling().period()))
                        : variable)
                .toList();
    }

    /** Jobs go by the dataset's method, so a later file must not need another where the sample stated none. */
    void checkMethods(List<Variable> inFile, Schema dataset) {
        if (draft.settled().says(ReadingKey.STAMPS, "end")
                && fileUnits.areTimeSteps()
                && dataset.variables().stream().noneMatch(dataset::isStatistic)) {
            draft.ask("the dataset holds no means or sums. Create it again with `--stamps end`");
        }
        if (draft.settled().says(ReadingKey.STAMPS, "as-given")
                || fileUnits.units().stream().noneMatch(unit -> unit instanceof Step step && step.isStampedAtEnd())) {
            return;
        }
        for (Variable own : inFile) {
            dataset.variable(own.name())
                    .filter(stored -> stored.sampling().method().isEmpty()
                            && !own.sampling().method().isEmpty())
                    .filter(stored ->
                            dataset.isStatistic(stored) != own.sampling().isStatistic())
                    .ifPresent(_ -> draft.ask(
                            ("it says that %s is of the kind 'time: %s', and is stamped at the end of its bounds. The"
                                            + " dataset's sample did not say so, so jobs would put such steps in the wrong"
                                            + " period. Create the dataset from this file; or to take them as the dataset"
                                            + " does, give `--stamps as-given`")
                                    .formatted(own.name(), own.sampling().method())));
        }
    }

    private boolean isStatistic(FileArray variable) {
        return !draft.settled().choiceFor(ReadingKey.TOTALS, variable.name()).equals(Optional.of("running"))
                && CellMethods.lastInTime(variable, frame)
                        .or(() -> InformalMethods.of(variable.attributes()))
                        .filter(method -> !method.equalsIgnoreCase("point"))
                        .isPresent();
    }

    private boolean comeFromEndStamps() {
        return frame.time().stream()
                .anyMatch(time -> time.arrays()
                        .getFirst()
                        .attributes()
                        .text(SpaceBounds.NOTE)
                        .endsWith("ending at the stamps"));
    }

    /** Tools lose the attribute that links a time to its bounds, and keep the bounds. */
    private Optional<String> unlinkedBounds() throws IOException {
        if (!(frame.time().orElse(null) instanceof TimeCoordinates.Elapsed time)) {
            return Optional.empty();
        }
        for (FileArray array : directory.all()) {
            if (FileIngestUnits.hasShapeOfBounds(array, time)
                    && array.holdsNumbers()
                    && !directory.isReferredTo(array)
                    && endsAtStamps(array, time)) {
                return Optional.of("%s looks like bounds that end at its stamps, but its time does not name them"
                        .formatted(array.path()));
            }
        }
        return Optional.empty();
    }

    private boolean endsAtStamps(FileArray bounds, TimeCoordinates.Elapsed time) throws IOException {
        try {
            long[] ends = FileIngestUnits.ends(time, bounds, cache);
            return IntStream.range(0, fileUnits.units().size()).anyMatch(step -> {
                TimeRange period = FileIngestUnits.between(ends[2 * step], ends[2 * step + 1]);
                return new Step(((Step) fileUnits.units().get(step)).time(), period).isStampedAtEnd();
            });
        } catch (UnreadableFile _) {
            // Then it holds no times.
            return false;
        }
    }

    /** CF lets a mean have no bounds, so that alone is no doubt. */
    private Optional<String> signOfEnds() {
        if (frame.time().isEmpty() || !liesOnEdges()) {
            return Optional.empty();
        }
        FileArray time = frame.time().get().arrays().getFirst();
        if (time.attributes().has("bounds")) {
            return Optional.of(
                    "the file lacks its time bounds, " + time.attributes().text("bounds"));
        }
        if (TimeWords.say(TimeWords.namesOf(time), END)) {
            return Optional.of("its time calls itself an end");
        }
        if (shipped.has("stamps-ends")) {
            return Optional.of("its model may stamp each with its end");
        }
        return cadence()
                .filter(cadence -> cadence.equals("1 month")
                        && frame.calendar().dateOf(stamps()[0]).month() == FEBRUARY)
                .map(_ -> "its months begin with 1 February");
    }

    /** A stamp in the middle of its period falls in the right one. A lone step's period is unknown. */
    private boolean liesOnEdges() {
        long[] stamps = stamps();
        Optional<String> cadence = cadence();
        if (cadence.isEmpty()) {
            long ofDay = Math.floorMod(stamps[0], Calendar.DAY_MILLIS);
            int day = frame.calendar().dateOf(stamps[0]).day();
            boolean isMiddle = ofDay == Calendar.DAY_MILLIS / 2 || (ofDay == 0 && (day == 15 || day == 16));
            return ofDay % Calendar.HOUR_MILLIS == 0 && !isMiddle;
        }
        Recurrence period = Recurrence.parse(cadence.get());
        var edges = period.months() > 0
                ? new Recurrence(1, 0, 0)
                : new Recurrence(0, Math.min(period.millis(), Calendar.DAY_MILLIS), 0);
        return LongStream.of(stamps).allMatch(stamp -> edges.beginsAt(stamp, frame.calendar()));
    }

    private void ask(FileArray statistic, String sign) {
        draft.ask(
                ("%s is a mean or the like without time bounds, and %s. If each stamp ends its period, as when January's"
                                + " mean is dated 1 February, create the dataset with `--stamps end%s`; if it lies in its"
                                + " period, give `--stamps as-given`")
                        .formatted(statistic.name(), sign, cadence().isEmpty() ? " --period month" : ""),
                ReadingKey.STAMPS,
                Reading.OPEN);
    }

    private Optional<Recurrence> period() {
        Optional<String> period = draft.settled().get(ReadingKey.PERIOD).or(this::cadence);
        period.ifPresentOrElse(
                text -> draft.settle(ReadingKey.PERIOD, text),
                () -> draft.ask(
                        "one step does not show how long its period is. Say so, as in `--period month` or `--period 6h`",
                        ReadingKey.PERIOD,
                        Reading.OPEN));
        return period.map(Recurrence::parse);
    }

    private FileIngestUnits withBounds(Recurrence period) {
        boolean isNoleap = frame.time().orElse(null) instanceof TimeCoordinates.Elapsed time
                && time.units().calendar() == FileCalendar.NOLEAP;
        return new FileIngestUnits(
                Schema.Timing.BOUNDED,
                fileUnits.units().stream()
                        .map(unit -> ((Step) unit).time())
                        .<IngestUnit>map(stamp -> {
                            var bounds = new TimeRange(period.before(stamp, frame.calendar()), stamp);
                            return new Step(stamp, isNoleap && period.months() == 0 ? overLeapDay(bounds) : bounds);
                        })
                        .toList());
    }

    /** The period passes in the file's own calendar. */
    private static TimeRange overLeapDay(TimeRange bounds) {
        int year = Calendar.STANDARD.dateOf(bounds.end()).year();
        return Calendar.STANDARD.has(year, FEBRUARY, 29) && bounds.contains(Calendar.STANDARD.startOf(year, 3, 1) - 1)
                ? new TimeRange(bounds.start() - Calendar.DAY_MILLIS, bounds.end())
                : bounds;
    }

    private Optional<String> cadence() {
        return Cadence.of(stamps(), frame.calendar()).map(Cadence::text);
    }

    private long[] stamps() {
        return fileUnits.units().stream()
                .mapToLong(unit -> ((Step) unit).time())
                .distinct()
                .sorted()
                .toArray();
    }
}
