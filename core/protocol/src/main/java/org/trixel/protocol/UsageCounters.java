package org.trixel.protocol;

import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.Usage;

/**
 * Adds up the {@link Usage} counters that ride back on a job's replies: the bytes sent within and between sites, and
 * the tasks that were retried.
 */
public final class UsageCounters {
    private UsageCounters() {}

    public static Usage sum(Usage a, Usage b) {
        return Usage.newBuilder()
                .setCrossSite(sum(a.getCrossSite(), b.getCrossSite()))
                .setWithinSite(sum(a.getWithinSite(), b.getWithinSite()))
                .setRetriedTasks(a.getRetriedTasks() + b.getRetriedTasks())
                .build();
    }

    public static long total(Traffic traffic) {
        return traffic.getRaw() + traffic.getHalo() + traffic.getPartial() + traffic.getResult() + traffic.getControl();
    }

    private static Traffic sum(Traffic a, Traffic b) {
        return Traffic.newBuilder()
                .setRaw(a.getRaw() + b.getRaw())
                .setHalo(a.getHalo() + b.getHalo())
                .setPartial(a.getPartial() + b.getPartial())
                .setResult(a.getResult() + b.getResult())
                .setControl(a.getControl() + b.getControl())
                .build();
    }
}
