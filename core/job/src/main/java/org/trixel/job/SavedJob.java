package org.trixel.job;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.trixel.job.group.CalendarPeriods;
import org.trixel.job.group.FixedPeriods;
import org.trixel.job.group.TimeGroups;
import org.trixel.model.time.TimeRange;

/**
 * A job whose result is to be stored as a dataset, which then reads as the job would as a {@link Stage}.
 *
 * @param fingerprint equal for jobs that differ only in their own and their stages' {@code time}
 */
public record SavedJob(Stage stage, String fingerprint) {
    /** Refuses a job that could be no stage, or whose range starts or ends inside a period. */
    public static SavedJob of(String dataset, Job job, String regionsGeoJson) {
        Hasher hasher = Hashing.sha256().newHasher();
        Map<String, Object> parts = withoutTime(job.spec());
        parts.put("with", Maps.transformValues(job.spec().stages(), SavedJob::withoutTime));
        add(List.of(parts, regionsGeoJson), hasher);
        SavedJob saved = new SavedJob(Stage.of(dataset, job), hasher.hash().toString());
        saved.checkWholePeriods(saved.range().start());
        return saved;
    }

    /** The job's own; {@link TimeRange#ALWAYS} if its driver is timeless. */
    public TimeRange range() {
        return stage.job().timeGroups().range();
    }

    /** @param origin the start of the first save's range, from which periods such as {@code 5d} count */
    public void checkWholePeriods(long origin) {
        TimeGroups periods = stage.job().timeGroups();
        if (!(periods instanceof CalendarPeriods || periods instanceof FixedPeriods)) {
            return;
        }
        TimeRange first = periods.stretchAround(range().start());
        boolean isInStep = periods instanceof CalendarPeriods || (range().start() - origin) % first.length() == 0;
        if (!isInStep || !first.span(periods.stretchAround(range().end() - 1)).equals(range())) {
            throw stage.job()
                    .spec()
                    .get("time")
                    .refusal(
                            "the range starts or ends inside a period, which would be saved as if it were whole. Give whole periods%s.",
                            periods instanceof FixedPeriods
                                    ? ", counted from "
                                            + stage.dataset()
                                                    .schema()
                                                    .calendar()
                                                    .format(origin)
                                    : "");
        }
    }

    private static Map<String, Object> withoutTime(JobSpec spec) {
        Map<String, Object> parts = spec.toMap();
        parts.remove("time");
        return parts;
    }

    /** The catalog keeps the result, so this must not change. */
    private static void add(Object part, Hasher hasher) {
        switch (part) {
            case Map<?, ?> members -> {
                hasher.putChar('{').putInt(members.size());
                new TreeMap<>(members).forEach((key, value) -> add(List.of(key, value), hasher));
            }
            case List<?> items -> {
                hasher.putChar('[').putInt(items.size());
                items.forEach(item -> add(item, hasher));
            }
            default -> hasher.putChar('"').putInt(part.toString().length()).putUnencodedChars(part.toString());
        }
    }
}
