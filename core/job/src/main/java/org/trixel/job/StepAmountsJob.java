package org.trixel.job;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.model.time.Durations;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/**
 * Writes the job that {@link RunningTotals} offers in place of one that it refuses. A self-join gives the sum of each
 * total and the one before it, from which the step's own amount follows.
 *
 * @param alias by which the refused job reads the totals
 */
record StepAmountsJob(String alias, String dataset, String variable, long stepMillis) {
    /** Packing makes a total fall a little, which is no new start. */
    private static final String AMOUNT = "if(abs(%1$s) < 0.99 * abs(%2$s - %1$s), %1$s, 2 * %1$s - %2$s)";

    /** @param entries those that add the totals up */
    String from(JobSpec refused, Set<String> entries) {
        String pair = dataset + "_" + variable + "_pair";
        String total = dataset + "." + variable;
        String amount = AMOUNT.formatted(total, pair + "." + variable);
        Map<String, Object> job = refused.toMap();
        Map<String, Object> joins = refused.get("join").toMap();
        Map<String, Object> select = refused.get("select").toMap();
        Map<String, Object> compute = refused.get("compute").toMap();
        if (alias.equals(refused.get("from").text())) {
            Pattern name = Pattern.compile("\\b" + Pattern.quote(total) + "\\b");
            compute.replaceAll((entry, formula) -> entries.contains(entry)
                    ? name.matcher(formula.toString()).replaceAll(Matcher.quoteReplacement(amount))
                    : formula);
        } else {
            // Only a driving cell can be joined to the step before its own.
            job.keySet().retainAll(List.of("from", "time", "region", "group"));
            job.put("from", dataset);
            List.of(joins, select, compute).forEach(Map::clear);
            compute.put("amount", "sum(" + amount + ")");
        }
        joins.put(
                pair,
                ImmutableMap.of(
                        "dataset",
                        dataset,
                        "match",
                        "radius",
                        "km",
                        0,
                        "within",
                        Durations.format(stepMillis),
                        "direction",
                        "backward",
                        "reduce",
                        "sum",
                        "halo",
                        "exchange"));
        job.put("join", joins);
        job.put("compute", compute);
        refused.get("select").get(alias).optional().ifPresent(levels -> {
            List.of(dataset, pair).forEach(reader -> select.put(reader, levels.toMap()));
            job.put("select", select);
        });
        DumperOptions style = new DumperOptions();
        style.setSplitLines(false);
        return new Yaml(style).dump(job).strip();
    }
}
