package org.trixel.cli.archive;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Collectors;

/**
 * Hands out an archive's files in order of time, in groups that are each one ingest. A group ends with a time bucket,
 * since two ingests into one bucket leave short patches for compaction to join.
 */
final class CommitGroups {
    private final Deque<InspectedFile> left;
    private final long bucketMillis;

    /** Granules stay in the order of their names, which is mostly that of time. */
    CommitGroups(List<InspectedFile> files, long bucketMillis) {
        this.bucketMillis = bucketMillis;
        left = files.stream()
                .sorted(Comparator.comparingLong(file -> file.steps().getMin()))
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    boolean hasNext() {
        return !left.isEmpty();
    }

    /** At least one file. Where files straddle every edge of a bucket, as monthly ones may, it ends at twice the size. */
    List<InspectedFile> next(long work) {
        List<InspectedFile> group = new ArrayList<>();
        long taken = 0;
        long lastBucket = Long.MIN_VALUE;
        for (InspectedFile file = left.peek(); file != null; file = left.peek()) {
            LongSummaryStatistics steps = file.steps();
            boolean beginsBucket = bucketOf(steps.getMin()) > lastBucket;
            boolean isLong = bucketOf(steps.getMax()) > bucketOf(steps.getMin());
            if (!group.isEmpty() && ((beginsBucket && taken >= work) || (isLong && taken / 2 >= work))) {
                break;
            }
            group.add(left.remove());
            taken += file.work();
            lastBucket = Math.max(lastBucket, bucketOf(steps.getMax()));
        }
        return group;
    }

    private long bucketOf(long time) {
        return Math.floorDiv(time, bucketMillis);
    }
}
