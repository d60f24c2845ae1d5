package org.trixel.cli.dataset;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.model.time.Calendar;
import org.trixel.protocol.v1.MadeBy;

/**
 * One save of a job's result, as {@code dataset show} gives it. The components' names are the keys of the JSON answer.
 *
 * @param time the start and the end of the job's range, unless its driver is timeless
 */
record SaveView(String job, long snapshot, @Nullable List<String> time, boolean stale) {
    static SaveView of(MadeBy save, Calendar calendar) {
        List<String> ends = List.of(
                calendar.format(save.getTime().getStart()),
                calendar.format(save.getTime().getEnd()));
        return new SaveView(save.getJob(), save.getSnapshot(), save.hasTime() ? ends : null, save.getIsStale());
    }

    String describe() {
        return "%sfrom snapshot %d%s"
                .formatted(time == null ? "" : String.join(" to ", time) + ", ", snapshot, stale ? ", and stale" : "");
    }
}
