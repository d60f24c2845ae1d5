package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.cf.Growth.Evidence;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.formats.read.reading.ShippedReading;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.TimeSampling;

/**
 * Asks whether an accumulation holds running totals, where no bounds say what each step covers. ERA5's rain and
 * ERA5-Land's have the same attributes, and only the user knows which is which.
 */
record RunningTotalsCheck(
        ArrayDirectory directory,
        CoordinateFrame frame,
        FileIngestUnits fileUnits,
        ShippedReading shipped,
        ChunkCache cache) {
    private static final Pattern ACCUMULATED = TimeWords.anyOf("(ac)?cumul[a-z]*(?! mode)|accum|running (total|sum)");
    private static final Pattern AMOUNT = TimeWords.anyOf(
            "precip[a-z]*|rain[a-z]*|a?pr?cp|tp|snowfall|snowmelt|runoff|evapo[a-z]*|radiation|flux|sunshine");
    private static final Pattern PER_AREA = Pattern.compile("mm|cm|in(ch(es)?)?|(kg|[kM]?J|W[sh])(m-2|/m2)");
    private static final Pattern PER_TIME =
            Pattern.compile("(s|hr?|hour|d|day|month|yr?|year|a)-1|/(s|hr?|hour|d|day|month|yr?|year|a)\\b");

    /** Bounds the size of the reading. */
    private static final int MAX_UNCHECKED = 16;

    /** @param values of a sample file, which are looked at too; a later file is judged by what it says */
    void settle(List<FileArray> variables, Optional<LayerReaders> values, ReadingDraft draft) throws IOException {
        var doubts = new HashMap<String, String>();
        for (FileArray variable : variables) {
            boolean isChosen = draft.settled()
                    .choiceFor(ReadingKey.TOTALS, variable.name())
                    .isPresent();
            if (isMarked(variable)) {
                doubts.put(variable.name(), doubt(variable, "was made of running totals"));
            } else if (isAccumulation(variable) && (isChosen || lacksBounds(variable))) {
                doubts.put(variable.name(), doubt(variable, "is an accumulation without time bounds"));
            } else if (values.isPresent()
                    && growsLikeATotal(variable, values.get())
                    && (isChosen || lacksBounds(variable))) {
                doubts.put(variable.name(), doubt(variable, "is an amount that grows from step to step in every cell"));
            }
        }
        draft.settleEach(
                ReadingKey.TOTALS, variables.stream().map(FileArray::name).toList(), doubts);
        if (values.isPresent()) {
            settleRestart(variables, draft);
            noteUnchecked(variables, draft);
        }
    }

    /** Bounds say when each total began. Without them only the user can, and a job needs it to find each step's amount. */
    private void settleRestart(List<FileArray> variables, ReadingDraft draft) {
        Optional<FileArray> total = variables.stream()
                .filter(variable -> draft.settled()
                        .choiceFor(ReadingKey.TOTALS, variable.name())
                        .equals(Optional.of("running")))
                .findFirst();
        if (total.isEmpty()) {
            draft.settle(ReadingKey.RESTART, "");
        } else if ((hasNoBounds() || (isMarked(total.get()) && !hasStepsFromOneStart()))
                && !draft.settled().has(ReadingKey.RESTART)) {
            draft.ask(
                    ("nothing says when the running totals of %s start again. Give `--restart 1d` if they do after each"
                                    + " midnight, as in ERA5-Land, or another period, such as 12h+6h or month; `--restart never`"
                                    + " for one forecast or run; or `--restart falls` to go by the values, which can miss a start")
                            .formatted(total.get().name()),
                    ReadingKey.RESTART,
                    Reading.OPEN);
        }
    }

    /** By an export or a result, whose bounds may be those of single steps. */
    private static boolean isMarked(FileArray variable) {
        return variable.attributes().text("cell_methods").endsWith(TimeSampling.RUNNING_TOTAL_IN_CF);
    }

    private boolean hasStepsFromOneStart() {
        return !fileUnits.areTimeSteps()
                || fileUnits.units().stream()
                                .map(unit -> ((IngestUnit.Step) unit).bounds().start())
                                .distinct()
                                .count()
                        < fileUnits.units().size();
    }

    private boolean hasNoBounds() {
        return fileUnits.areTimeSteps()
                && fileUnits.units().stream()
                        .allMatch(unit -> ((IngestUnit.Step) unit).bounds().length() == 0);
    }

    private static String doubt(FileArray variable, String cause) {
        return ("%1$s %2$s, so it may hold running totals. If each step includes earlier ones, give"
                        + " `--totals %1$s=running`, with `--restart 1d` for ERA5-Land or `--restart never` for a forecast; if"
                        + " each has only its own amount, as in ERA5,"
                        + " `--totals %1$s=per-step`")
                .formatted(Reading.asItem(variable.name()), cause);
    }

    private boolean lacksBounds(FileArray variable) throws IOException {
        return hasNoBounds()
                && Accumulations.lengthByLeadTimes(variable, frame, fileUnits, directory, cache)
                        .isEmpty();
    }

    private boolean isAccumulation(FileArray variable) {
        String names = namesOf(variable);
        Optional<String> method = CellMethods.lastInTime(variable, frame).filter(given -> !given.equals("point"));
        // Such as an ice sheet's accumulation rate, or an aerosol's accumulation mode.
        boolean onlySoundsSo = method.isEmpty()
                && !variable.attributes().has("GRIB_stepType")
                && (PER_TIME.matcher(unitsOf(variable)).find()
                        || TimeWords.joined(names).contains("accumulationmode"));
        boolean isSaid = Accumulations.isSum(variable, frame)
                || (method.isEmpty() && (TimeWords.say(names, ACCUMULATED) || isOfEcmwf(variable)));
        return (isSaid && !onlySoundsSo) || shipped.list("accumulations").contains(variable.name());
    }

    /** Its converters' other marks are often lost, but nobody else spells these so. */
    private static boolean isOfEcmwf(FileArray variable) {
        String units = variable.attributes().text("units");
        return units.equals("J m**-2") || units.equals("m of water equivalent")
                ? TimeWords.say(namesOf(variable), AMOUNT)
                : units.equals("m")
                        && variable.attributes().text("long_name").matches(".* (precipitation|evaporation|runoff)");
    }

    /**
     * Empty if the variable is no amount. Much else rises steadily, so one that is not named as an amount must do so for
     * longer, and unevenly.
     */
    private static Optional<Evidence> evidenceNeeded(FileArray variable) {
        String units = unitsOf(variable);
        boolean isNamed = TimeWords.say(namesOf(variable), AMOUNT);
        boolean isAmount = PER_AREA.matcher(units).matches()
                ? isNamed || CoordinateRole.standardName(variable).matches("|unknown")
                : (isNamed && units.matches("m(ofwater.*)?|s"))
                        || (units.isEmpty() && variable.name().equals("tp"));
        if (isAmount) {
            return Optional.of(isNamed ? Evidence.RISES : Evidence.UNEVEN_RISES);
        }
        boolean isUnknown = CoordinateRole.standardName(variable).matches("|unknown")
                && (!Leftovers.hasUnits(variable) || units.equals("m"));
        return isUnknown ? Optional.of(Evidence.SHIFTING_PATTERN) : Optional.empty();
    }

    private static boolean growsLikeATotal(FileArray variable, LayerReaders values) throws IOException {
        Optional<Evidence> needed = evidenceNeeded(variable);
        if (needed.isEmpty() || values.units() < 3) {
            return false;
        }
        int layer = values.firstLayerOf(variable);
        int rows = values.bandRows();
        var growth = new Growth(!variable.numbers().type().isFloat());
        for (int step = 0; step < values.units() && growth.needsMore(); step++) {
            growth.add(values.read(step, layer, (values.plane().rows() - rows) / 2, rows));
        }
        return growth.shows(needed.get());
    }

    /** Leaves them to each ingest's {@link SeriesTotalsCheck}. Unnamed integers are mostly masks, which need not pay. */
    private void noteUnchecked(List<FileArray> variables, ReadingDraft draft) throws IOException {
        var names = new ArrayList<String>();
        for (FileArray variable : variables) {
            boolean mayBeTotal = evidenceNeeded(variable)
                    .filter(needed -> needed != Evidence.SHIFTING_PATTERN
                            || variable.numbers().type().isFloat())
                    .isPresent();
            if (mayBeTotal
                    && fileUnits.units().size() < Growth.TELLING_STEPS
                    && names.size() < MAX_UNCHECKED
                    && lacksBounds(variable)
                    && draft.settled()
                            .choiceFor(ReadingKey.TOTALS, variable.name())
                            .isEmpty()) {
                names.add(Reading.asItem(variable.name()));
            }
        }
        draft.settle(ReadingKey.UNCHECKED_AMOUNTS, String.join(",", names));
    }

    private static String unitsOf(FileArray variable) {
        return variable.attributes().text("units").replaceAll("[\\s*^.]", "");
    }

    private static String namesOf(FileArray variable) {
        return TimeWords.namesOf(variable) + " " + variable.attributes().text("description");
    }
}
