package org.trixel.disk;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The system calls that are waiting for one disk now, so that a watchdog can see one that never returns. Thread-safe. */
public final class DiskCalls {
    /** Ten seconds or more. Looks are counted, not timed, so that a paused or starved process does not blame its disk. */
    public static final int MAX_LOOKS = 20;

    public static final Duration LOOK_PAUSE = Duration.ofMillis(500);

    /** A large sync gets longer, as on a disk that writes a megabyte a second. */
    private static final int BYTES_PER_LOOK = 512 << 10;

    /** Equal only to itself. */
    private static final class Call {
        private final String what;
        private final long bytes;

        private Call(String what, long bytes) {
            this.what = what;
            this.bytes = bytes;
        }
    }

    public interface Action {
        void run() throws IOException;
    }

    interface Work<T> {
        T run() throws IOException;
    }

    /** Runs as part of each call. Tests put faults here. */
    interface Prelude {
        void run(String what) throws IOException;
    }

    private final Set<Call> underWay = ConcurrentHashMap.newKeySet();
    private final Prelude prelude;
    private Map<Call, Integer> looks = Map.of();

    public DiskCalls() {
        this(_ -> {});
    }

    DiskCalls(Prelude prelude) {
        this.prelude = prelude;
    }

    /**
     * @param what such as "read"
     * @param action one call that moves so many bytes. Several slow ones would look like one that hangs.
     */
    public void run(String what, long bytes, Action action) throws IOException {
        var _ = call(what, bytes, () -> {
            action.run();
            return true;
        });
    }

    <T> T call(String what, long bytes, Work<T> work) throws IOException {
        Call call = new Call(what, bytes);
        underWay.add(call);
        try {
            prelude.run(what);
            return work.run();
        } finally {
            underWay.remove(call);
        }
    }

    /** Says which call hangs, if one does. For one thread, to call after each {@link #LOOK_PAUSE}. Never blocks. */
    public Optional<String> look() {
        Map<Call, Integer> next = new HashMap<>();
        underWay.forEach(call -> next.put(call, looks.getOrDefault(call, 0) + 1));
        looks = next;
        return next.entrySet().stream()
                .filter(seen -> seen.getValue() > MAX_LOOKS + seen.getKey().bytes / BYTES_PER_LOOK)
                .findAny()
                .map(seen -> "a %s hangs".formatted(seen.getKey().what));
    }

    boolean areAllDone() {
        return underWay.isEmpty();
    }
}
