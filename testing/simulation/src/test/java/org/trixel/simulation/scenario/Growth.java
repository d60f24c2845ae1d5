package org.trixel.simulation.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.catalog.v1.Command.KindCase;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.simulation.world.Dice;

/**
 * The kinds of change that the federation goes through in one schedule: splits and moves, membership, compaction,
 * garbage collection and drops. Each kind is left out of many schedules, so that the others pile up (swarm testing).
 */
record Growth(
        boolean reshapes,
        boolean splitsByItself,
        boolean changesMembers,
        boolean compacts,
        RetentionPolicy retention,
        boolean drops) {
    static Growth draw(Dice dice) {
        return new Growth(
                dice.chance(0.6),
                dice.chance(0.1),
                dice.chance(0.15),
                dice.chance(0.5),
                dice.chance(0.5) ? new RetentionPolicy(drawTime(dice), drawTime(dice)) : RetentionPolicy.DEFAULT,
                dice.chance(0.2));
    }

    static Growth drawWithChangeOfMembers(Dice dice) {
        Growth rest = draw(dice);
        return new Growth(rest.reshapes, rest.splitsByItself, true, rest.compacts, rest.retention, rest.drops);
    }

    static Growth drawWithSameMembers(Dice dice) {
        Growth rest = draw(dice);
        return new Growth(rest.reshapes, rest.splitsByItself, false, rest.compacts, rest.retention, rest.drops);
    }

    static Growth drawWithSplits(Dice dice) {
        Growth rest = draw(dice);
        return new Growth(true, rest.splitsByItself, rest.changesMembers, rest.compacts, rest.retention, rest.drops);
    }

    private static Duration drawTime(Dice dice) {
        return Duration.ofSeconds(dice.pick(List.of(1, 1, 3, 10)));
    }

    private boolean changesTheMap() {
        return reshapes || splitsByItself || changesMembers;
    }

    boolean collects() {
        return !retention.equals(RetentionPolicy.DEFAULT);
    }

    /** The kinds of log entries that it leads to. */
    List<KindCase> entries() {
        List<KindCase> kinds = new ArrayList<>();
        if (changesMembers) {
            kinds.addAll(List.of(KindCase.JOIN, KindCase.UPDATE_MEMBERS));
        }
        if (changesTheMap()) {
            kinds.addAll(List.of(KindCase.BEGIN, KindCase.SWITCH_OVER, KindCase.SWITCH_OVER, KindCase.CANCEL));
        }
        if (compacts) {
            kinds.addAll(List.of(KindCase.COMPACT, KindCase.COMPACT));
        }
        if (collects()) {
            kinds.add(KindCase.COLLECT);
        }
        if (drops) {
            kinds.add(KindCase.DROP);
        }
        return kinds;
    }

    /** As {@link Ambush#at} names them. */
    List<String> steps() {
        List<String> steps = new ArrayList<>(entries().stream()
                .flatMap(kind -> Stream.of("before " + kind, "after " + kind))
                .toList());
        if (changesTheMap()) {
            steps.addAll(List.of("ProveCompleteness", "ProveCompleteness", "Copy", "Copy"));
        }
        if (compacts) {
            steps.addAll(List.of("BuildCompacted", "BuildCompacted"));
        }
        return steps;
    }
}
