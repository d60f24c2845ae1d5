package org.trixel.node.maintenance.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;

class ScanLoadTrackerTest {
    private Duration now = Duration.ZERO;
    private final ScanLoadTracker load = new ScanLoadTracker(() -> now);

    @Test
    void halfIsForgottenInEachHalfLife() {
        load.add(tile(0), 8);
        now = ScanLoadTracker.HALF_LIFE;
        load.add(tile(0), 2);
        now = ScanLoadTracker.HALF_LIFE.multipliedBy(2);

        assertThat(load.byTile().get(tile(0))).isCloseTo(3, within(1e-9));
        assertThat(load.totalSeconds()).isEqualTo(10);
    }

    @Test
    void aScanOfAHugeArchiveLosesNeitherTheBusyTileNorTheTotal() {
        load.add(tile(0), 5);
        for (int cold = 1; cold <= 100_000; cold++) {
            load.add(tile(cold), 0.01);
        }

        assertThat(load.byTile())
                .hasSizeLessThanOrEqualTo(ScanLoadTracker.MAX_TILES)
                .containsEntry(tile(0), 5.0);
        double remembered =
                load.byTile().values().stream().mapToDouble(Double::doubleValue).sum();
        assertThat(remembered + load.ofOtherTiles()).isCloseTo(1005, within(1e-6));
    }

    private static Tile tile(long start) {
        return new Tile(new Trixel(8), new TimeRange(start, start + 1));
    }
}
