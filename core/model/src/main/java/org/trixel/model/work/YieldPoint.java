package org.trixel.model.work;

import com.google.common.util.concurrent.Runnables;
import java.util.function.Supplier;
import org.trixel.model.error.TrixelException;

/**
 * Cooperative preemption and cancellation. Long computations call {@link #offer} now and then, and the node's CPU
 * scheduler, which installs its callback with {@link #during}, may block them there so that more urgent work gets the
 * core. Code that computes thus needs no reference to the scheduler.
 */
public final class YieldPoint {
    private static final Runnable NEVER = Runnables.doNothing();
    private static final ScopedValue<Runnable> OFFERS = ScopedValue.newInstance();

    private YieldPoint() {}

    /** Does the work on this thread. Each offer that it makes runs {@code onOffer}, which may block or throw. */
    public static void during(Runnable work, Runnable onOffer) {
        ScopedValue.where(OFFERS, onOffer).run(work);
    }

    /** As {@link #during}, but each offer first runs the callback that was installed already. */
    public static <T> T alsoDuring(Supplier<T> work, Runnable onOffer) {
        Runnable outer = OFFERS.orElse(NEVER);
        Runnable both = () -> {
            outer.run();
            onOffer.run();
        };
        return ScopedValue.where(OFFERS, both).call(work::get);
    }

    /**
     * Cheap. Call it about every millisecond, and while holding nothing that other scans wait for. Throws if the thread
     * has been interrupted.
     */
    public static void offer() {
        OFFERS.orElse(NEVER).run();
        if (Thread.currentThread().isInterrupted()) {
            throw TrixelException.interrupted();
        }
    }
}
