package org.trixel.piece.simd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class VectorKernelsTest {
    private volatile boolean isCompiled;

    @SuppressWarnings("UnusedVariable") // Only written, so that the JIT cannot leave the allocation out.
    private volatile Object garbage = "";

    @Test
    @Timeout(60)
    void vectorisedLoopsTakeOverOnlyOnceTheyAllocateNothing() throws InterruptedException {
        assumeTrue(VectorModule.isUsable(), "This processor has no wide vectors");
        CountDownLatch runs = new CountDownLatch(200);
        VectorKernels<String> kernels = new VectorKernels<>("plain", () -> "vectorised", _ -> () -> {
            if (!isCompiled) {
                garbage = new Object();
                runs.countDown();
            }
        });
        for (int use = 0; use < 10_000; use++) {
            kernels.best();
        }
        runs.await();
        assertThat(kernels.best()).isEqualTo("plain");
        isCompiled = true;
        while (!kernels.best().equals("vectorised")) {
            Thread.sleep(1);
        }
    }

    @Test
    void theTallySaysHowTheWarmUpsEnded() {
        WarmUpTally tally = new WarmUpTally();
        assertThat(tally.use()).isEqualTo(VectorUse.NOT_NEEDED_YET);
        tally.noteStart();
        assertThat(tally.use()).isEqualTo(VectorUse.WARMING_UP);
        tally.noteFailure("of a test");
        assertThat(tally.use()).isEqualTo(VectorUse.UNAVAILABLE);
        tally.noteStart();
        assertThat(tally.use()).isEqualTo(VectorUse.WARMING_UP);
        tally.noteSuccess();
        assertThat(tally.use()).isEqualTo(VectorUse.PARTLY_IN_USE);
    }
}
