package org.trixel.job;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.Expression.Value;
import org.trixel.job.expression.LayerSelection;
import org.trixel.job.expression.Loops;
import org.trixel.model.work.YieldPoint;

/** Counts the levels that a job reads of each driving cell. Where that is in doubt, it takes the fewest. */
public final class LevelsRead {
    private LevelsRead() {}

    /** Those of the variable of which it reads the most, and at least 1. */
    public static long ofEachCell(Job job) {
        return job.formulas().valuesOf(Value.DRIVER).stream()
                .collect(Collectors.groupingBy(value -> job.driver()
                        .schema()
                        .variablesOf(job.formulas().anyLayerOf(value))
                        .getFirst()
                        .name()))
                .values()
                .stream()
                .mapToLong(values -> values.stream()
                        .flatMap(value -> levelsOf(job, value))
                        .distinct()
                        .count())
                .reduce(1, Math::max);
    }

    /** A formula of a cell's place or time picks one level for that cell, though another for the next. */
    private record Level(int layer, List<Expression> pickedByCell) {}

    private static Stream<Level> levelsOf(Job job, Value value) {
        if (!value.isSelectedPerVisit()) {
            return Stream.of(new Level(value.layer(), List.of()));
        }
        LayerSelection selection = job.formulas().selections().get(value.selection());
        List<Expression> byCell = selection.coordinates().stream()
                .filter(LevelsRead::dependsOnCell)
                .toList();
        LayerSelection byLoops = new LayerSelection(
                Value.DRIVER,
                selection.firstLayer(),
                selection.picks().stream()
                        .filter(pick -> !dependsOnCell(pick.coordinate()))
                        .toList());
        Loops loops = job.formulas().loops();
        YieldPoint.offer();
        return IntStream.range(0, loops.visits())
                .map(visit -> byLoops.layerAt(input -> loops.valueOf((Expression.LoopVariable) input, visit)))
                .filter(layer -> layer != LayerSelection.NO_LAYER)
                .distinct()
                .mapToObj(layer -> new Level(layer, byCell));
    }

    private static boolean dependsOnCell(Expression coordinate) {
        return coordinate.contains(
                part -> part instanceof Expression.Input && !(part instanceof Expression.LoopVariable));
    }
}
