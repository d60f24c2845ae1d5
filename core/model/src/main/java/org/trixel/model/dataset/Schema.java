package org.trixel.model.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.trixel.model.time.Calendar;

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
        Optional<Accumulation> accumulation) {

    public Schema {
        checkArgument(accumulation.isEmpty() || timing == Timing.BOUNDED, "Only steps with bounds have a length");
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
                accumulation);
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
