package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;

class DiskTurnsTest {
    @Test
    @Timeout(60)
    void largeJobsYieldToASmallOneButAreNotStarvedByIt() {
        DiskTurns turns = new DiskTurns(1);
        JobShare small = new JobShare("user", 1);
        assertThat(turns.turns()).isEqualTo(4);
        assertThat(turns.during(small, turns::turns)).isZero();
        assertThat(turns.turns()).isEqualTo(2);
        assertThat(turns.<String>during(small, () -> turns.during(new JobShare("user", Long.MAX_VALUE), () -> "read")))
                .isEqualTo("read");
    }

    @Test
    @Timeout(60)
    void aWaitForATurnIsProgress() {
        DiskTurns turns = new DiskTurns(1);
        JobShare large = new JobShare("user", Long.MAX_VALUE);

        assertThat(turns.<Long>during(new JobShare("user", 1), () -> turns.during(large, large::steps)))
                .isPositive();
    }

    @Test
    @Timeout(60)
    void readsThatHangHoldUpLargeJobsForAWhileAndSmallOnesNotAtAll() {
        DiskTurns turns = new DiskTurns(1);
        JobShare large = new JobShare("user", 10_000_000_000L);
        Semaphore begun = new Semaphore(0);
        Stopwatch taken = new Stopwatch();
        try (TaskGroup scans = new TaskGroup(Integer.MAX_VALUE)) {
            IntStream.range(0, 1000)
                    .forEach(_ -> scans.start(() -> turns.during(large, () -> {
                        begun.release();
                        InterruptibleWaits.sleep(Duration.ofDays(1));
                        return true;
                    })));
            InterruptibleWaits.acquire(begun, 4);
            assertThat(turns.during(new JobShare("user", 1), () -> "read")).isEqualTo("read");

            InterruptibleWaits.acquire(begun, 2);
            assertThat(taken.elapsed()).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
        }
    }
}
