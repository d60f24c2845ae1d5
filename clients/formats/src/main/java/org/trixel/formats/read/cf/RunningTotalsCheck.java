package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.formats.read.reading.ShippedReading;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;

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
    private static final int MAX_STEPS_READ = 64;

    /** The less a variable says of being an amount, the more its values must show. */
    private enum Evidence {
        RISES,
        UNEVEN_RISES,
        /** Of two neighbours, now one and now the other rises more, as where showers pass. A trend does not do that. */
        SHIFTING_PATTERN
    }

    /** @param values of a sample file, which are looked at too; a later file is judged by what it says */
    void settle(List<FileArray> variables, Optional<LayerReaders> values, ReadingDraft draft) throws IOException {
        var doubts = new HashMap<String, String>();
        for (FileArray variable : variables) {
            boolean isChosen = draft.settled()
                    .choiceFor(ReadingKey.TOTALS, variable.name())
                    .isPresent();
            if (isAccumulation(variable) && (isChosen || lacksBounds(variable))) {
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
        } else if (hasNoBounds() && !draft.settled().has(ReadingKey.RESTART)) {
            draft.ask(
                    ("nothing says when the running totals of %s start again. Give `--restart 1d` if they do after each"
                                    + " midnight, as in ERA5-Land, or another period, such as 12h+6h or month; `--restart never`"
                                    + " for one forecast or run; or `--restart falls` to go by the values, which can miss a start")
                            .formatted(total.get().name()),
                    ReadingKey.RESTART,
                    Reading.OPEN);
        }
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
     * Whether no cell falls, except at single steps where the totals may begin again. Much else rises steadily, so a
     * variable that is not named as an amount must do so for longer, and unevenly.
     */
    private static boolean growsLikeATotal(FileArray variable, LayerReaders values) throws IOException {
        String units = unitsOf(variable);
        boolean isNamed = TimeWords.say(namesOf(variable), AMOUNT);
        boolean isAmount = PER_AREA.matcher(units).matches()
                ? isNamed || CoordinateRole.standardName(variable).matches("|unknown")
                : (isNamed && units.matches("m(ofwater.*)?|s"))
                        || (units.isEmpty() && variable.name().equals("tp"));
        boolean isUnknown = CoordinateRole.standardName(variable).matches("|unknown")
                && (!Leftovers.hasUnits(variable) || units.equals("m"));
        if (!(isAmount || isUnknown) || values.units() < 3) {
            return false;
        }
        Evidence needed = !isAmount ? Evidence.SHIFTING_PATTERN : isNamed ? Evidence.RISES : Evidence.UNEVEN_RISES;
        return grows(variable, values, needed, 1) || grows(variable, values, needed, -1);
    }

    /** @param sign -1 for totals below zero, as ECMWF's evaporation is */
    private static boolean grows(FileArray variable, LayerReaders values, Evidence needed, int sign)
            throws IOException {
        int layer = values.firstLayerOf(variable);
        int rows = values.bandRows();
        int firstRow = (values.plane().rows() - rows) / 2;
        int rises = 0;
        int restarts = 0;
        boolean hasJustRestarted = false;
        var pattern = new RisePattern();
        var growth = new DoubleSummaryStatistics();
        LayerValues before = values.read(0, layer, firstRow, rows);
        for (int step = 1; step < Math.min(values.units(), MAX_STEPS_READ); step++) {
            LayerValues after = values.read(step, layer, firstRow, rows);
            double[] each = changesBetween(before, after, sign);
            DoubleSummaryStatistics changes =
                    DoubleStream.of(each).filter(Double::isFinite).summaryStatistics();
            boolean falls = changes.getMin() < -noiseOf(after, variable);
            if (falls && hasJustRestarted) {
                return false;
            }
            hasJustRestarted = falls;
            if (falls) {
                restarts++;
            } else {
                rises += changes.getMax() > 0 ? 1 : 0;
                growth.combine(changes);
                pattern.add(each, noiseOf(after, variable));
            }
            before = after;
        }
        boolean hasThatSign =
                IntStream.range(0, before.length()).mapToDouble(before::value).anyMatch(value -> sign * value > 0);
        return hasThatSign
                && rises >= restarts
                && switch (needed) {
                    case RISES -> rises >= 2;
                    case UNEVEN_RISES -> rises >= 3 && growth.getMin() < growth.getMax() / 4;
                    case SHIFTING_PATTERN ->
                        rises >= 3 && growth.getMin() < growth.getMax() / 4 && pattern.hasShifted();
                };
    }

    private static double[] changesBetween(LayerValues before, LayerValues after, int sign) {
        return IntStream.range(0, after.length())
                .mapToDouble(cell -> sign * (after.value(cell) - before.value(cell)))
                .toArray();
    }

    private static final class RisePattern {
        private final BitSet hasLed = new BitSet();
        private final BitSet hasLagged = new BitSet();

        void add(double[] rises, double noise) {
            for (int cell = 1; cell < rises.length; cell++) {
                double lead = rises[cell] - rises[cell - 1];
                if (Math.abs(lead) > noise) {
                    (lead > 0 ? hasLed : hasLagged).set(cell);
                }
            }
        }

        boolean hasShifted() {
            return hasLed.intersects(hasLagged);
        }
    }

    /** Totals that were packed step by step, as in GRIB, fall a little where nothing was added. */
    private static double noiseOf(LayerValues values, FileArray variable) {
        double largest = IntStream.range(0, values.length())
                .mapToDouble(values::value)
                .filter(Double::isFinite)
                .map(Math::abs)
                .max()
                .orElse(0);
        boolean isCounts =
                !variable.numbers().type().isFloat() && values.packing().scale() != 1;
        return Math.max(
                1e-4 * largest, isCounts ? 1.5 * Math.abs(values.packing().scale()) : 0);
    }

    private static String unitsOf(FileArray variable) {
        return variable.attributes().text("units").replaceAll("[\\s*^.]", "");
    }

    private static String namesOf(FileArray variable) {
        return TimeWords.namesOf(variable) + " " + variable.attributes().text("description");
    }
}
