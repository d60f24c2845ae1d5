package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StragglerDetectorTest {
    private static final Duration LONG = Duration.ofHours(1);

    @Test
    void theLastTenthIsInTheTailOnceItLagsByAQuarter() {
        StragglerDetector detector = detector(60, 54, Duration.ofSeconds(2), false);
        assertThat(detector.isInTail(Duration.ofMillis(2400))).isFalse();
        assertThat(detector.isInTail(Duration.ofMillis(2600))).isTrue();
        assertThat(detector.isLate(Duration.ofMillis(2600))).isFalse();
    }

    @Test
    void aMomentIsNoLag() {
        assertThat(detector(60, 59, Duration.ofMillis(10), false).isInTail(Duration.ofMillis(200)))
                .isFalse();
    }

    @Test
    void workIsNotDoubledForManyTasksOrFewOrUnderOverload() {
        assertThat(detector(60, 53, Duration.ofSeconds(1), false).isInTail(LONG))
                .isFalse();
        assertThat(detector(19, 18, Duration.ofSeconds(1), false).isInTail(LONG))
                .isFalse();
        assertThat(detector(60, 59, Duration.ofSeconds(1), true).isInTail(LONG)).isFalse();
    }

    @Test
    void oneOfAFewUrgentTasksIsInTheTailOnceItLagsBehindTheOthersAndItsOwnShare() {
        StragglerDetector detector = new StragglerDetector(Duration.ofSeconds(10)).urgentIf(true);
        detector.started();
        detector.started();
        assertThat(detector.isInTail(Duration.ofMillis(750))).isFalse();
        assertThat(detector.isInTail(Duration.ofMillis(850))).isTrue();

        detector.finishedIn(Duration.ofSeconds(1));

        assertThat(detector.isInTail(Duration.ofMillis(1250))).isFalse();
        assertThat(detector.isInTail(Duration.ofMillis(1350))).isTrue();
    }

    private static StragglerDetector detector(int started, int finished, Duration each, boolean allAreSlow) {
        StragglerDetector detector = new StragglerDetector(LONG, () -> allAreSlow);
        IntStream.range(0, started).forEach(_ -> detector.started());
        IntStream.range(0, finished).forEach(_ -> detector.finishedIn(each));
        return detector;
    }
}
