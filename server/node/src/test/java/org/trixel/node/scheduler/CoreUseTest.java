package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CoreUseTest {
    private static final long MILLISECOND = 1_000_000;

    private long now;
    private final CoreUse use = new CoreUse(() -> now);

    private void work(int slices, long heldMillis, long runMillis) {
        for (int slice = 0; slice < slices; slice++) {
            now += heldMillis * MILLISECOND;
            use.add(heldMillis * MILLISECOND, runMillis * MILLISECOND);
        }
    }

    @Test
    void aLastingLossOfTheCoreCountsAndOneLongPauseDoesNot() {
        work(3000, 1, 1);
        work(1, 5000, 1);
        assertThat(use.slowness()).isOne();
        work(6, 200, 33);
        assertThat(use.slowness()).isBetween(6.0, 6.1);
    }

    @Test
    void anIdleNodeCannotTell() {
        work(100, 6, 1);
        assertThat(use.slowness()).isZero();
        work(1000, 6, 1);
        now += 60_000 * MILLISECOND;
        assertThat(use.slowness()).isZero();
        work(100, 1, 1);
        assertThat(use.slowness()).isZero();
    }
}
