package org.trixel.node.query.plan;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.Outline;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.Pause;

/** A cursor over time for {@link Stretch#over}. Each step takes the outline that begins there, or a page of batches. */
final class StretchWalk extends AbstractIterator<Stretch> {
    /** Eleven years of the usual buckets. */
    static final int OUTLINES_A_PAGE = 1024;

    private final CatalogView catalog;
    private final Dataset dataset;
    private final long end;
    private final long snapshot;
    private final Queue<Outline> ahead = new ArrayDeque<>();
    private boolean mayHaveMoreOutlines;
    private long time;

    StretchWalk(CatalogView catalog, Dataset dataset, TimeRange times, long snapshot, List<Outline> firstOutlines) {
        this.catalog = catalog;
        this.dataset = dataset;
        this.end = times.end();
        this.snapshot = snapshot;
        time = times.start();
        add(firstOutlines);
    }

    @Override
    protected @Nullable Stretch computeNext() {
        if (time >= end) {
            return endOfData();
        }
        if (ahead.isEmpty() && mayHaveMoreOutlines) {
            Pause.offer();
            add(catalog.outlines(dataset.id(), new TimeRange(time, end), snapshot, OUTLINES_A_PAGE));
        }
        long nextOutline = ahead.isEmpty() ? end : ahead.peek().bucket().start();
        if (time >= nextOutline) {
            Outline outline = ahead.remove();
            time = outline.bucket().end();
            return new Stretch.Outlined(outline);
        }
        Pause.offer();
        TimeRange gap = new TimeRange(time, nextOutline);
        TimeRange page = dataset.schema().isTimeless() ? gap : catalog.firstPage(dataset.id(), gap);
        time = page.end();
        return new Stretch.Listed(page);
    }

    private void add(List<Outline> page) {
        ahead.addAll(page);
        mayHaveMoreOutlines = page.size() == OUTLINES_A_PAGE;
    }
}
