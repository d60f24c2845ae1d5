package org.trixel.job.expression;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.trixel.job.text.JobField;
import org.trixel.job.text.JobFormats;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.model.work.YieldPoint;

/** Resolves {@code alias.variable} to a layer, with the job's {@code select} choosing along further dimensions. */
public final class NameResolver {
    private static final int MAX_LISTED = 30;

    private final Map<String, Dataset> datasets;
    private final List<String> aliases;
    private final JobField select;
    private final Loops loops;
    private final LoopLabels loopLabels;
    private final JobFormats formats;
    private final List<String> running;
    private final boolean hasWeights;
    private final IdentityHashMap<JobField, Expression> formulas = new IdentityHashMap<>();
    private final Map<Variable.Dimension, LevelIndex> indexes = new HashMap<>();
    private final Map<List<String>, Expression.Value> resolved = new HashMap<>();
    private final List<LayerSelection> selections = new ArrayList<>();

    /** @param datasets by alias: the driver first, then the joins in order */
    public NameResolver(
            Map<String, Dataset> datasets,
            JobField select,
            Loops loops,
            List<String> running,
            boolean hasWeights,
            JobFormats formats) {
        this.formats = formats;
        loopLabels = new LoopLabels(loops, formats.isBeforeFormat9());
        this.running = running;
        this.hasWeights = hasWeights;
        this.datasets = datasets;
        this.aliases = List.copyOf(datasets.keySet());
        this.select = select.withKeys(aliases.toArray(String[]::new));
        this.loops = loops;
        select.members().forEach((alias, choices) -> checkChoices(requireNonNull(datasets.get(alias)), choices));
    }

    public Loops loops() {
        return loops;
    }

    public LoopLabels loopLabels() {
        return loopLabels;
    }

    /** Those of the variables that have been resolved so far. */
    List<LayerSelection> selections() {
        return List.copyOf(selections);
    }

    /** Resolves a name without an alias. */
    Expression.Input resolve(String name, JobField place) {
        Optional<TimeField> field = TimeField.named(name);
        if (field.isPresent()) {
            calendarFor(name, place);
            boolean isNoleap =
                    requireNonNull(datasets.get(aliases.getFirst())).schema().isNoleap();
            return new Expression.OfTime(
                    isNoleap && field.get() == TimeField.DAYS_IN_MONTH ? TimeField.DAYS_IN_NOLEAP_MONTH : field.get());
        }
        if (running.contains(name)) {
            return new Expression.Running(running.indexOf(name));
        }
        return switch (name) {
            case "lat" -> new Expression.Latitude();
            case "lon" -> new Expression.Longitude();
            case "weight" -> {
                if (!hasWeights) {
                    throw place.refusal(
                            "'weight' needs 'regrid' in the job's 'group'. For area weights use cos(radians(lat)).");
                }
                yield new Expression.Weight();
            }
            default ->
                loops.variable(name)
                        .orElseThrow(() -> place.refusal(
                                "'%s' is unknown. Write alias.variable, lat or lon, a time field such as month, or a variable of"
                                        + " 'for_each' or 'running'.",
                                name));
        };
    }

    /** The driver's calendar, which a time field or a date needs. */
    Calendar calendarFor(String name, JobField place) {
        Dataset driver = requireNonNull(datasets.get(aliases.getFirst()));
        if (driver.schema().isTimeless()) {
            throw place.refusal(
                    "'%s' needs a time, but the driving dataset '%s' is timeless. Remove it.", name, driver.name());
        }
        return driver.schema().calendar();
    }

    /** @param place where the name is used, for messages */
    Expression.Input resolve(String alias, String name, JobField place) {
        Dataset dataset = datasets.get(alias);
        Optional<CellCoordinate> coordinate = CellCoordinate.named(name)
                .filter(_ -> dataset != null && dataset.schema().variable(name).isEmpty());
        return coordinate.isPresent()
                ? resolve(alias, coordinate.get(), place)
                : resolved.computeIfAbsent(List.of(alias, name), _ -> resolveAnew(alias, name, place));
    }

    private Expression.Input resolve(String alias, CellCoordinate coordinate, JobField place) {
        formats.requireFormat9(place, "an alias's own lat, lon or time");
        Dataset dataset = requireNonNull(datasets.get(alias));
        if (coordinate == CellCoordinate.TIME && dataset.schema().isTimeless()) {
            throw place.refusal("dataset '%s' is timeless, so there is no '%s.time'.", dataset.name(), alias);
        }
        int join = aliases.indexOf(alias) - 1;
        if (join != Expression.Value.DRIVER || coordinate == CellCoordinate.TIME) {
            return new Expression.OfCell(join, coordinate);
        }
        return coordinate == CellCoordinate.LATITUDE ? new Expression.Latitude() : new Expression.Longitude();
    }

