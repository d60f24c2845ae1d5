package org.trixel.job.group;

import java.util.stream.IntStream;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.FormulaReader;
import org.trixel.job.expression.NameResolver;
import org.trixel.job.expression.SetReader;
import org.trixel.job.text.JobField;

/** Reads a job's {@code by} into {@link ValueGroups}, while the job is bound. */
public final class ValueGroupReader {
    private static final int MAX_AXES = 8;

    private final NameResolver names;
    private final SetReader sets;

    public ValueGroupReader(NameResolver names, SetReader sets) {
        this.names = names;
        this.sets = sets;
    }

    public ValueGroups read(JobField by) {
        if (by.members().size() > MAX_AXES) {
            throw by.refusal(
                    "there are %d groupings, and the limit is %d. Split the job.",
                    by.members().size(), MAX_AXES);
        }
        return new ValueGroups(by.members().entrySet().stream()
                .map(line -> axis(line.getKey(), line.getValue()))
                .toList());
    }

    /** Once all formulas are read, gives the groups of each loop variable the labels of the levels that it picks. */
    public ValueGroups labelled(ValueGroups groups, JobField by) {
        return new ValueGroups(groups.axes().stream()
                .map(axis -> axis instanceof ValueAxis.Members(String name, Expression.LoopVariable loop, var set)
                        ? new ValueAxis.Members(name, loop, names.loopLabels().labelled(set, loop, by.get(name)))
                        : axis)
                .toList());
    }

    private ValueAxis axis(String name, JobField field) {
        FormulaReader.checkName(name, field);
        if (field.isSingleValue()) {
            Expression.LoopVariable variable = names.loops()
                    .variable(name)
                    .filter(_ -> field.text().equals("each"))
                    .orElseThrow(() -> field.refusal(
                            "write {of: FORMULA, values: SET} or {of: FORMULA, bins: EDGES}; or 'each', if 'for_each' has"
                                    + " a variable '%s'.",
                            name));
            return new ValueAxis.Members(name, variable, names.loops().setOf(variable));
        }
        field.withKeys("of", "values", "bins");
        Expression key =
                FormulaReader.perVisit(field.get("of").required("Give a formula, as in 'of: land.class'."), names);
        if (field.get("values").isPresent() == field.get("bins").isPresent()) {
            throw field.refusal("give either 'values', as in 1..17, or 'bins', as in [0, 1, 10].");
        }
        return field.get("values").isPresent()
                ? new ValueAxis.Members(name, key, sets.read(field.get("values")))
                : new ValueAxis.Bins(name, key, edges(field.get("bins")));
    }

    private static double[] edges(JobField bins) {
        double[] edges =
                bins.items().stream().mapToDouble(edge -> edge.number() + 0.0).toArray();
        if (edges.length < 2 || IntStream.range(1, edges.length).anyMatch(i -> edges[i - 1] >= edges[i])) {
            throw bins.refusal("give two or more edges, each greater than the one before, as in [0, 1, 10].");
        }
        return edges;
    }
}
