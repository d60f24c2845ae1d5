package org.trixel.node.query.merge;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.trixel.job.group.Chunk;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.node.query.plan.CostEstimate;
import org.trixel.node.query.plan.JobPlan;

/**
 * The order in which a job with running values has its tiles scanned. A <i>round</i> is tiles that start at the same time.
 * They are scanned side by side, and the merger hands the values that they leave to the next round. If the values of all
 * trixels would take too much memory, the trixels are dealt into <i>sweeps</i>, each of which goes through time by itself.
 */
final class RunningOrder {
    private static final long BYTES_A_SWEEP = 8 << 20;
    private static final int TRIXELS_A_SWEEP = 1024;

    private final Tiling tiling;

    /** The base trixels that have tiles. */
    private final Map<Trixel, Integer> numbers = new HashMap<>();

    private final int sweeps;

    RunningOrder(JobPlan plan, Chunk chunk, Set<Trixel> trixels) {
        tiling = plan.tiling();
        trixels.forEach(trixel -> numbers.putIfAbsent(trixel.ancestor(tiling.level()), numbers.size()));
        long wanted = Math.max(
                Math.ceilDiv(CostEstimate.runningBytes(plan.job(), chunk.box()), BYTES_A_SWEEP),
                Math.ceilDiv(trixels.size(), TRIXELS_A_SWEEP));
        sweeps = (int) Math.min(wanted, numbers.size());
    }

    int sweeps() {
        return sweeps;
    }

    /** A sweep's tiles in one wave, as rounds in order. The waves themselves are in order of time. */
    Collection<List<Tile>> rounds(int sweep, List<Tile> wave) {
        return wave.stream()
                .filter(tile -> requireNonNull(numbers.get(tiling.baseOf(tile).trixel())) % sweeps == sweep)
                .collect(Collectors.groupingBy(tile -> tile.period().start(), TreeMap::new, Collectors.toList()))
                .values();
    }
}
