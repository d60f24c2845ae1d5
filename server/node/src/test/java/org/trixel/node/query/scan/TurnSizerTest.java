package org.trixel.node.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnSizerTest {
    private static final Duration QUICK = Duration.ofNanos(100_000);

    @Test
    void turnsShrinkAsTheTilesRunOutSoThatCoresEndTogether() {
        List<Integer> turns = turnsOf(new TurnSizer(true, 8, false), 128, QUICK, 0);
        assertThat(turns).startsWith(2, 3);
        assertThat(turns.subList(1, turns.size())).isSortedAccordingTo(Comparator.reverseOrder());
        assertThat(turns.reversed().subList(0, 32)).containsOnly(1);
    }

    @Test
    void oneCoreTakesBothTilesOfALargeJobsCallInOneTurn() {
        assertThat(turnsOf(new TurnSizer(true, 1, false), 2, QUICK, 0)).containsExactly(2);
    }

    @Test
    void aTurnIsBoundedByTimeAndByMemory() {
        assertThat(turnsOf(new TurnSizer(true, 1, true), 9, Duration.ofMillis(1), 0))
                .containsExactly(1, 2, 2, 2, 2);
        assertThat(turnsOf(new TurnSizer(true, 1, true), 7, QUICK, 600_000)).containsExactly(1, 3, 3);
    }

    @Test
    void aLaneThatLacksMemoryInASharedTurnIsRunAgainOnceWithSingleTiles() {
        TurnSizer sizer = new TurnSizer(true, 1, false);
        sizer.begin(0);
        sizer.share();
        assertThat(sizer.stopSharing()).isTrue();
        assertThat(turnsOf(sizer, 5, QUICK, 0)).containsOnly(1);
        assertThat(sizer.stopSharing()).isFalse();
    }

    private static List<Integer> turnsOf(TurnSizer sizer, int tiles, Duration timeOfATile, long bytesOfATile) {
        List<Integer> turns = new ArrayList<>();
        for (int left = tiles; left > 0; left -= turns.getLast()) {
            sizer.begin(0);
            int taken = 1;
            for (; sizer.hasRoom(taken, left - taken, taken * bytesOfATile); taken++) {
                sizer.share();
            }
            sizer.tookTime(taken, timeOfATile.multipliedBy(taken));
            sizer.tookMemory(taken, taken * bytesOfATile);
            turns.add(taken);
        }
        return turns;
    }
}