    private Expression.Value resolveAnew(String alias, String name, JobField place) {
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
        int join = aliases.indexOf(alias) - 1;
        int layer = schema.firstLayer(variable);
        int stride = variable.layerCount();
        List<LayerSelection.Pick> picks = new ArrayList<>();
        for (Variable.Dimension dimension : variable.dimensions()) {
            stride /= dimension.values().size();
            JobField choice = select.get(alias).get(dimension.name());
            Expression formula = choice.isPresent()
                    ? formulas.get(choice)
                    : loops.variable(dimension.name()).orElse(null);
            if (formula != null) {
                Optional<LevelIndex> byMeaning = formula instanceof Expression.LoopVariable loop
                        ? loopLabels.indexFor(loop, alias, variable, dimension, choice)
                        : Optional.empty();
                picks.add(pick(formula, dimension, byMeaning.orElseGet(() -> indexFor(dimension)), stride, choice));
            } else {
                choice.required("'%s.%s' has that dimension, so pick one of %s. To visit them all, use 'for_each'."
                        .formatted(alias, name, LabelChoice.choices(dimension)));
                layer += stride * indexOf(choice, dimension);
            }
        }
        if (picks.isEmpty()) {
            return new Expression.Value(alias, join, layer);
        }
        selections.add(new LayerSelection(join, layer, List.copyOf(picks)));
        return new Expression.Value(alias, join, ~(selections.size() - 1));
    }

    private LayerSelection.Pick pick(
            Expression formula, Variable.Dimension dimension, LevelIndex index, int stride, JobField place) {
        YieldPoint.offer();
        DoubleStream coordinates = formula instanceof Expression.LoopVariable variable
                ? loops.setOf(variable).stream()
                : dimension.values().stream().mapToDouble(Double::doubleValue);
        int[] candidates = coordinates
                .mapToInt(coordinate -> levelOf(coordinate, index, place))
                .filter(level -> level != LevelIndex.NONE)
                .toArray();
        return new LayerSelection.Pick(formula, index, stride, Ints.asList(candidates));
    }

    /** A mistake in {@code select} is refused even if no formula depends on it. */
    private void checkChoices(Dataset dataset, JobField choices) {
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
        choices.withKeys(dimensions.keySet().toArray(String[]::new)).members().forEach((name, choice) -> {
            Variable.Dimension dimension = requireNonNull(dimensions.get(name));
            if (!choice.isSingleValue()) {
                formats.requireFormat9(choice, "a selection by label");
            }
            if (labelled(choice, dimension).isPresent() || choice.isNumber()) {
                indexOf(choice, dimension);
            } else {
                formulas.put(choice, new ExpressionBuilder(choice, this, List.of()).coordinate());
            }
        });
    }

    static Variable.Dimension union(List<Variable.Dimension> namesakes) {
        if (namesakes.stream().allMatch(namesakes.getFirst()::equals)) {
            return namesakes.getFirst();
        }
        boolean haveSameUnits =
                namesakes.stream().map(Variable.Dimension::units).distinct().count() == 1;
        return new Variable.Dimension(
                namesakes.getFirst().name(),
                namesakes.stream()
                        .flatMap(dimension -> dimension.values().stream())
                        .distinct()
                        .toList(),
                haveSameUnits ? namesakes.getFirst().units() : "");
    }

    private Optional<Double> labelled(JobField choice, Variable.Dimension dimension) {
        return formats.isBeforeFormat9() ? Optional.empty() : LabelChoice.numberOf(choice, dimension, loops);
    }

    private int indexOf(JobField choice, Variable.Dimension dimension) {
        int level = levelOf(labelled(choice, dimension).orElseGet(choice::number), indexFor(dimension), choice);
        if (level == LevelIndex.NONE) {
            throw choice.refusal(
                    "the dimension has no value %s. Pick one of %s.", choice.text(), LabelChoice.choices(dimension));
        }
        return level;
    }

    private static int levelOf(double coordinate, LevelIndex index, JobField place) {
        int level = index.levelOf(coordinate);
        if (level == LevelIndex.REPEATED) {
            throw place.refusal(
                    "the dimension has several levels with the value %s. Give the files distinct"
                            + " coordinates, and create the dataset again.",
                    coordinate);
        }
        return level;
    }

    private LevelIndex indexFor(Variable.Dimension dimension) {
        return indexes.computeIfAbsent(dimension, _ -> new LevelIndex(dimension.values()));
    }

    static String list(List<?> items) {
        return items.stream().limit(MAX_LISTED).map(String::valueOf).collect(Collectors.joining(", "))
                + (items.size() > MAX_LISTED ? " and %d more".formatted(items.size() - MAX_LISTED) : "");
    }
}
