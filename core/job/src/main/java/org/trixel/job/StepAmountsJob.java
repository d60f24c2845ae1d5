package org.trixel.job;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.job.group.StampRule;
import org.trixel.model.cells.IngestUnit.Step;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Restart;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.Durations;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/**
 * Writes the job that {@link RunningTotals} offers in place of one that it refuses. A self-join gives the sum of each
 * total and the one before it, from which the step's own amount follows. Steps at uneven intervals carry the total
 * before them as a running value instead.
 *
 * @param alias by which the refused job reads the totals
 * @param steps those that the job reads, after the one before them if there is one; at least two
 * @param skipsFirst whether there is that one
 */
record StepAmountsJob(
        String alias, Dataset dataset, StampRule rule, List<String> variables, List<Step> steps, boolean skipsFirst) {
    /** Packing makes a total fall a little, which is no new start. */
    private static final String FALLS = "abs(%s) < 0.99 * abs(%s)";

    /** Not for the periods of a stage, whose stamps are their starts, and so do not say when each total was reached. */
    boolean isSound() {
        return steps.stream()
                .noneMatch(step -> step.bounds().length() > 0
                        && step.time() == step.bounds().start());
    }

    /** Empty unless the job rests on an assumption. */
    String caveat() {
        return guessesRestarts()
                ? " It takes a total that falls to have started again. If the totals start again at known times, create"
                        + " the dataset with those as --restart."
                : "";
    }

    /** @param formulas those of the entries that add the totals up, by their names */
    Map<String, Object> from(JobSpec refused, Map<String, String> formulas) {
        Map<String, Object> job = refused.toMap();
        Map<String, Object> joins = refused.get("join").toMap();
        Map<String, Object> select = refused.get("select").toMap();
        Map<String, Object> running = refused.get("running").toMap();
        Map<String, Object> compute = refused.get("compute").toMap();
        Map<String, String> adding = new HashMap<>(formulas);
        if (!alias.equals(refused.get("from").text())) {
            // Only a driving cell can be joined to the step before its own.
            job.keySet().retainAll(List.of("with", "from", "time", "region", "group"));
            job.put("from", dataset.name());
            List.of(joins, select, running, compute, adding).forEach(Map::clear);
            adding.putAll(withoutOtherAliases(refused, formulas));
        }
        boolean isEven = IntStream.range(1, steps.size()).allMatch(step -> gapBefore(step) == gapBefore(1));
        for (String variable : variables) {
            String prefix = dataset.name() + "_" + variable;
            String pair = prefix + "_pair";
            String total = totalOf(variable);
            String joined = "(%s.%s - %s)".formatted(pair, variable, total);
            String amount = Matcher.quoteReplacement(amount(total, isEven ? joined : prefix + "_before"));
            adding.replaceAll((_, formula) -> formula.replaceAll("\\b" + Pattern.quote(total) + "\\b", amount));
            joins.put(pair, joinReaching(isEven || skipsFirst ? gapBefore(1) : 0));
            if (!isEven) {
                running.put(prefix + "_before", ImmutableMap.of("start", 0, "next", prefix + "_now"));
                running.put(prefix + "_now", ImmutableMap.of("start", joined, "next", total));
                job.put("running", running);
            }
            refused.get("select").get(alias).optional().ifPresent(levels -> {
                List.of(dataset.name(), pair).forEach(reader -> select.put(reader, levels.toMap()));
                job.put("select", select);
            });
        }
        compute.putAll(adding);
        job.put("join", joins);
        job.put("compute", compute);
        return job;
    }

    /** The formulas themselves, if they combine several totals and read nothing else. Otherwise each total's own sum. */
    private Map<String, String> withoutOtherAliases(JobSpec refused, Map<String, String> formulas) {
        Pattern others = Pattern.compile(Stream.concat(
                        Stream.of(refused.get("from").text()),
                        Stream.of("join", "running").flatMap(key -> refused.get(key).members().keySet().stream()))
                .filter(name -> !name.equals(alias))
                .collect(Collectors.joining("|", "\\b(", ")\\b")));
        if (variables.size() > 1
                && !formulas.isEmpty()
                && formulas.values().stream().noneMatch(others.asPredicate())) {
            return Maps.transformValues(formulas, text -> text.replaceAll("\\b" + alias + "\\.", dataset.name() + "."));
        }
        return variables.stream()
                .collect(Collectors.toMap(
                        variable -> variables.size() == 1 ? "amount" : "amount_" + variable,
                        variable -> "sum(" + totalOf(variable) + ")"));
    }

    private String totalOf(String variable) {
        return dataset.name() + "." + variable;
    }

    static String textOf(Map<String, Object> job) {
        DumperOptions style = new DumperOptions();
        style.setSplitLines(false);
        return new Yaml(style).dump(job).strip();
    }

    private String amount(String total, String before) {
        Optional<String> restarts = guessesRestarts()
                ? Optional.of(FALLS.formatted(total, before))
                : StepCondition.of(steps, this::restartsAt, dataset.schema(), rule);
        return restarts.map(when -> "if(%s, %s, %2$s - %s)".formatted(when, total, before))
                .orElse("(%s - %s)".formatted(total, before));
    }

    /** Bounds that only cover each step, as those of {@code --stamps end} do, do not overrule a reading of {@code falls}. */
    private boolean guessesRestarts() {
        boolean boundsSayNothing = dataset.readerOptions().containsKey(Restart.KEY)
                ? steps.stream().map(step -> step.bounds().start()).distinct().count() == steps.size()
                : steps.stream().allMatch(step -> step.bounds().length() == 0);
        return Restart.of(dataset) instanceof Restart.WhereTotalsFall && boundsSayNothing;
    }

    /** Where the reading is silent, each total's bounds say when it began. */
    private boolean restartsAt(int index) {
        Step step = steps.get(index);
        long before = step.time() - gapBefore(Math.max(1, index));
        Calendar calendar = dataset.schema().calendar();
        return switch (Restart.of(dataset)) {
            case Restart.Never _ -> false;
            case Restart.Every(var period) ->
                period.periodOf(step.time() - 1, calendar) != period.periodOf(before - 1, calendar);
            case Restart.WhereTotalsFall _ ->
                index == 0
                        ? step.bounds().start() >= before
                        : step.bounds().start() != steps.get(index - 1).bounds().start();
        };
    }

    private long gapBefore(int step) {
        return steps.get(step).time() - steps.get(step - 1).time();
    }

    private Map<String, Object> joinReaching(long millis) {
        return ImmutableMap.of(
                "dataset",
                dataset.name(),
                "match",
                "radius",
                "km",
                0,
                "within",
                Durations.format(millis),
                "direction",
                "backward",
                "reduce",
                "sum",
                "halo",
                "exchange");
    }
}
