package org.trixel.job.expression;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.trixel.job.text.JobField;
import org.trixel.job.text.JobFormats;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Variable;
import org.trixel.model.work.YieldPoint;

/** Reads a {@link NumberSet}: a list of numbers or of labels, {@code A..B}, {@code alias.dimension}, or numbers with what they mean. */
public final class SetReader {
    public static final int MAX_MEMBERS = 1_000_000;

    private static final Pattern RANGE = Pattern.compile("([+-]?\\d{1,15}) *\\.\\. *([+-]?\\d{1,15})");
    private static final Pattern DIMENSION = Pattern.compile("([A-Za-z_]\\w*)\\.([\"']?)(.+)\\2");

    private final Map<String, Dataset> datasets;
    private final JobFormats formats;

    /** @param datasets by alias */
    public SetReader(Map<String, Dataset> datasets, JobFormats formats) {
        this.formats = formats;
        this.datasets = datasets;
    }

    public NumberSet read(JobField field) {
        if (field.isList()) {
            return field.items().stream().allMatch(JobField::isNumber) || formats.isBeforeFormat9()
                    ? new NumberSet.Listed(numbers(field), Optional.empty())
                    : ofText(field, Optional.empty());
        }
        if (!field.isSingleValue()) {
            return stated(field);
        }
        Matcher range = RANGE.matcher(field.text());
        if (range.matches()) {
            long first = Long.parseLong(range.group(1));
            long size = Math.max(0, Long.parseLong(range.group(2)) - first + 1);
            checkSize(size, field);
            return new NumberSet.Consecutive((double) first, (int) size);
        }
        Variable.Dimension dimension = dimension(field);
        checkDistinct(dimension.values(), field);
        return new NumberSet.Listed(dimension);
    }

    private NumberSet stated(JobField field) {
        formats.requireFormat9(field, "a set with units or labels");
        if (field.get("labels").isPresent()) {
            return ofText(
                    field.withKeys("labels", "values").get("labels"),
                    field.get("values").optional().map(SetReader::numbers));
        }
        String advice = "Write {values: [500, 850], units: hPa}, or {labels: [red, green]}.";
        field.withKeys("values", "units", "labels");
        String units = field.get("units").required(advice).text();
        List<Double> values = numbers(field.get("values").required(advice));
        return new NumberSet.Listed(new Variable.Dimension("", values, units));
    }

    private static NumberSet ofText(JobField field, Optional<List<Double>> numbers) {
        List<String> labels = field.items().stream().map(JobField::text).toList();
        checkSize(labels.size(), field);
        List<Double> values = numbers.orElseGet(
                () -> IntStream.range(0, labels.size()).asDoubleStream().boxed().toList());
        if (Set.copyOf(labels).size() != labels.size() || values.size() != labels.size()) {
            throw field.refusal("list distinct labels, and if they have 'values', one for each.");
        }
        return new NumberSet.Listed(new Variable.Dimension("", values, "", labels, ""));
    }

    private static List<Double> numbers(JobField list) {
        List<Double> numbers = list.items().stream().map(JobField::number).toList();
        checkDistinct(numbers, list);
        return numbers;
    }

    private Variable.Dimension dimension(JobField field) {
        Matcher name = DIMENSION.matcher(field.text());
        Dataset dataset = name.matches() ? datasets.get(name.group(1)) : null;
        if (dataset == null) {
            throw field.refusal(
                    "this is no set. Write a list of numbers, whole numbers as in 1..12, or alias.dimension with one of"
                            + " the aliases %s.",
                    NameResolver.list(List.copyOf(datasets.keySet())));
        }
        List<Variable.Dimension> all = dataset.schema().variables().stream()
                .flatMap(variable -> variable.dimensions().stream())
                .toList();
        List<Variable.Dimension> namesakes =
                all.stream().filter(each -> each.name().equals(name.group(3))).toList();
        if (namesakes.isEmpty()) {
            List<String> names =
                    all.stream().map(Variable.Dimension::name).distinct().toList();
            throw field.refusal(
                    "dataset '%s' has no further dimension '%s'. It has %s.",
                    dataset.name(), name.group(3), names.isEmpty() ? "none" : NameResolver.list(names));
        }
        return NameResolver.union(namesakes);
    }

    private static void checkDistinct(List<Double> numbers, JobField field) {
        YieldPoint.offer();
        checkSize(numbers.size(), field);
        Set<Double> seen = new HashSet<>();
        for (double number : numbers) {
            if (!Double.isFinite(number) || !seen.add(number + 0.0)) {
                throw field.refusal("%s is repeated, or is not finite. List distinct numbers.", number);
            }
        }
    }

    private static void checkSize(long size, JobField field) {
        if (size < 1 || size > MAX_MEMBERS) {
            throw field.refusal("the set has %,d members. Give from 1 to %,d.", size, MAX_MEMBERS);
        }
    }
}
