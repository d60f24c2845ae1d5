package org.trixel.job.expression;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.job.text.JobField;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.work.YieldPoint;

/** Resolves {@code alias.variable} to a layer, with the job's {@code select} choosing along further dimensions. */
public final class NameResolver {
    private static final int MAX_LISTED = 30;

    private final Map<String, Dataset> datasets;
    private final List<String> aliases;
    private final JobField select;

    /** @param datasets by alias: the driver first, then the joins in order */
    public NameResolver(Map<String, Dataset> datasets, JobField select) {
        this.datasets = datasets;
        this.aliases = List.copyOf(datasets.keySet());
        this.select = select.withKeys(aliases.toArray(String[]::new));
        select.members().forEach((alias, choices) -> checkChoices(requireNonNull(datasets.get(alias)), choices));
    }

    /** @param place where the name is used, for messages */
    Expression.Value resolve(String alias, String name, JobField place) {
        YieldPoint.offer();
        Dataset dataset = datasets.get(alias);
        if (dataset == null) {
            throw place.refusal(
                    "the alias '%s' is unknown. The job has %s; add others under 'join'.", alias, list(aliases));
        }
        Schema schema = dataset.schema();
        Variable variable = schema.variable(name)
                .orElseThrow(() -> place.refusal(
                        "dataset '%s' has no variable '%s'. Use one of %s.",
                        dataset.name(),
                        name,
                        list(schema.variables().stream().map(Variable::name).toList())));
        int layer = 0;
        for (Variable.Dimension dimension : variable.dimensions()) {
            JobField choice = select.get(alias)
                    .get(dimension.name())
                    .required("'%s.%s' has that dimension, so pick one of %s."
                            .formatted(alias, name, list(dimension.values())));
            layer = layer * dimension.values().size() + indexOf(choice, dimension);
        }
        return new Expression.Value(alias, aliases.indexOf(alias) - 1, schema.firstLayer(variable) + layer);
    }

    /** A mistake in {@code select} is refused even if no formula depends on it. */
    private static void checkChoices(Dataset dataset, JobField choices) {
        YieldPoint.offer();
        Map<String, Variable.Dimension> dimensions = dataset.schema().variables().stream()
                .flatMap(variable -> variable.dimensions().stream())
                .collect(Collectors.groupingBy(
                        Variable.Dimension::name,
                        LinkedHashMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), NameResolver::union)));
        if (dimensions.isEmpty() && !choices.members().isEmpty()) {
            throw choices.refusal("dataset '%s' has no further dimensions. Remove this selection.", dataset.name());
        }
        choices.withKeys(dimensions.keySet().toArray(String[]::new))
                .members()
                .forEach((name, choice) -> indexOf(choice, requireNonNull(dimensions.get(name))));
    }

    private static Variable.Dimension union(List<Variable.Dimension> namesakes) {
        if (namesakes.stream().allMatch(namesakes.getFirst()::equals)) {
            return namesakes.getFirst();
        }
        return new Variable.Dimension(
                namesakes.getFirst().name(),
                namesakes.stream()
                        .flatMap(dimension -> dimension.values().stream())
                        .distinct()
                        .toList());
    }

    private static int indexOf(JobField choice, Variable.Dimension dimension) {
        double wanted = choice.number();
        List<Double> values = dimension.values();
        boolean hasExact = values.stream().anyMatch(value -> value == wanted);
        int[] matches = IntStream.range(0, values.size())
                .filter(index -> hasExact ? values.get(index) == wanted : isFloatWrittenAs(values.get(index), wanted))
                .toArray();
        if (matches.length == 0) {
            throw choice.refusal("the dimension has no value %s. Pick one of %s.", choice.text(), list(values));
        }
        if (matches.length > 1) {
            throw choice.refusal(
                    "the dimension has %d levels with the value %s. Give the files distinct"
                            + " coordinates, and create the dataset again.",
                    matches.length, choice.text());
        }
        return matches[0];
    }

    /** People see a float32 coordinate as its shortest decimal: 0.1, and not 0.10000000149011612. */
    private static boolean isFloatWrittenAs(double coordinate, double written) {
        return coordinate == (float) written && Double.parseDouble(Float.toString((float) written)) == written;
    }

    private static String list(List<?> items) {
        return items.stream().limit(MAX_LISTED).map(String::valueOf).collect(Collectors.joining(", "))
                + (items.size() > MAX_LISTED ? " and %d more".formatted(items.size() - MAX_LISTED) : "");
    }
}
