package org.trixel.compute.cell;

import java.util.Arrays;
import org.trixel.compute.TileInput;
import org.trixel.compute.match.Matcher;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.Geometry;
import org.trixel.storage.piece.Patch;

/** The {@code cell} match: the partner cell whose extent holds the driving centre, at the closest eligible step. */
public final class CellMatcher implements Matcher {
    private final Join join;
    private final int[] layers;
    private final PartnerGrid partner;
    private final boolean cellsHaveOwnTimes;
    private final int[] partnerSteps = new int[Patch.MAX_CELLS];

    public CellMatcher(Job job, Join join, TileInput input) {
        this.join = join;
        layers = join.layers();
        partner = new PartnerGrid(job, join, input);
        cellsHaveOwnTimes = job.driver().schema().geometry() instanceof Geometry.Swath;
    }

    @Override
    public Partners partnersOf(Patch driver) {
        CellMap map = CellMap.of(join, driver);
        return (step, cells, count, values) -> {
            chooseSteps(driver, step, cells, count);
            for (int k = 0; k < layers.length; k++) {
                for (int i = 0; i < count; i++) {
                    values[k][i] = map.value(partner, layers[k], partnerSteps[i], cells[i]);
                }
            }
            int unmatched = 0;
            for (int i = 0; i < count; i++) {
                unmatched += map.isMatched(cells[i], partnerSteps[i]) ? 0 : 1;
            }
            return unmatched;
        };
    }

    private void chooseSteps(Patch driver, int step, int[] cells, int count) {
        if (!cellsHaveOwnTimes) {
            Arrays.fill(partnerSteps, 0, count, partner.stepAt(driver.time(step, 0)));
            return;
        }
        long lastTime = 0;
        for (int i = 0; i < count; i++) {
            long time = driver.time(step, cells[i]);
            partnerSteps[i] = i > 0 && time == lastTime ? partnerSteps[i - 1] : partner.stepAt(time);
            lastTime = time;
        }
    }
}
