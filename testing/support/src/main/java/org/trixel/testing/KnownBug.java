package org.trixel.testing;

/** An expected failure, like {@code known_bug} in the end-to-end tests. A set-up that fails is not taken for the bug. */
public final class KnownBug {
    private KnownBug() {}

    /** Passes while the bug breaks the promise. Once that is kept, it fails until it is replaced by an assertion. */
    public static void breaks(String bug, String promise, boolean isKept) {
        if (isKept) {
            throw new AssertionError("%s seems fixed: %s. Assert that, and remove the known issue in README.md."
                    .formatted(bug, promise));
        }
    }
}
