package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;

/** For the tests of the README's known issues. Each states the right behaviour, and is expected to fall short of it. */
final class KnownIssue {
    private KnownIssue() {}

    /** Fails once the promise is kept, until this call is made a plain assertion and the README's entry is removed. */
    static void breaks(String promise, boolean isKept) {
        assertThat(isKept).as("A known issue seems to be fixed: %s", promise).isFalse();
    }
}
