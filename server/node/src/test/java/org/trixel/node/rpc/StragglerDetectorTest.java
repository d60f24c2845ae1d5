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
        assertThat(detector(9, 8, Duration.ofSeconds(1), false).isInTail(LONG)).isFalse();
        assertThat(detector(60, 59, Duration.ofSeconds(1), true).isInTail(LONG)).isFalse();
    }

    @Test
    void aBriefTaskIsHedgedWhenAloneOrBehindTheOthersButNotWhileAllAreSlow() {
        StragglerDetector detector = new StragglerDetector(Duration.ofSeconds(10), /* areBrief= */ true, () -> false);
        detector.started();
        assertThat(detector.isInTail(Duration.ofMillis(1070))).isFalse();
        assertThat(detector.isInTail(Duration.ofMillis(1090))).isTrue();

        detector.started();
        assertThat(detector.isInTail(LONG)).isFalse();

        detector.finishedIn(Duration.ofMillis(20));

        assertThat(detector.isInTail(Duration.ofMillis(110))).isFalse();
        assertThat(detector.isInTail(Duration.ofMillis(130))).isTrue();
    }

    @Test
    void briefTasksAreNotDoubledUnderOverload() {
        StragglerDetector detector = new StragglerDetector(Duration.ZERO, /* areBrief= */ true, () -> true);
        detector.started();
        assertThat(detector.isInTail(LONG)).isFalse();
    }

    private static StragglerDetector detector(int started, int finished, Duration each, boolean allAreSlow) {
        StragglerDetector detector = new StragglerDetector(LONG, /* areBrief= */ false, () -> allAreSlow);
        IntStream.range(0, started).forEach(_ -> detector.started());
        IntStream.range(0, finished).forEach(_ -> detector.finishedIn(each));
        return detector;
    }
}
