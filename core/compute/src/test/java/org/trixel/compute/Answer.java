package org.trixel.compute;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.trixel.job.Job;
import org.trixel.model.result.ResultLayout;

/**
 * A whole result, in a form that compares bit for bit.
 *
 * @param groups only those whose values differ from an empty group's
 */
record Answer(Map<Group, List<Double>> groups, long cellsScanned, Map<String, Long> unmatched) {

    record Group(int period, long space) {}

    static Answer of(Job job, Map<Group, List<Double>> groups, long cellsScanned, Map<String, Long> unmatched) {
        List<Double> empty = job.layout(0).entries().stream()
                .map(ResultLayout.Entry::whenEmpty)
                .toList();
        groups.values().removeIf(empty::equals);
        return new Answer(groups, cellsScanned, unmatched);
    }

    /** Empty if there is none. */
    String firstDifferenceFrom(Answer expected) {
        if (cellsScanned != expected.cellsScanned || !unmatched.equals(expected.unmatched)) {
            return "scanned %d %s, not %d %s"
                    .formatted(cellsScanned, unmatched, expected.cellsScanned, expected.unmatched);
        }
        return Stream.concat(groups.keySet().stream(), expected.groups.keySet().stream())
                .filter(group -> !Objects.equals(groups.get(group), expected.groups.get(group)))
                .map(group -> "%s is %s, not %s".formatted(group, groups.get(group), expected.groups.get(group)))
                .findFirst()
                .orElse("");
    }
}
