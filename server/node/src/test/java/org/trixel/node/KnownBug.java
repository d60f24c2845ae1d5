package org.trixel.node;

import static org.assertj.core.api.Assertions.assertThat;

/** An expected failure, like {@code known_bug} in the end-to-end tests. A set-up that fails is not taken for the bug. */
public final class KnownBug {
    private KnownBug() {}

    /** Passes while the bug breaks the promise. Once that is kept, it fails until it is replaced by an assertion. */
    public static void breaks(String number, String promise, boolean isKept) {
        assertThat(isKept)
                .withFailMessage(
                        "%s seems fixed: %s. Assert that, and remove the known issue in README.md.", number, promise)
                .isFalse();
    }
}
