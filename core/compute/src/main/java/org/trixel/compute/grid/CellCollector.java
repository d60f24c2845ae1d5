package org.trixel.compute.grid;

import java.util.List;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;

/**
 * The general {@link GridCollector}, which supports every expression and every kind of state: it evaluates the
 * expressions for each cell that it is given, and adds each value to the cell's groups.
 */
final class CellCollector implements GridCollector {
    private final GroupRouter router;
    private final CellBatch batch;
    private final List<GroupRouter.Feed> feeds;

    private final List<GroupRouter.Inflow> inflows;

    CellCollector(List<ScanState.Target> targets, GroupRouter router) {
        this(targets, List.of(), router);
    }

    /** One that has pairs takes no counted cells. */
    CellCollector(List<ScanState.Target> targets, List<ScanState.PairTarget> pairs, GroupRouter router) {
        this.router = router;
        batch = new CellBatch(GroupRouter.argumentsOf(targets, pairs));
        inflows = GroupRouter.inflowsOf(targets, pairs, batch.program());
        feeds = GroupRouter.Feed.of(targets, batch.program());
    }

    @Override
    public void add(GridStep at, long[] cells) {
        int count = RowBitmaps.count(cells);
        makeRoom(at.layout(), count);
        batch.add(at, cells, count);
    }

    /** For expressions whose only stored value is the frame's, and {@code count} of its non-zero cells. */
    void addNonZeros(GridLayout layout, DriverFrame frame, long[] cells, int count) {
        makeRoom(layout, count);
        batch.addNonZeros(frame, cells, count);
    }

    private void makeRoom(GridLayout layout, int count) {
        if (!batch.hasRoomFor(count)) {
            flush(layout);
        }
    }

    /** Adds counted cells, whose stored values are all the same. */
    void addCounted(GridLayout layout, CellClasses.Grain grain, ClassCounts counts, double value, long[] scratch) {
        if (!counts.isEmpty()) {
            flush(layout);
            batch.addAlike(counts.drain(layout.classes(grain), batch.places(), scratch), value);
            router.addRepeated(batch.places(), scratch, batch.evaluate(layout), feeds);
        }
    }

    @Override
    public void flush(GridLayout layout) {
        int count = batch.evaluate(layout);
        if (count > 0) {
            router.add(batch.places(), count, inflows);
        }
    }
}
