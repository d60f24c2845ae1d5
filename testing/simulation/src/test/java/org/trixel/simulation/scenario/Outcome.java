package org.trixel.simulation.scenario;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The result of one schedule, which the simulated JVM passes to the test as one line of its output.
 *
 * @param failure empty if every check held
 */
public record Outcome(long seed, long traceHash, long steps, Map<String, Integer> tally, String failure) {
    static final String PREFIX = "outcome\t";

    static Outcome parse(String line) {
        List<String> fields = Splitter.on('\t').splitToList(line.substring(PREFIX.length()));
        Map<String, Integer> tally = new TreeMap<>();
        Splitter.on(',')
                .omitEmptyStrings()
                .withKeyValueSeparator('=')
                .split(fields.get(3))
                .forEach((what, count) -> tally.put(what, Integer.parseInt(count)));
        return new Outcome(
                Long.parseLong(fields.get(0)),
                Long.parseLong(fields.get(1)),
                Long.parseLong(fields.get(2)),
                tally,
                fields.get(4));
    }

    String line() {
        String counts = tally.entrySet().stream().map(Object::toString).collect(Collectors.joining(","));
        return PREFIX + "%d\t%d\t%d\t%s\t%s".formatted(seed, traceHash, steps, counts, failure.replaceAll("\\s+", " "));
    }
}
