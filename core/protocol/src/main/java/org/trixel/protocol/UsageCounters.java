package org.trixel.protocol;

import java.util.function.LongBinaryOperator;
import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.Usage;

/**
 * Adds up a job's {@link Usage} counters: the bytes sent within and between sites, the tasks that were retried,
 * the bytes that were read, and the cells that were reused.
 */
public final class UsageCounters {
    private UsageCounters() {}

    public static Usage sum(Usage a, Usage b) {
        return Usage.newBuilder()
                .setCrossSite(sum(a.getCrossSite(), b.getCrossSite()))
                .setWithinSite(sum(a.getWithinSite(), b.getWithinSite()))
                .setRetriedTasks(a.getRetriedTasks() + b.getRetriedTasks())
                .setBytesRead(a.getBytesRead() + b.getBytesRead())
                .setCellsReused(a.getCellsReused() + b.getCellsReused())
                .setHasGaps(a.getHasGaps() || b.getHasGaps())
                .build();
    }

    /** Joins two counts of the same bytes, each of which may have missed some. */
    public static Usage max(Usage a, Usage b) {
        return a.toBuilder()
                .setCrossSite(max(a.getCrossSite(), b.getCrossSite()))
                .setWithinSite(max(a.getWithinSite(), b.getWithinSite()))
                .setRetriedTasks(Math.max(a.getRetriedTasks(), b.getRetriedTasks()))
                .setBytesRead(Math.max(a.getBytesRead(), b.getBytesRead()))
                .setCellsReused(Math.max(a.getCellsReused(), b.getCellsReused()))
                .build();
    }

    private static Traffic max(Traffic a, Traffic b) {
        return combine(a, b, Math::max);
    }

    public static long total(Traffic traffic) {
        return traffic.getRaw() + traffic.getHalo() + traffic.getPartial() + traffic.getResult() + traffic.getControl();
    }

    private static Traffic sum(Traffic a, Traffic b) {
        return combine(a, b, Long::sum);
    }

    /** Combines the counts of each kind. */
    public static Traffic combine(Traffic a, Traffic b, LongBinaryOperator counts) {
        return Traffic.newBuilder()
                .setRaw(counts.applyAsLong(a.getRaw(), b.getRaw()))
                .setHalo(counts.applyAsLong(a.getHalo(), b.getHalo()))
                .setPartial(counts.applyAsLong(a.getPartial(), b.getPartial()))
                .setResult(counts.applyAsLong(a.getResult(), b.getResult()))
                .setControl(counts.applyAsLong(a.getControl(), b.getControl()))
                .build();
    }
}
