package org.trixel.compute.point;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.match.swath.JoinMap;
import org.trixel.compute.match.swath.NearestMaps;
import org.trixel.compute.task.RecentValues;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;
import org.trixel.piece.codec.BlockBuffer;

/**
 * The {@link PartnerLinker} for {@code nearest} between two swaths, which takes its links from {@link NearestMaps}. A
 * page is a patch of the partner, and there is only one step.
 */
final class NearestLinker implements PartnerLinker {
    private final NearestMaps maps;
    private final RecentValues<PointPatch, PartnerPage> pages;
    private final BlockBuffer buffer = new BlockBuffer();
    private List<PointPatch> near = List.of();

    @SuppressWarnings("NullAway.Init") // Set by link().
    private JoinMap map;

    NearestLinker(Job job, Join join, long millimetres, TileInput tile) {
        maps = new NearestMaps(join, millimetres, tile.partnersOf(join));
        long pageBytes = PartnerPage.bytesOf(join);
        pages = RecentValues.ofBytes(
                GridPages.CACHE_BYTES / Math.max(2, job.joins().size()), _ -> pageBytes);
    }

    @Override
    public @Nullable Linked link(PointPatch driver, PointBuffer points, int[] links) {
        List<PointPatch> candidates = maps.patches().of(driver);
        if (candidates == null) {
            return null;
        }
        JoinMap found = maps.mapOf(driver, points, candidates);
        if (found == null) {
            return null;
        }
        near = candidates;
        map = found;
        PointLoops.best().expand(map.starts(), map.partners(), driver.cellCount(), links);
        return new Linked(1 + map.patchCount(), map.lacksPartners());
    }

    @Override
    public int stepAt(long time) {
        return 0;
    }

    @Override
    public int stepOfAll(TimeRange times) {
        return 0;
    }

    @Override
    public PartnerPage page(int number, int step) {
        return pages.get(near.get(map.patch(number)), SwathPage::new);
    }

    private final class SwathPage extends PartnerPage {
        private final PointPatch patch;

        SwathPage(PointPatch patch) {
            this.patch = patch;
        }

        @Override
        void test(LayerCondition test, long[] present, long[] passed) {
            CellBitmaps.fill(present, patch.cellCount());
            if (test.rulesOut(patch)) {
                Arrays.fill(passed, 0);
            } else {
                test.narrow(patch.layer(test.layer(), buffer), 0, CellBitmaps.fill(passed, patch.cellCount()));
            }
        }

        @Override
        double[] decode(int layer) {
            double[] values = new double[patch.cellCount()];
            patch.layer(layer, buffer).decode(0, values);
            return values;
        }
    }
}
