package org.trixel.piece;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Schema;
import org.trixel.model.time.TimeRange;

/**
 * The steps of a {@link PatchSteps} that a reader sees. Pieces are immutable, so the units that were replaced or
 * deleted by the reader's snapshot are hidden here instead.
 *
 * @param frames for each visible step, its place among the {@code frameCount} that are stored
 * @param times a range that holds the time of each step of a grid
 * @param stepTimes the time of each step of a grid
 */
record VisibleSteps(List<PatchSteps.Entry> entries, int[] frames, int frameCount, TimeRange times, long[] stepTimes) {
    static VisibleSteps of(PatchSteps steps, Schema schema, Predicate<PatchSteps.Entry> isVisible) {
        List<PatchSteps.Entry> all = steps.entries();
        List<PatchSteps.Entry> entries = new ArrayList<>(all.size());
        int[] frames = new int[all.size()];
        for (int frame = 0; frame < frames.length; frame++) {
            if (isVisible.test(all.get(frame))) {
                frames[entries.size()] = frame;
                entries.add(all.get(frame));
            }
        }
        TimeRange times = schema.isTimeless() || steps.isGranule() || entries.isEmpty()
                ? TimeRange.ALWAYS
                : new TimeRange(timeOf(entries.getFirst()), timeOf(entries.getLast()) + 1);
        long[] stepTimes = new long[steps.isGranule() ? 0 : entries.size()];
        Arrays.setAll(stepTimes, step -> timeOf(entries.get(step)));
        return new VisibleSteps(entries, Arrays.copyOf(frames, entries.size()), frames.length, times, stepTimes);
    }

    private static long timeOf(PatchSteps.Entry entry) {
        return ((IngestUnit.Step) entry.unit()).time();
    }
}
