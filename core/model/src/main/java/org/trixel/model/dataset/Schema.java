package org.trixel.model.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.NoleapTime;

/**
 * The structure of a dataset, which every file that is ingested into it must share: geometry, calendar and variables.
 * The values of a cell are numbered as <i>layers</i>: the variables in order, each with one layer for every combination
 * of its further dimensions, such as pressure levels.
 *
 * @param accumulation present if the values are sums over their steps' bounds, which must then all have its length
 */
public record Schema(
        Geometry geometry,
        Timing timing,
        Calendar calendar,
        List<Variable> variables,
        Optional<Accumulation> accumulation,
        LeapDays leapDays) {

    public Schema {
        checkArgument(accumulation.isEmpty() || timing == Timing.BOUNDED, "Only steps with bounds have a length");
        checkArgument(
                leapDays != LeapDays.NONE || (calendar == Calendar.STANDARD && timing != Timing.TIMELESS),
                "Only times of the standard calendar can stand for noleap ones");
    }

    public Schema(
            Geometry geometry,
            Timing timing,
            Calendar calendar,
            List<Variable> variables,
            Optional<Accumulation> accumulation) {
        this(geometry, timing, calendar, variables, accumulation, LeapDays.UNSTATED);
    }

    public Schema(Geometry geometry, Timing timing, Calendar calendar, List<Variable> variables) {
        this(geometry, timing, calendar, variables, Optional.empty());
    }

    public enum Timing {
        TIMELESS,
        INSTANTS,
        /** Every step has CF time bounds too. */
        BOUNDED
    }

    public enum LeapDays {
        /** As in the calendar. No file says so: it is a job's result, or was read by release 0.3 or earlier. */
        UNSTATED,
        AS_IN_CALENDAR,
        /** The files' calendar is {@code noleap}, and their dates are stored as the same dates of the standard one. */
        NONE
    }

    public boolean isNoleap() {
        return leapDays == LeapDays.NONE;
    }

    /** The value of CF's {@code calendar} attribute in its files. */
    public String calendarName() {
        return isNoleap() ? NoleapTime.CF_NAME : calendar.cfName();
    }

    /** Whether, if it is of files, they were read with no regard to {@code noleap} or to bounds in space. */
    public boolean isOfEarlierReader() {
        return leapDays == LeapDays.UNSTATED;
    }

    public Schema with(Geometry other) {
        return new Schema(other, timing, calendar, variables, accumulation, leapDays);
    }

    public boolean isTimeless() {
        return timing == Timing.TIMELESS;
    }

    /** As a dataset keeps it. Only a file need name the root, since one that names no group asks not to be compared. */
    public Schema withoutRootGroups() {
        return new Schema(
                geometry,
                timing,
                calendar,
                variables.stream().map(Variable::withoutRootGroup).toList(),
                accumulation,
                leapDays);
    }

    public Optional<Variable> variable(String name) {
        return variables.stream()
                .filter(variable -> variable.name().equals(name))
                .findFirst();
    }

    /** Whether its values are over their steps' bounds. Without a method, CF takes an amount for a sum, and anything else for an instant. */
    public boolean isStatistic(Variable variable) {
        return variable.sampling().method().isEmpty()
                ? accumulation.isPresent()
                        && variables.stream()
                                .noneMatch(other -> other.sampling().method().endsWith("sum"))
                : variable.sampling().isStatistic();
    }

    /** The variables that have any of these layers, which must ascend. */
    public List<Variable> variablesOf(int... layers) {
        List<Variable> found = new ArrayList<>();
        int end = 0;
        int next = 0;
        for (Variable variable : variables) {
            end += variable.layerCount();
            if (next < layers.length && layers[next] < end) {
                found.add(variable);
            }
            while (next < layers.length && layers[next] < end) {
                next++;
            }
        }
        return found;
    }

    public int layerCount() {
        return variables.stream().mapToInt(Variable::layerCount).sum();
    }

    public int firstLayer(Variable variable) {
        return variables.subList(0, variables.indexOf(variable)).stream()
                .mapToInt(Variable::layerCount)
                .sum();
    }
}
