package org.trixel.compute;

/** Lets whoever runs a scan hold it still between two patches, so that more urgent work can have its core. */
public final class Pause {
    private static final Runnable NEVER = () -> {};
    private static final ScopedValue<Runnable> OFFERS = ScopedValue.newInstance();

    private Pause() {}

    /** Does the work on this thread. Each offer that it makes runs {@code onOffer}, which may block or throw. */
    public static void during(Runnable work, Runnable onOffer) {
        ScopedValue.where(OFFERS, onOffer).run(work);
    }

    /** Cheap. Call it about every millisecond, and while holding nothing that other scans wait for. */
    public static void offer() {
        OFFERS.orElse(NEVER).run();
    }
}
