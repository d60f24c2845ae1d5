package org.trixel.compute.rows;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.expression.Expression;

/** The row engine's aggregation operator: adds the cells that a {@link Walk} keeps to the states of some aggregates. */
interface Collector {
    /** Once the line's conditions have been tested, if it keeps a cell. */
    void load();

    /** Takes the line's chosen rows. It may hold them back until {@link #flush}. */
    void add();

    /** Called before the groups in space, or the walk, change. */
    void flush();

    /** Divides a scan's aggregates among collectors. Those that read the same stored values share their work. */
    static List<Collector> of(ScanState state, Walk walk, Formula.Leaves leaves) {
        List<Collector> collectors = new ArrayList<>();
        Map<Set<Expression.Value>, List<ScanState.Target>> byValues = new LinkedHashMap<>();
        for (ScanState.Target target : state.targets()) {
            Set<Expression.Value> values =
                    Set.copyOf(ExpressionInputs.of(target.argument()).values());
            byValues.computeIfAbsent(values, _ -> new ArrayList<>()).add(target);
        }
        for (List<ScanState.Target> targets : byValues.values()) {
            Supplier<Collector> general = () -> new FormulaCollector(state, targets, List.of(), walk, leaves);
            collectors.add(Optional.of(targets.getFirst())
                    .filter(_ -> targets.size() == 1)
                    .flatMap(only -> CodeCollector.of(state, only, walk, leaves, general))
                    .orElseGet(general));
        }
        if (!state.pairTargets().isEmpty()) {
            collectors.add(new FormulaCollector(state, List.of(), state.pairTargets(), walk, leaves));
        }
        return collectors;
    }
}
