package org.trixel.disk;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tells the caller of a scan whether the scan missed the page cache and had to ask the disk. A node then reads ahead,
 * and steers other scans to the pieces that have just been read.
 */
public final class DiskWaits {
    private static final ScopedValue<AtomicBoolean> HAS_WAITED = ScopedValue.newInstance();

    private DiskWaits() {}

    /** Does the work on this thread. A few small reads do not count. */
    public static boolean happenDuring(Runnable work) {
        AtomicBoolean hasWaited = new AtomicBoolean();
        ScopedValue.where(HAS_WAITED, hasWaited).run(work);
        return hasWaited.get();
    }

    static void note() {
        if (HAS_WAITED.isBound()) {
            HAS_WAITED.get().set(true);
        }
    }
}
