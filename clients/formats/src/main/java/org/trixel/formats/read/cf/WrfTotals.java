package org.trixel.formats.read.cf;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.formats.read.reading.ShippedReading;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.time.Calendar;

/**
 * Settles what WRF's sums cover, which depends on settings of the run that its files give as global attributes. The
 * shipped reading lists the variables that each setting affects.
 *
 * @param given the reading before anything was shipped: the user's answers, or the dataset's
 */
record WrfTotals(ArrayAttributes global, ShippedReading shipped, Reading given, boolean isSample, ReadingDraft draft) {
    private static final String START = "SIMULATION_START_DATE";
    private static final String PERIOD = "PREC_ACC_DT";
    private static final String SIGNED = "signed-totals";
    private static final Pattern DATE = Pattern.compile("(\\d{4})-(\\d\\d)-(\\d\\d)_(\\d\\d):(\\d\\d):(\\d\\d)");
    private static final long MINUTE_MILLIS = 60_000;

    void settle(List<FileArray> variables, FileIngestUnits units, Calendar calendar) {
        if (shipped.list(SIGNED).isEmpty()) {
            return;
        }
        List<String> names = variables.stream().map(FileArray::name).toList();
        for (String bucket : List.of("BUCKET_MM", "BUCKET_J")) {
            List<String> emptied = among(names, bucket);
            if (number(bucket) > 0 && !emptied.isEmpty()) {
                doubt(
                        bucket,
                        emptied,
                        ("%1$s is only what is left over of its total, which is %1$s + %2$s * I_%1$s. To sum it, first put that"
                                        + " in its place, with `ncap2` for example")
                                .formatted(emptied.getFirst(), bucket));
            }
        }
        List<String> periodic = among(names, PERIOD);
        if (!periodic.isEmpty()) {
            settlePeriodic(periodic, units, calendar);
        }
        if (isSample) {
            settleRestart(names.stream().filter(this::isRunning).toList());
        } else if (given.found(START)
                        .filter(start -> !start.equals(setting(START)))
                        .isPresent()
                && !isIgnored(START)) {
            draft.ask(
                    ("it is of another run than the dataset's, whose %s is %s, and totals that may fall, such as ACHFX, do not show"
                                    + " where a run begins. Give each run a dataset; or create one without those totals, or with the runs' period as `--restart`")
                            .formatted(START, given.found(START).orElseThrow()));
        }
    }

    private void settlePeriodic(List<String> periodic, FileIngestUnits units, Calendar calendar) {
        boolean areRunning = periodic.stream().allMatch(this::isRunning);
        if (areRunning ? isSample || given.found(PERIOD).isPresent() : !isEachStepOnePeriod(units, calendar)) {
            doubt(
                    PERIOD,
                    periodic,
                    ("%s is emptied every %s minutes, which is not at each step. If that is longer than a step, it is a running total"
                                    + " with that period as `--restart`; if shorter, it is per-step, and lacks what fell in between")
                            .formatted(periodic.getFirst(), PERIOD));
        } else if (isSample) {
            periodic.stream()
                    .filter(name -> given.choiceFor(ReadingKey.TOTALS, name).isEmpty())
                    .forEach(name -> draft.settle(
                            ReadingKey.TOTALS,
                            Reading.EMPTY
                                    .with(ReadingKey.TOTALS, Map.of(name, "per-step"))
                                    .over(draft.settled())
                                    .get(ReadingKey.TOTALS)
                                    .orElseThrow()));
        }
    }

    private void settleRestart(List<String> running) {
        List<String> periodic = among(running, PERIOD);
        if (!periodic.isEmpty() && periodic.size() < running.size() && !given.says(ReadingKey.RESTART, "falls")) {
            draft.ask(
                    "its running totals start again at different times. Give some a dataset of their own, with `--variables %s`"
                            .formatted(String.join(",", periodic)));
        }
        if (given.has(ReadingKey.RESTART) || !periodic.isEmpty()) {
            return;
        }
        if (among(running, SIGNED).isEmpty()) {
            // Each run's first step is zero, so no new start is missed.
            draft.settle(ReadingKey.RESTART, "falls");
        } else {
            draft.settle(ReadingKey.RESTART, "never");
            draft.note(START, setting(START));
        }
    }

    /** The user's answer holds only for files with the sample's setting. */
    private void doubt(String attribute, List<String> affected, String cause) {
        String said = "its %s is %s, so %s".formatted(attribute, setting(attribute), cause);
        if (isSample) {
            draft.note(attribute, setting(attribute));
            List<String> open = affected.stream()
                    .filter(name -> given.choiceFor(ReadingKey.TOTALS, name).isEmpty())
                    .toList();
            String question = "%s. Then give `--totals %s=running`, or `per-step`"
                    .formatted(said, String.join("=running,", open));
            open.forEach(name -> draft.ask(question, ReadingKey.TOTALS, name + "=" + Reading.OPEN));
        } else if (!given.found(attribute).equals(Optional.of(setting(attribute))) && !isIgnored(attribute)) {
            draft.ask(
                    "%s. The dataset was not created for that. Create one from this file; or if its reading fits, give `--ignore %s`"
                            .formatted(said, attribute));
        }
    }

    private boolean isEachStepOnePeriod(FileIngestUnits units, Calendar calendar) {
        long period = Math.round(number(PERIOD) * MINUTE_MILLIS);
        if (period <= 0 || !units.areTimeSteps()) {
            return false;
        }
        long[] times = units.units().stream()
                .mapToLong(unit -> ((IngestUnit.Step) unit).time())
                .sorted()
                .toArray();
        return (times[0] - start(calendar)) % period == 0
                && IntStream.range(1, times.length).allMatch(step -> times[step] - times[step - 1] == period);
    }

    /** A midnight, if the file does not say. */
    private long start(Calendar calendar) {
        Matcher date = DATE.matcher(global.text(START));
        if (!date.matches()) {
            return 0;
        }
        int[] fields = IntStream.rangeClosed(1, date.groupCount())
                .map(group -> Integer.parseInt(date.group(group)))
                .toArray();
        return calendar.startOf(fields[0], fields[1], fields[2])
                + (fields[3] * 60L + fields[4]) * MINUTE_MILLIS
                + fields[5] * 1000L;
    }

    private boolean isRunning(String name) {
        return draft.settled().choiceFor(ReadingKey.TOTALS, name).equals(Optional.of("running"));
    }

    private boolean isIgnored(String attribute) {
        return given.items(ReadingKey.IGNORE).contains(attribute);
    }

    private List<String> among(List<String> names, String list) {
        return names.stream().filter(shipped.list(list)::contains).toList();
    }

    private String setting(String attribute) {
        return global.has(attribute) ? Reading.asItem(global.text(attribute)) : "not given";
    }

    private double number(String attribute) {
        return global.number(attribute, 0).orElse(0).doubleValue();
    }
}
