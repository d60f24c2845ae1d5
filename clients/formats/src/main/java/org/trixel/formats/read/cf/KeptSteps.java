package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.NoleapTime;
import org.trixel.model.time.TimeRange;

/**
 * Which of a file's units are stored. A step is left out only if it stands for no time, and its cells show that it holds
 * nothing: an attribute or a bound does not prove that.
 *
 * @param indices in the file, rising
 * @param isNoleap whether the steps are those of the {@code noleap} calendar
 */
record KeptSteps(List<Integer> indices, boolean isNoleap) {
    /** @param dataset that which the file is to join; empty for a sample file */
    static KeptSteps of(
            List<FileArray> variables,
            List<Variable> described,
            CoordinateFrame frame,
            FileIngestUnits units,
            LayerReaders values,
            Optional<Schema> dataset)
            throws IOException {
        var finder = new Finder(variables, frame, units, values);
        List<Integer> lasting = finder.withoutEmptySums(described);
        boolean joinsStandardDates = dataset.filter(schema -> schema.leapDays() == Schema.LeapDays.AS_IN_CALENDAR)
                .isPresent();
        return units.timing() != Schema.Timing.TIMELESS
                        && (frame.isNoleap() || (frame.standsForNoleap() && !joinsStandardDates))
                ? finder.withoutEmptyLeapDays(
                        lasting, dataset.filter(Schema::isNoleap).isPresent())
                : new KeptSteps(lasting, false);
    }

    private record Finder(
            List<FileArray> variables, CoordinateFrame frame, FileIngestUnits units, LayerReaders values) {
        /** A run's first sum often covers no time, and would replace the last of the run before. */
        List<Integer> withoutEmptySums(List<Variable> described) throws IOException {
            List<Integer> all = IntStream.range(0, units.units().size()).boxed().toList();
            List<FileArray> sums = IntStream.range(0, variables.size())
                    .filter(index -> !described.get(index).holdsRunningTotals())
                    .mapToObj(variables::get)
                    .filter(variable -> Accumulations.isSum(variable, frame))
                    .toList();
            if (units.timing() != Schema.Timing.BOUNDED
                    || sums.isEmpty()
                    || all.stream().allMatch(step -> boundsOf(step).length() == 0)) {
                return all;
            }
            var kept = new ArrayList<Integer>();
            for (int step : all) {
                if (boundsOf(step).length() > 0) {
                    kept.add(step);
                } else {
                    checkHoldsNothing(step, sums, described);
                }
            }
            return kept;
        }

        /** Such a step cannot be stored either, since it is no sum over the series' length of time. */
        private void checkHoldsNothing(int step, List<FileArray> sums, List<Variable> described) throws IOException {
            for (FileArray sum : sums) {
                if (!values.isEmpty(step, sum, true)) {
                    throw new UnreadableFile(
                            "its step at %s covers no time by its bounds, yet %s has values there. Correct the bounds, or remove that step",
                            frame.calendar().format(boundsOf(step).end()), sum.name());
                }
            }
            for (int index = 0; index < variables.size(); index++) {
                FileArray variable = variables.get(index);
                if (!sums.contains(variable)
                        && !values.isEmpty(
                                step, variable, described.get(index).sampling().isStatistic())) {
                    throw new UnreadableFile(
                            "some of its sums cover no time, at steps where other variables have values. Give the sums a dataset of their own, with `--variables %s`",
                            sums.stream().map(FileArray::name).collect(Collectors.joining(",")));
                }
            }
        }

        /** A {@code noleap} job's result has an empty 29 February. If that has values, its dates are the standard calendar's. */
        KeptSteps withoutEmptyLeapDays(List<Integer> steps, boolean joinsNoleap) throws IOException {
            var kept = new ArrayList<Integer>();
            for (int step : steps) {
                if (!(units.areTimeSteps() && liesInLeapDay(boundsOf(step)))) {
                    kept.add(step);
                } else if (!isEmptyGroup(step)) {
                    if (joinsNoleap) {
                        throw new UnreadableFile(
                                "it has values on %s, a day that the dataset's noleap calendar lacks. Create a dataset from this file, which then has the standard calendar",
                                Calendar.STANDARD.format(boundsOf(step).start()));
                    }
                    return new KeptSteps(steps, false);
                }
            }
            if (kept.isEmpty()) {
                throw new UnreadableFile("all its steps lie in a 29 February, which its noleap calendar lacks");
            }
            return new KeptSteps(kept, true);
        }

        /** A result names a count by its formula, and has 0 where there was nothing to count. */
        private boolean isEmptyGroup(int step) throws IOException {
            for (FileArray variable : variables) {
                if (!values.isEmpty(
                        step, variable, variable.attributes().text("long_name").contains("count("))) {
                    return false;
                }
            }
            return true;
        }

        private TimeRange boundsOf(int step) {
            return ((IngestUnit.Step) units.units().get(step)).bounds();
        }

        private static boolean liesInLeapDay(TimeRange bounds) {
            return NoleapTime.lacks(bounds.start()) && NoleapTime.between(bounds.start(), bounds.end()) == 0;
        }
    }
}
