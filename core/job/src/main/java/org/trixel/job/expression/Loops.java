package org.trixel.job.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.trixel.job.text.JobField;

/**
 * A job's {@code for_each}. Each driving cell gets one <i>visit</i> for each combination of the loop variables' values.
 * Visits are numbered in row-major order, and a job without loops has one. Immutable.
 */
public final class Loops {
    private static final int MAX_VISITS = 1_000_000;
    private static final Pattern NAME = Pattern.compile("[A-Za-z_]\\w*");
    private static final Set<String> RESERVED = Set.of("lat", "lon", "null", "weight", "and", "or", "not");

    private final List<String> names;
    private final List<NumberSet> sets;
    private final int[] strides;
    private final int visits;

    private Loops(List<String> names, List<NumberSet> sets) {
        this.names = names;
        this.sets = sets;
        strides = new int[sets.size()];
        int stride = 1;
        for (int variable = strides.length - 1; variable >= 0; variable--) {
            strides[variable] = stride;
            stride *= sets.get(variable).size();
        }
        visits = stride;
    }

    public static Loops read(JobField forEach, SetReader reader) {
        List<NumberSet> sets = new ArrayList<>();
        long visits = 1;
        for (Map.Entry<String, JobField> loop : forEach.members().entrySet()) {
            checkName(loop.getKey(), loop.getValue(), "loop variable");
            sets.add(reader.read(loop.getValue()));
            visits *= sets.getLast().size();
            if (visits > MAX_VISITS) {
                throw forEach.refusal(
                        "each cell would be visited %,d times or more, and the limit is %,d. Split the job.",
                        visits, MAX_VISITS);
            }
        }
        return new Loops(List.copyOf(forEach.members().keySet()), List.copyOf(sets));
    }

    static void checkName(String name, JobField place, String kind) {
        if (!NAME.matcher(name).matches()) {
            throw place.refusal(
                    "this cannot name a %s. Use letters, digits and _, and do not start with a digit.", kind);
        }
        if (RESERVED.contains(name) || TimeField.named(name).isPresent() || FunctionCalls.exists(name)) {
            throw place.refusal("'%s' already means something in formulas. Rename the %s.", name, kind);
        }
    }

    /** For each driving cell. */
    public int visits() {
        return visits;
    }

    public List<String> names() {
        return names;
    }

    public Optional<Expression.LoopVariable> variable(String name) {
        return names.contains(name) ? Optional.of(new Expression.LoopVariable(names.indexOf(name))) : Optional.empty();
    }

    public NumberSet setOf(Expression.LoopVariable variable) {
        return sets.get(variable.index());
    }

    public double valueOf(Expression.LoopVariable variable, int visit) {
        NumberSet set = setOf(variable);
        return set.get(visit / strides[variable.index()] % set.size());
    }
}
