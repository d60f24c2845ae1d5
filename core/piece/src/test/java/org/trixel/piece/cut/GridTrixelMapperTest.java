package org.trixel.piece.cut;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;

/** The map's short cuts must give each cell just what the rules give it when they are asked about that cell alone. */
class GridTrixelMapperTest {
    private record Share(long trixel, boolean isInside, int cell) {}

    @Test
    void itAgreesWithTheRulesForEachCell() {
        Random random = new Random(1);
        List<RectilinearGrid> grids = List.of(
                Scenario.globe(2, 3),
                Scenario.globe(60, 120),
                new RectilinearGrid(axis(-90, 2.5, 73), axis(-180, 2.5, 144)),
                new RectilinearGrid(axis(-2.95, 0.1, 60), axis(41.05, 0.1, 80)),
                new RectilinearGrid(axis(44.999, 0.00005, 40), axis(-0.002, 0.00005, 80)),
                new RectilinearGrid(uneven(random, 60, 90), uneven(random, 90, 180)));
        for (RectilinearGrid grid : grids) {
            for (int kilometres : new int[] {0, 30, 700, 11_000}) {
                HaloRule rule = new HaloRule(new Halo(kilometres * 1_000_000L, 0));
                int level = random.nextInt(kilometres > 1000 ? 1 : 3);
                assertThat(mapped(grid, rule, level).equals(cellByCell(grid, rule, level)))
                        .as("grid %d, %d km, level %d", grids.indexOf(grid), kilometres, level)
                        .isTrue();
            }
        }
    }

    private static Set<Share> mapped(RectilinearGrid grid, HaloRule rule, int level) {
        Set<Share> shares = new HashSet<>();
        for (PatchSelection selection : new GridTrixelMapper(grid, rule, level)
                .select(
                        new BandPart(new SourceBand(0, grid.rows()), 0, grid.columns(), 0, grid.columns()),
                        made -> made)) {
            for (int cell : selection.indexes(0, new int[selection.shape().cellCount()])) {
                shares.add(new Share(selection.trixel().id(), selection.isInside(), cell));
            }
        }
        return shares;
    }

    private static Set<Share> cellByCell(RectilinearGrid grid, HaloRule rule, int level) {
        Set<Share> shares = new HashSet<>();
        HtmLocator locator = new HtmLocator(level);
        List<Trixel> trixels = Trixel.all(level);
        for (int cell = 0; cell < grid.rows() * grid.columns(); cell++) {
            int row = cell / grid.columns();
            int column = cell % grid.columns();
            long owner = locator.idOf(grid.latitude(row), grid.longitude(column));
            for (Trixel trixel : trixels) {
                if (trixel.id() == owner || rule.reaches(trixel, grid, row, column)) {
                    shares.add(new Share(trixel.id(), trixel.id() == owner, cell));
                }
            }
        }
        return shares;
    }

    private static int[] axis(double first, double step, int count) {
        return IntStream.range(0, count)
                .map(index -> (int) Math.rint((first + index * step) * 1e6))
                .toArray();
    }

    /** Its widest gap is the seam, as a grid's must be. */
    private static int[] uneven(Random random, int count, int degrees) {
        return random.ints(count, -degrees * 800_000, degrees * 800_000)
                .distinct()
                .sorted()
                .toArray();
    }
}
