package org.trixel.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;

class SlownessJudgeTest implements SlownessJudge.Gauges {
    private static final Duration TICK = Duration.ofMillis(400);

    private DoubleSupplier underLoad = () -> 1;
    private DoubleSupplier onTrial = () -> underLoad.getAsDouble();
    private List<Double> neighbours = List.of(1.0, 1.2, 1.1, 9.0, 1.3);
    private Duration now = Duration.ZERO;
    private boolean isSlow;
    private double share = 1.0 / 6;
    private final SlownessJudge judge = new SlownessJudge(this, () -> now);

    @Override
    public double own() {
        return isSlow ? 0 : underLoad.getAsDouble();
    }

    @Override
    public double shareOfCores() {
        return share;
    }

    @Override
    public List<Double> neighbours() {
        return neighbours;
    }

    @Override
    public double trial() {
        return onTrial.getAsDouble();
    }

    private int changesWithin(Duration time) {
        int changes = 0;
        for (Duration end = now.plus(time); now.compareTo(end) < 0; now = now.plus(TICK)) {
            boolean wasSlow = isSlow;
            isSlow = judge.judge() > 0;
            changes += isSlow == wasSlow ? 0 : 1;
        }
        return changes;
    }

    @Test
    void aThrottledNodeIsSlowAtOnceAndUntilTheThrottleEnds() {
        underLoad = () -> 6;
        assertThat(changesWithin(TICK)).isOne();
        assertThat(changesWithin(Duration.ofHours(1))).isZero();
        underLoad = () -> 1;
        assertThat(changesWithin(Duration.ofSeconds(11))).isOne();
        assertThat(isSlow).isFalse();
    }

    @Test
    void aNodeWhoseOwnThreadsHoldItsScansUpIsNotSlow() {
        underLoad = () -> 12;
        share = 0.55;
        assertThat(changesWithin(Duration.ofMinutes(1))).isZero();
    }

    @Test
    void noNodeIsSlowIfAllAreOrNoneCanConfirmIt() {
        underLoad = () -> 12;
        neighbours = List.of(5.0, 7.0, 1.0, 9.0);
        assertThat(changesWithin(Duration.ofMinutes(1))).isZero();
        neighbours = List.of(1.0);
        assertThat(changesWithin(Duration.ofMinutes(1))).isZero();
    }

    @Test
    void aNodeThatWaversAboutTheThresholdChangesOnce() {
        Random random = new Random(1);
        underLoad = () -> 1.2 * random.nextDouble(2.2, 3.8);
        assertThat(changesWithin(Duration.ofHours(1))).isOne();
    }

    @Test
    void aNodeThatIsWellOnlyWhileItIsSparedIsTriedEverMoreSeldom() {
        underLoad = () -> 6;
        onTrial = () -> 1;
        var _ = changesWithin(Duration.ofMinutes(6));
        assertThat(changesWithin(Duration.ofHours(1))).isBetween(22, 24);
    }
}
