package org.trixel.job;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.FormulaReader;
import org.trixel.job.expression.JobFormulas;
import org.trixel.job.expression.Loops;
import org.trixel.job.expression.NameResolver;
import org.trixel.job.expression.RunningValue;
import org.trixel.job.expression.SetReader;
import org.trixel.job.group.GroupReader;
import org.trixel.job.group.Grouping;
import org.trixel.job.group.PatchBands;
import org.trixel.job.group.StampRule;
import org.trixel.job.group.TimeGroupReader;
import org.trixel.job.group.ValueGroupReader;
import org.trixel.job.group.ValueGroups;
import org.trixel.job.join.Join;
import org.trixel.job.join.JoinReader;
import org.trixel.job.text.JobField;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The binder, or semantic analysis, behind {@link Job#bind}. It looks up the datasets that a {@link JobSpec} names, and
 * has {@link FormulaReader}, {@link JoinReader} and {@link GroupReader} read and check their sections of the text.
 */
final class JobBinder {
    private static final Pattern ALIAS = Pattern.compile("[A-Za-z_]\\w*");
    private static final int MAX_JOINS = 64;

    private final JobSpec spec;
    private final Function<String, Optional<Dataset>> datasets;

    private final Function<String, Optional<Stage>> stages;

    /** The stages that it has named. */
    private final Map<String, Stage> inputs = new LinkedHashMap<>();

    JobBinder(JobSpec spec, Function<String, Optional<Stage>> stages, Function<String, Optional<Dataset>> datasets) {
        this.spec = spec;
        this.stages = stages;
        this.datasets = datasets;
    }

    Job bind(String regionsGeoJson) {
        Dataset driver = dataset(spec.get("from").text());
        Map<String, Dataset> aliases = aliases(driver);
        SetReader sets = new SetReader(aliases, spec.formats());
        Loops loops = Loops.read(spec.get("for_each"), sets);
        NameResolver names = new NameResolver(
                aliases,
                spec.get("select"),
                loops,
                RunningValue.namesIn(spec.get("running"), driver, loops),
                spec.get("group").get("regrid").isPresent(),
                spec.formats());
        ValueGroupReader byReader = new ValueGroupReader(names, sets);
        ValueGroups bare = byReader.read(spec.get("group").get("by"));
        JobFormulas written =
                FormulaReader.read(spec.get("running"), spec.get("where"), bare.keys(), spec.get("compute"), names);
        JobFormulas formulas = spec.get("group").get("cells").isPresent() ? written.countingVisits() : written;
        ValueGroups by = byReader.labelled(bare, spec.get("group").get("by"));

        StampRule stamps = stampRule(driver, aliases, formulas);
        Set<String> exchanging = exchangingAliases();
        List<Join> joins = new ArrayList<>();
        spec.get("join")
                .members()
                .forEach((alias, field) -> joins.add(new JoinReader(
                                field, driver, requireNonNull(aliases.get(alias)), stamps)
                        .read(alias, formulas.layersAndCoordinatesOf(joins.size()), exchanging.contains(alias))));

        Optional<Dataset> grid = spec.get("group")
                .get("grid")
                .optional()
                .filter(JobField::isSingleValue)
                .map(name -> dataset(name.text()));
        Grouping grouping = new GroupReader(
                        spec.get("group"),
                        driver,
                        grid,
                        spec.formats(),
                        dataset -> Optional.ofNullable(inputs.get(dataset.name()))
                                .map(stage -> stage.job().grouping()))
                .read(spec.get("time"), spec.get("region"), regionsGeoJson, by, formulas, stamps);
        grouping = spec.formats().mayCutSpaceFirst()
                ? PatchBands.align(grouping, driver, formulas)
                : grouping.cutInTimeFirst();
        if (!formulas.running().isEmpty()) {
            grouping = grouping.withRestarts(TimeGroupReader.restarts(
                    spec.get("restart"), driver, grouping.time().range()));
        } else if (spec.get("restart").isPresent()) {
            throw spec.get("restart")
                    .refusal("the job has no running values to restart. Add 'running', or remove this.");
        }
        checkNamesInResult(grouping);
        spec.get("reuse").optional().ifPresent(reuse -> reuse.oneOf("true", "false", "True", "False"));
        Job job = new Job(spec, driver, joins, grid, inputs, exchanging, formulas, grouping);
        if (!spec.formats().isBeforeFormat9() && LongitudeRange.isPassedBy(job)) {
            throw new TrixelException(
                    ErrorCode.BAD_JOB,
                    "The job compares or bins 'lon' by a longitude outside -180 to 180, which no cell has. For"
                            + " longitudes from 0 to 360, write mod(lon, 360) wherever it has lon.");
        }
        return job;
    }

    private void checkNamesInResult(Grouping grouping) {
        Set<String> dimensions = new HashSet<>(grouping.space().coordinates());
        grouping.time().dimension().ifPresent(dimensions::add);
        spec.get("group").get("by").members().forEach((name, field) -> {
            if (!dimensions.add(name)) {
                throw field.refusal("the result has another dimension of that name. Rename the grouping.");
            }
        });
        spec.get("compute").members().forEach((name, field) -> {
            if (dimensions.contains(name)) {
                throw field.refusal("the result has a dimension of that name. Rename the entry.");
            }
        });
    }

    /** {@code halo: exchange} may stand in one join, or at the top for all. */
    private Set<String> exchangingAliases() {
        boolean all = saysExchange(spec.get("halo"));
        return spec.get("join").members().entrySet().stream()
                .filter(join -> saysExchange(join.getValue().get("halo")) || all)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static boolean saysExchange(JobField halo) {
        return halo.optional().map(field -> field.oneOf("exchange")).isPresent();
    }

    /** The driver first, then the joins in order. */
    private Map<String, Dataset> aliases(Dataset driver) {
        Map<String, JobField> joins = spec.get("join").members();
        if (joins.size() > MAX_JOINS) {
            throw spec.get("join")
                    .refusal("there are %d joins, and the limit is %d. Split the job.", joins.size(), MAX_JOINS);
        }
        Map<String, Dataset> aliases = new LinkedHashMap<>();
        aliases.put(driver.name(), driver);
        joins.forEach((alias, join) -> {
            if (!ALIAS.matcher(alias).matches()) {
                throw join.refusal(
                        "this cannot be an alias. Use letters, digits and _, and do not start with a digit.");
            }
            if (alias.equals(driver.name())) {
                throw join.refusal(
                        "this already names the driving dataset. A self-join needs an alias of its own, as in "
                                + "'other: {dataset: %s, match: ...}'.",
                        alias);
            }
            aliases.put(
                    alias,
                    dataset(join.get("dataset").optional().map(JobField::text).orElse(alias)));
        });
        return aliases;
    }

    private Dataset dataset(String name) {
        Optional<Stage> stage = stages.apply(name);
        stage.ifPresent(found -> inputs.put(name, found));
        return stage.map(Stage::dataset)
                .or(() -> datasets.apply(name))
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.UNKNOWN_DATASET,
                        "There is no dataset '%s'. See what exists with 'trixel dataset list', or make it with "
                                + "'trixel dataset create'.",
                        name));
    }

    private StampRule stampRule(Dataset driver, Map<String, Dataset> aliases, JobFormulas formulas) {
        Schema schema = driver.schema();
        int[] layers = formulas.layersOf(Expression.Value.DRIVER);
        if (spec.formats().isBeforeFormat8()) {
            return spec.formats().hasEarlierRules()
                    ? StampRule.AS_STAMPED
                    : StampRule.of(schema, layers, spec.formats().ofSnapshot());
        }
        List<Dataset> joined = spec.get("join").members().keySet().stream()
                .map(alias -> requireNonNull(aliases.get(alias)))
                .toList();
        return StampRule.of(driver, joined, formulas, spec.formats().ofSnapshot());
    }
}
