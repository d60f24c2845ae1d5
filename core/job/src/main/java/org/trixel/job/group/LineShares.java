package org.trixel.job.group;

import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * A sparse matrix, stored by compressed rows: for each line (row or column) of a driving grid, the target lines that it
 * shares in, ascending, and its share in each. Immutable.
 */
final class LineShares {
    /** As it is kept, and while the matrix is built. */
    private static final long BYTES_PER_ENTRY = 16;

    private final int[] starts;
    private final int[] targets;
    private final double[] shares;

    /** Most chunks have all the targets, and each of their tiles asks. */
    private final IntSummaryStatistics linesInAll;

    private final int targetCount;

    LineShares(int lines, int targetCount, IntFunction<List<RegridMethod.Share>> sharesIn) {
        MemoryAccount.current().add(MemoryUse.NEW_GRID, BYTES_PER_ENTRY * 2 * (lines + targetCount));
        starts = new int[lines + 1];
        for (int target = 0; target < targetCount; target++) {
            YieldPoint.offer();
            sharesIn.apply(target).forEach(each -> starts[each.line() + 1]++);
        }
        for (int line = 0; line < lines; line++) {
            starts[line + 1] += starts[line];
        }
        targets = new int[starts[lines]];
        shares = new double[targets.length];
        int[] next = starts.clone();
        for (int target = 0; target < targetCount; target++) {
            YieldPoint.offer();
            for (RegridMethod.Share each : sharesIn.apply(target)) {
                targets[next[each.line()]] = target;
                shares[next[each.line()]++] = each.share();
            }
        }
        this.targetCount = targetCount;
        linesInAll = findLinesIn(0, targetCount);
    }

    /** A line's entries run from its start up to the next line's. */
    int start(int line) {
        return starts[line];
    }

    int target(int entry) {
        return targets[entry];
    }

    int[] targetsOf(int line) {
        return Arrays.copyOfRange(targets, starts[line], starts[line + 1]);
    }

    double share(int entry) {
        return shares[entry];
    }

    /** -1 if the line shares in none. */
    int firstTarget(int line) {
        return starts[line] == starts[line + 1] ? -1 : targets[starts[line]];
    }

    /** The first of a line's entries whose target is at least this one; otherwise the next line's start. */
    int entryFrom(int line, int target) {
        int found = Arrays.binarySearch(targets, starts[line], starts[line + 1], target);
        return found < 0 ? -found - 1 : found;
    }

    /** The lines that share in any of a range of targets. If there is none, it gives the first, so that they have a box. */
    IntSummaryStatistics linesIn(int firstTarget, int endTarget) {
        return firstTarget == 0 && endTarget == targetCount ? linesInAll : findLinesIn(firstTarget, endTarget);
    }

    private IntSummaryStatistics findLinesIn(int firstTarget, int endTarget) {
        IntSummaryStatistics lines = IntStream.range(0, starts.length - 1)
                .filter(line -> entryFrom(line, firstTarget) < entryFrom(line, endTarget))
                .summaryStatistics();
        return lines.getCount() == 0 ? IntStream.of(0).summaryStatistics() : lines;
    }

    long bytesHeld() {
        return (long) Integer.BYTES * starts.length + BYTES_PER_ENTRY * targets.length;
    }
}
