package org.trixel.piece.cut;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;

/** Halos are checked from the side of a job: by trying driving cells, with none of the geometry that cut them. */
@PropertyDefaults(tries = 100, shrinking = ShrinkingMode.OFF)
class HaloPropertiesTest {
    private static final int POLE = 90_000_000;
    private static final int TRIALS = 4000;

    private record Miss(Cell partner, int latitude, int longitude, long time) {}

    @Property
    void theTileOfADriverHasEveryPartnerInReach(@ForAll long seed) {
        Scenario scenario = Scenario.random(seed);
        assertThat(misses(scenario, scenario.dataset().halo(), new Random(seed)).stream()
                        .limit(3))
                .isEmpty();
    }

    @Example
    void theSearchForMissesNoticesANarrowedHalo() {
        Scenario narrow = Scenario.random(1).withHalo(Halo.NONE);
        assertThat(misses(narrow, new Halo(1_500_000_000, 0), new Random(1))).isNotEmpty();
        assertThat(misses(narrow, new Halo(0, 7 * Calendar.HOUR_MILLIS), new Random(1)))
                .isNotEmpty();
    }

    @Property(tries = 60)
    void supplementsHoldJustTheHaloOfAWiderCut(@ForAll long seed) {
        Scenario wide = Scenario.random(seed);
        List<Batch> narrow = wide.withHalo(Halo.NONE).cut();
        Map<Tile, List<Cell>> halos = wide.storedCells(patch -> !patch.isOwned());
        List<Tile> targets = new ArrayList<>(new TreeSet<>(halos.keySet()));
        targets.removeIf(wide::isSecondCopy);
        Collections.shuffle(targets, new Random(seed));
        for (Tile target : targets.subList(0, Math.min(8, targets.size()))) {
            byte[] supplement = gather(narrow, wide, target);
            Piece.verify(supplement);
            assertThat(Cell.of(supplement, wide.dataset(), Patch::isOwned)).isEmpty();
            CutterPropertiesTest.assertSameCells(
                    Cell.of(supplement, wide.dataset(), _ -> true), requireNonNull(halos.get(target)));
        }
    }

    /** Has cells 22 cm north of the equator, which are within rounding of the southern trixels. */
    @Example
    void supplementsAgreeOnCellsThatOnlyJustReach() {
        supplementsHoldJustTheHaloOfAWiderCut(-1433805);
    }

    /** Has cells 90 degrees wide, whose corners lie in the bounds of trixels that they do not touch. */
    @Example
    void supplementsAgreeOnVeryLargeCells() {
        supplementsHoldJustTheHaloOfAWiderCut(-25707);
    }

    private static byte[] gather(List<Batch> batches, Scenario wide, Tile target) {
        Dataset dataset = wide.dataset();
        List<byte[]> supplements = new ArrayList<>();
        for (Batch batch : batches) {
            batch.pieces().forEach((source, piece) -> {
                boolean isNearInTime = batch.ownedTimes().stream()
                        .anyMatch(owned -> owned.period().equals(source.period())
                                && owned.mayReach(target.period(), dataset.halo()));
                if (isNearInTime
                        && !source.equals(target)
                        && HaloSupplements.neighbours(dataset, target.trixel(), dataset.halo())
                                .contains(source.trixel())) {
                    HaloSupplements.extract(
                                    Piece.open(PieceBytes.of(piece)), dataset, target, dataset.halo(), wide.tiling())
                            .ifPresent(supplements::add);
                }
            });
        }
        return HaloSupplements.join(supplements);
    }

    private static List<Miss> misses(Scenario scenario, Halo reach, Random random) {
        Map<Tile, Set<Cell>> stored = new HashMap<>();
        scenario.storedCells(_ -> true).forEach((tile, cells) -> stored.put(tile, new HashSet<>(cells)));
        List<Cell> cells = scenario.cells();
        List<Miss> misses = new ArrayList<>();
        for (int trial = 0; trial < TRIALS && !cells.isEmpty(); trial++) {
            Cell partner = cells.get(random.nextInt(cells.size()));
            int[] place = scenario.dataset().schema().geometry() instanceof RectilinearGrid grid && random.nextBoolean()
                    ? placeInExtent(GridExtents.of(grid), partner, random)
                    : placeInReach(partner, reach.millimetres(), random);
            boolean byBounds = partner.unit() instanceof IngestUnit.Step step
                    && step.bounds().length() > 0
                    && random.nextBoolean();
            long time = timeInReach(partner, byBounds, reach.millis(), random);
            Tile tile = scenario.tileOf(place[0], place[1], time);
            Tile read = byBounds && scenario.isLong(partner) ? Tile.timeless(tile.trixel()) : tile;
            if (!stored.getOrDefault(read, Set.of()).contains(partner)) {
                misses.add(new Miss(partner, place[0], place[1], time));
            }
        }
        return misses;
    }

    private static int[] placeInExtent(GridExtents extents, Cell cell, Random random) {
        int row = extents.rowOf(cell.latitude());
        int column = extents.columnOf(cell.longitude());
        return farthest(cell, random, place -> extents.rowOf(place[0]) == row && extents.columnOf(place[1]) == column);
    }

    private static int[] placeInReach(Cell cell, long millimetres, Random random) {
        return farthest(
                cell,
                random,
                place -> Distance.millimetres(cell.latitude(), cell.longitude(), place[0], place[1]) <= millimetres);
    }

    /** Walks away from a cell in ever shorter strides, so that it ends on the very edge of what is allowed. */
    private static int[] farthest(Cell cell, Random random, Predicate<int[]> isAllowed) {
        double north = random.nextInt(5) == 0 ? 0 : random.nextGaussian();
        double east = random.nextInt(5) == 0 ? 0 : random.nextGaussian() * Scenario.pick(random, 1, 1, 100);
        int[] place = {cell.latitude(), cell.longitude()};
        for (double stride = 1e8; stride > 0.1; stride /= 2) {
            int[] next = {
                Math.clamp(place[0] + Math.round(stride * north), -POLE, POLE),
                Microdegrees.wrap(place[1] + Math.round(stride * east))
            };
            place = isAllowed.test(next) ? next : place;
        }
        return place;
    }

    private static long timeInReach(Cell cell, boolean byBounds, long millis, Random random) {
        TimeRange range = byBounds
                ? ((IngestUnit.Step) cell.unit()).bounds()
                : new TimeRange(cell.time() - millis, cell.time() + millis + 1);
        return switch (random.nextInt(3)) {
            case 0 -> range.start();
            case 1 -> range.end() - 1;
            default -> random.nextLong(range.start(), range.end());
        };
    }
}
