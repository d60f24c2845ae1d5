package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.scheduler.Threads.LARGE;
import static org.trixel.node.scheduler.Threads.SMALL;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ScanParallelismTest {
    private final Threads threads = new Threads();
    private final ScanParallelism scanParallelism = new ScanParallelism(8);

    private record Request(Thread thread, AtomicInteger lanes) {}

    @AfterEach
    void stop() {
        threads.close();
    }

    @Test
    void usersGetLanesForTheirPartOfTheCores() {
        Request first = start("ann", LARGE, 8);
        Request second = start("ann", LARGE, 1);
        Request other = start("bob", LARGE, 4);
        Request small = start("ann", SMALL, 8);
        assertThat(Stream.of(first, second, other, small).map(request -> request.lanes.get()))
                .isEqualTo(List.of(8, 1, 4, 8));
    }

    @Test
    void aRequestTakesOverTheLanesOfOneThatEnds() {
        Request first = start("ann", LARGE, 8);
        Request second = start("ann", LARGE, 1);
        Threads.cancel(first.thread);
        Threads.until(() -> second.lanes.get() == 8);
    }

    @Test
    void lanesAreFreedHoweverTheyEnd() {
        scanParallelism.run(new JobShare("bob", LARGE), 100, () -> {});
        assertThatThrownBy(() -> scanParallelism.run(new JobShare("bob", LARGE), 100, () -> {
                    throw new IllegalStateException("broken");
                }))
                .hasMessage("broken");
        Threads.cancel(start("bob", LARGE, 8).thread);
        start("ann", LARGE, 8);
    }

    /** Returns once so many lanes run. */
    private Request start(String user, long cells, int expected) {
        AtomicInteger count = new AtomicInteger();
        Runnable lane = () -> {
            count.incrementAndGet();
            Threads.untilCancelled();
        };
        return new Request(
                threads.start(
                        () -> scanParallelism.run(new JobShare(user, cells), 100, lane), () -> count.get() >= expected),
                count);
    }
}
