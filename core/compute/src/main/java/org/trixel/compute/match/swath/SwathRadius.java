package org.trixel.compute.match.swath;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.match.reduce.PartnerTotals;
import org.trixel.compute.match.search.BruteForceRadius;
import org.trixel.compute.match.search.CellGroup;
import org.trixel.compute.task.RecentValues;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * The {@link JoinMatcher} for {@code radius} between two swaths. It tries a {@link BruteForceRadius} for each driving
 * patch, and falls back on {@link SwathReducer} if that declines.
 */
public final class SwathRadius implements JoinMatcher {
    /** A brute-force search takes a whole patch, so it pays only if at least one in so many cells is asked for. */
    private static final int MIN_SHARE = 8;

    private final Reduce reduce;
    private final int[] layers;
    private final NearPatches patches;
    private final BruteForceRadius bruteForce;
    private final Supplier<JoinMatcher> general;
    private final PointBuffer points = new PointBuffer();
    private final RecentValues<PointPatch, double[][]> decoded;

    public SwathRadius(Join join, Match.Radius match, List<Patch> partners) {
        TimeEligibility.Within within = (TimeEligibility.Within) join.eligibility();
        reduce = match.reduce();
        layers = join.layers();
        patches = new NearPatches(within, match.millimetres(), partners);
        bruteForce = new BruteForceRadius(within, match.millimetres());
        general = Suppliers.memoize(() -> SwathReducer.ofRadius(join, match, partners));
        decoded = RecentValues.ofBytes(4 << 20, values -> 200 + SwathNearest.bytesOf(values));
    }

    @Override
    public Partners partnersOf(Patch driver) {
        return (step, cells, count, values) -> {
            PartnerTotals totals =
                    count * MIN_SHARE < driver.cellCount() ? null : reduceByBruteForce((PointPatch) driver);
            if (totals == null) {
                return general.get().partnersOf(driver).gather(step, cells, count, values);
            }
            int unmatched = 0;
            for (int i = 0; i < count; i++) {
                unmatched += totals.finish(cells[i], values, i) ? 0 : 1;
            }
            return unmatched;
        };
    }

    /** The totals of every cell of the patch, or null if the brute-force search declines. */
    private @Nullable PartnerTotals reduceByBruteForce(PointPatch driver) {
        List<PointPatch> near = patches.of(driver);
        if (near == null) {
            return null;
        }
        PartnerTotals totals = new PartnerTotals(reduce, layers.length, driver.cellCount());
        if (near.isEmpty()) {
            return totals;
        }
        MemoryAccount.current()
                .raiseTo(
                        MemoryUse.SEARCH,
                        (long) Double.BYTES
                                * layers.length
                                * near.stream().mapToLong(Patch::cellCount).sum());
        double[][][] values = new double[near.size()][][];
        driver.locate(points);
        boolean isDone =
                bruteForce.search(driver, points, near, patches.eligible(driver), (patch, cell, from, queries) -> {
                    if (values[patch] == null) {
                        values[patch] = decoded.get(near.get(patch), this::decode);
                    }
                    for (int rest = queries; rest != 0; rest &= rest - 1) {
                        totals.add(from + Integer.numberOfTrailingZeros(rest), values[patch], cell, cell + 1);
                    }
                });
        return isDone ? totals : null;
    }

    private double[][] decode(PointPatch patch) {
        return Arrays.stream(layers)
                .mapToObj(CellGroup.ofSwath(List.of(patch))::values)
                .toArray(double[][]::new);
    }
}
