package org.trixel.disk;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The system calls that are waiting for a disk now, so that a watchdog can see one that never returns. Thread-safe. */
public final class DiskCalls {
    /** Equal only to itself. */
    public static final class Call {
        private final String what;
        private final long bytes;

        private Call(String what, long bytes) {
            this.what = what;
            this.bytes = bytes;
        }

        /** Such as "read". */
        public String what() {
            return what;
        }

        public long bytes() {
            return bytes;
        }
    }

    public interface Action {
        void run() throws IOException;
    }

    private final Set<Call> underWay = ConcurrentHashMap.newKeySet();

    /** @param action one call that moves so many bytes. Several slow ones would look like one that hangs. */
    public void run(String what, long bytes, Action action) throws IOException {
        Call call = begin(what, bytes);
        try {
            action.run();
        } finally {
            end(call);
        }
    }

    Call begin(String what, long bytes) {
        Call call = new Call(what, bytes);
        underWay.add(call);
        return call;
    }

    void end(Call call) {
        underWay.remove(call);
    }

    public List<Call> underWay() {
        return List.copyOf(underWay);
    }
}
