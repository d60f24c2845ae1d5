package org.trixel.protocol.rpc;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Times the stages of one piece of work, so that its log line can say where it waited. Thread-safe. */
public final class StageTimer {
    private final Stopwatch whole = new Stopwatch();
    private final Stopwatch stage = new Stopwatch();
    private final Map<String, Duration> stages = new LinkedHashMap<>();

    /** A stage that is repeated gets the sum of its times. */
    public synchronized void ended(String name) {
        stages.merge(name, stage.elapsed(), Duration::plus);
        stage.restart();
    }

    public boolean hasTakenOver(Duration time) {
        return whole.elapsed().compareTo(time) > 0;
    }

    /** Such as "950 ms (cutting 700, commit 250)". */
    @Override
    public synchronized String toString() {
        return stages.entrySet().stream()
                .map(each -> each.getKey() + " " + each.getValue().toMillis())
                .collect(Collectors.joining(", ", whole.elapsed().toMillis() + " ms (", ")"));
    }
}
