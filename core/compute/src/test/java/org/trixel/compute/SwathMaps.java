package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.match.search.BruteForceNearest;
import org.trixel.compute.match.search.VicinitySearch;
import org.trixel.compute.match.swath.JoinMap;
import org.trixel.compute.match.swath.NearestMaps;
import org.trixel.compute.point.PointScanner;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.TimeEligibility;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/** Compares the quick ways to a swath's nearest partners with the plain matcher, for every cell. */
final class SwathMaps {
    private final Job job;
    private final int[] layers;
    private final PointPatch driver;
    private final List<PointPatch> near;
    private final int[] cells;
    private final double[][] expected;
    private final int unmatched;

    private SwathMaps(Job job, PointPatch driver, List<PointPatch> near, JoinMatcher plain) {
        this.job = job;
        this.layers = job.joins().getFirst().layers();
        this.driver = driver;
        this.near = near;
        cells = IntStream.range(0, driver.cellCount())
                .filter(cell -> job.time().contains(driver.time(0, cell))
                        && job.region().contains(driver.latitude(cell), driver.longitude(cell)))
                .toArray();
        expected = new double[layers.length][cells.length];
        unmatched = plain.partnersOf(driver).gather(0, cells, cells.length, expected);
    }

    /** Does nothing for other joins. */
    static void check(Job job, TileInput input, JoinMatcher plain) {
        Join join = job.joins().getFirst();
        if (!(join.match() instanceof Match.Nearest(long millimetres)) || !PointScanner.canScan(job)) {
            return;
        }
        NearestMaps maps = new NearestMaps(join, millimetres, input.partnersOf(join));
        BruteForceNearest bruteForce = new BruteForceNearest((TimeEligibility.Within) join.eligibility(), millimetres);
        PointBuffer points = new PointBuffer();
        for (Patch patch : input.driving()) {
            PointPatch driver = (PointPatch) patch;
            List<PointPatch> near = maps.patches().of(driver);
            if (near != null) {
                driver.locate(points);
                SwathMaps comparison = new SwathMaps(job, driver, near, plain);
                Optional.ofNullable(maps.mapOf(driver, points, near)).ifPresent(comparison::check);
                if (!near.isEmpty()) {
                    Optional.ofNullable(bruteForce.search(
                                    driver, points, near, maps.patches().eligible(driver)))
                            .ifPresent(comparison::check);
                }
            }
        }
    }

    private void check(JoinMap map) {
        int[] links = new int[Patch.MAX_CELLS];
        for (int cell = 0, run = 0; cell < driver.cellCount(); cell++) {
            run += (int) (map.starts()[cell / Long.SIZE] >>> cell) & 1;
            links[cell] = map.partners()[run];
        }
        assertThat(map.lacksPartners() || unmatched == 0).isTrue();
        check(Arrays.stream(links, 0, driver.cellCount())
                .map(link -> link == 0
                        ? VicinitySearch.NONE
                        : map.patch(link / Patch.MAX_CELLS) * Patch.MAX_CELLS + link % Patch.MAX_CELLS)
                .toArray());
    }

    private void check(int[] found) {
        long none = Arrays.stream(cells)
                .filter(cell -> found[cell] == VicinitySearch.NONE)
                .count();
        long open = Arrays.stream(cells)
                .filter(cell -> found[cell] == VicinitySearch.OPEN)
                .count();
        assertThat((long) unmatched).isBetween(none, none + open);
        for (int k = 0; k < layers.length; k++) {
            int layer = layers[k];
            Map<Integer, double[]> decoded = new HashMap<>();
            double[] values = expected[k].clone();
            for (int i = 0; i < cells.length; i++) {
                int origin = found[cells[i]];
                if (origin >= 0) {
                    values[i] = decoded.computeIfAbsent(origin / Patch.MAX_CELLS, patch -> decode(patch, layer))[
                            origin % Patch.MAX_CELLS];
                } else if (origin == VicinitySearch.NONE) {
                    values[i] = Double.NaN;
                }
            }
            assertThat(Arrays.mismatch(values, expected[k]))
                    .as(job.layout(0).jobText())
                    .isEqualTo(-1);
        }
    }

    private double[] decode(int patch, int layer) {
        double[] values = new double[Patch.MAX_CELLS];
        near.get(patch).layer(layer).decode(0, values);
        return values;
    }
}
