package org.trixel.node.query.plan;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.YieldPoint;

/**
 * Lists the base tiles in which any of the given batches has a piece, one period at a time and in order of time. A
 * {@link JobPlan} uses it for times without bucket statistics. It holds only one period's tiles at once.
 */
final class TileIterator extends AbstractIterator<List<Tile>> {
    private final List<Trixel> trixels;
    private final TimeRange times;
    private final LongFunction<TimeRange> periodOf;
    private final Predicate<TimeRange> wanted;
    private final Queue<StoredBatch> ahead =
            new PriorityQueue<>(Comparator.comparingLong(batch -> batch.times().start()));
    /** Those whose times overlap the current period. */
    private final List<StoredBatch> current = new ArrayList<>();

    private long time;

    /** @param batches must all overlap the times */
    TileIterator(
            List<StoredBatch> batches,
            List<Trixel> trixels,
            TimeRange times,
            LongFunction<TimeRange> periodOf,
            Predicate<TimeRange> wanted) {
        this.trixels = trixels;
        this.times = times;
        this.periodOf = periodOf;
        this.wanted = wanted;
        ahead.addAll(batches);
        time = times.start();
    }

    @Override
    protected @Nullable List<Tile> computeNext() {
        YieldPoint.offer();
        current.removeIf(batch -> batch.times().end() <= time);
        if (current.isEmpty()) {
            time = ahead.isEmpty()
                    ? times.end()
                    : Math.max(time, ahead.peek().times().start());
        }
        if (time >= times.end()) {
            return endOfData();
        }
        TimeRange period = periodOf.apply(time);
        time = period.end();
        while (!ahead.isEmpty() && ahead.peek().times().start() < period.end()) {
            current.add(ahead.remove());
        }
        return wanted.test(period) ? tilesOf(period) : List.of();
    }

    private List<Tile> tilesOf(TimeRange period) {
        return trixels.stream()
                .map(trixel -> new Tile(trixel, period))
                .filter(this::hasPiece)
                .toList();
    }

    private boolean hasPiece(Tile tile) {
        for (StoredBatch batch : current) {
            if (batch.has(tile)) {
                return true;
            }
        }
        return false;
    }
}
