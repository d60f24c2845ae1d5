package org.trixel.storage.disk;

import java.util.concurrent.Executor;

/** Tells whoever runs a scan when it is about to wait for the disk, so that other work can have its core meanwhile. */
public final class DiskWaits {
    private static final ScopedValue<Executor> WAITER = ScopedValue.newInstance();

    private DiskWaits() {}

    /** Does the work on this thread. Each long read is handed to {@code waiter}, which must run it on this thread too. */
    public static void during(Runnable work, Executor waiter) {
        ScopedValue.where(WAITER, waiter).run(work);
    }

    public static void await(Runnable read) {
        WAITER.orElse(Runnable::run).execute(read);
    }
}
