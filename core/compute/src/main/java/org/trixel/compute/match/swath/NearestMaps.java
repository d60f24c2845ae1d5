package org.trixel.compute.match.swath;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.match.search.BruteForceNearest;
import org.trixel.compute.match.search.VicinitySearch;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * The {@code nearest} match between two swaths on the fast path: gives the {@link JoinMap} of each driving patch, among
 * one tile's patches of the partner. It asks the {@link JoinMaps} cache first, then a {@link BruteForceNearest}, and
 * leaves the rest to {@link SwathNearest}. A map covers all the patch's cells, whatever the job's time and region, so
 * that other jobs can use it.
 */
public final class NearestMaps {
    private final NearPatches patches;
    private final JoinMaps kept;
    private final Supplier<BruteForceNearest> bruteForce;
    private final Supplier<SwathNearest> general;

    public NearestMaps(Join join, long millimetres, List<Patch> partners) {
        TimeEligibility.Within within = (TimeEligibility.Within) join.eligibility();
        patches = new NearPatches(within, millimetres, partners);
        kept = new JoinMaps(within, millimetres);
        bruteForce = Suppliers.memoize(() -> new BruteForceNearest(within, millimetres));
        general = Suppliers.memoize(() -> new SwathNearest(join, millimetres, partners));
    }

    public NearPatches patches() {
        return patches;
    }

    /** Null if the partners lie in too many of the patches. */
    public @Nullable JoinMap mapOf(PointPatch driver, PointBuffer points, List<PointPatch> near) {
        return kept.of(driver, near, () -> JoinMap.of(search(driver, points, near), driver.cellCount(), near.size()));
    }

    private int[] search(PointPatch driver, PointBuffer points, List<PointPatch> near) {
        if (near.isEmpty()) {
            int[] none = new int[driver.cellCount()];
            Arrays.fill(none, VicinitySearch.NONE);
            return none;
        }
        int[] found = bruteForce.get().search(driver, points, near, patches.eligible(driver));
        if (found == null) {
            found = general.get().searchVicinity(driver, near, patches.eligible(driver));
        }
        int signs = 0;
        for (int cell = 0, count = driver.cellCount(); cell < count; cell++) {
            signs |= found[cell] - VicinitySearch.NONE;
        }
        if (signs < 0) {
            general.get().settle(driver, near, found);
        }
        return found;
    }
}
