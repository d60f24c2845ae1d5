package org.trixel.job.group;

import java.util.Arrays;
import java.util.List;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.time.TimeRange;

/**
 * Each cell of a swath is a group of its own, so that the result is a table. It is sparse: it has only the cells that
 * pass. A group's number is its granule's, from 1 in order of name, and then {@value #INDEX_BITS} bits for its index in
 * the file. The granules depend on the snapshot, so a job that is only bound has none yet.
 */
public final class SwathCells implements SpaceGroups {
    public static final int MAX_GRANULES = 1 << 18;

    private static final int INDEX_BITS = 34;
    private static final long BYTES_PER_GRANULE = 128;

    /** Those of its cells that the job may visit lie in the times, and are about so many. */
    public record Granule(String name, TimeRange times, long cells) {}

    private final List<Granule> granules;
    private final String[] names;

    /** With these, a range of granules has a tight span if their names rise with time, as most do. */
    private final long[] leastStartFrom;

    private final long[] greatestEndUpTo;

    /** @param granules in order of name */
    public SwathCells(List<Granule> granules) {
        this.granules = List.copyOf(granules);
        names = granules.stream().map(Granule::name).toArray(String[]::new);
        leastStartFrom =
                granules.stream().mapToLong(each -> each.times().start()).toArray();
        greatestEndUpTo =
                granules.stream().mapToLong(each -> each.times().end()).toArray();
        for (int up = 1, down = names.length - 2; down >= 0; up++, down--) {
            greatestEndUpTo[up] = Math.max(greatestEndUpTo[up], greatestEndUpTo[up - 1]);
            leastStartFrom[down] = Math.min(leastStartFrom[down], leastStartFrom[down + 1]);
        }
    }

    public static void checkCount(int granules) {
        if (granules > MAX_GRANULES) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A result by cells may come from %,d granules at most. Narrow the job's 'time'.",
                    MAX_GRANULES);
        }
    }

    @Override
    public long first() {
        return 1L << INDEX_BITS;
    }

    @Override
    public long end() {
        return (1L + Math.max(1, names.length)) << INDEX_BITS;
    }

    /** A granule's first group. It is negative if the granule has no cell at the job's times. */
    public long firstGroupOf(String granule) {
        int place = Arrays.binarySearch(names, granule);
        return place < 0 ? -1 : (place + 1L) << INDEX_BITS;
    }

    public static long groupOf(long firstGroup, long indexInFile) {
        if (indexInFile >> INDEX_BITS != 0) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A result by cells cannot come from a granule of over 2^%d cells. Ingest it in parts.",
                    INDEX_BITS);
        }
        return firstGroup + indexInFile;
    }

    /** Whether any of a range of groups may have a cell at these times. */
    boolean mayTouch(long first, long end, TimeRange times) {
        return names.length > 0
                && leastStartFrom[placeOf(first)] < times.end()
                && greatestEndUpTo[placeOf(end - 1)] > times.start();
    }

    /** Where to halve a range of two groups or more: between granules, or else among the indexes that are likely in use. */
    long middleOf(long first, long end) {
        if (placeOf(first) < placeOf(end - 1)) {
            return (placeOf(first) + placeOf(end - 1) + 3L) / 2 << INDEX_BITS;
        }
        long start = first >> INDEX_BITS << INDEX_BITS;
        long cells = names.length == 0 ? 0 : granules.get(placeOf(first)).cells();
        long likelyEnd = Math.min(end, first + 1 < start + cells ? start + cells : first + 2 * (first - start + 1));
        return first + (likelyEnd - first) / 2;
    }

    private static int placeOf(long group) {
        return (int) (group >> INDEX_BITS) - 1;
    }

    @Override
    public long bytesHeld() {
        return Arrays.stream(names)
                .mapToLong(name -> BYTES_PER_GRANULE + name.length())
                .sum();
    }

    @Override
    public List<String> coordinates() {
        return List.of(ResultAxis.Cells.NAME);
    }

    @Override
    public List<ResultAxis> axes() {
        return List.of(new ResultAxis.Cells());
    }
}
