package org.trixel.piece.cut;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multisets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.UnitExtent;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;

@PropertyDefaults(tries = 100, shrinking = ShrinkingMode.OFF)
class CutterPropertiesTest {
    @Property
    void everyCellIsOwnedOnceByItsTileWithItsValues(@ForAll long seed) {
        Scenario scenario = Scenario.random(seed);
        List<Cell> owned = new ArrayList<>();
        List<Cell> secondCopies = new ArrayList<>();
        scenario.storedCells(Patch::isOwned).forEach((tile, cells) -> {
            boolean isSecond = scenario.isSecondCopy(tile);
            assertThat(cells).allMatch(cell -> {
                Tile own = scenario.tileOf(cell.latitude(), cell.longitude(), cell.time());
                return tile.equals(isSecond ? Tile.timeless(own.trixel()) : own);
            });
            (isSecond ? secondCopies : owned).addAll(cells);
        });
        assertSameCells(owned, scenario.cells());
        assertSameCells(
                secondCopies, scenario.cells().stream().filter(scenario::isLong).toList());
    }

    @Property(tries = 50)
    void noTileHasACellTwice(@ForAll long seed) {
        Scenario.random(seed)
                .storedCells(_ -> true)
                .values()
                .forEach(cells -> assertThat(new HashSet<>(cells)).hasSameSizeAs(cells));
    }

    @Property(tries = 50)
    void batchesAndPatchesDescribeTheirCells(@ForAll long seed) {
        Scenario scenario = Scenario.random(seed);
        List<Batch> batches = new ArrayList<>();
        PieceCutter cutter =
                new PieceCutter(scenario.dataset(), scenario.tiling(), scenario.budgetBytes(), batches::add);
        scenario.sources().forEach(cutter::add);
        cutter.finish();

        long inFiles = scenario.sources().stream()
                .mapToLong(source ->
                        (long) source.rows() * source.columns() * source.units().size())
                .sum();
        assertThat(cutter.cells()).isEqualTo(scenario.cells().size()).isEqualTo(inFiles - cutter.dropped());
        assertThat(batches.stream().mapToLong(Batch::cells).sum()).isEqualTo(cutter.cells());
        for (int number = 0; number < batches.size(); number++) {
            assertThat(batches.get(number).number()).isEqualTo(number);
            checkBatch(batches.get(number), scenario.dataset(), cutter.units());
        }
    }

    @Property(tries = 50)
    void hiddenUnitsAreLeftOut(@ForAll long seed) {
        Scenario scenario = Scenario.random(seed);
        Dataset dataset = scenario.dataset();
        List<IngestUnit> units = scenario.sources().stream()
                .flatMap(source -> source.units().stream())
                .toList();
        List<Cell> visible = scenario.cut().stream()
                .flatMap(batch ->
                        Maps.filterKeys(batch.pieces(), tile -> !scenario.isSecondCopy(tile)).values().stream())
                .flatMap(piece -> Piece.open(PieceBytes.of(piece)).patches(dataset, unit -> unit % 2 == 1).stream())
                .filter(Patch::isOwned)
                .peek(patch -> assertThat(patch.stepCount()).isPositive())
                .flatMap(patch -> Cell.of(patch, dataset.schema().layerCount()).stream())
                .toList();
        assertSameCells(
                visible,
                scenario.cells().stream()
                        .filter(cell -> units.indexOf(cell.unit()) % 2 == 1)
                        .toList());
    }

    /** AssertJ's own comparison takes quadratic time. */
    static void assertSameCells(List<Cell> actual, List<Cell> expected) {
        HashMultiset<Cell> found = HashMultiset.create(actual);
        HashMultiset<Cell> wanted = HashMultiset.create(expected);
        assertThat(Multisets.difference(wanted, found).stream().limit(3))
                .as("lost")
                .isEmpty();
        assertThat(Multisets.difference(found, wanted).stream().limit(3))
                .as("surplus")
                .isEmpty();
    }

    private static void checkBatch(Batch batch, Dataset dataset, List<IngestUnit> units) {
        Set<Integer> seen = new TreeSet<>();
        assertThat(batch.planned().keySet().stream().map(Tile::period).distinct())
                .hasSizeLessThanOrEqualTo(Batch.MAX_PERIODS);
        for (Map.Entry<Tile, byte[]> entry : batch.pieces().entrySet()) {
            byte[] piece = entry.getValue();
            Piece.verify(piece);
            assertThat((long) piece.length)
                    .isLessThanOrEqualTo(
                            requireNonNull(batch.planned().get(entry.getKey())).maxBytes());
            for (Patch patch : Piece.open(PieceBytes.of(piece)).patches(dataset, _ -> true)) {
                assertThat(Cell.of(patch, 0))
                        .allMatch(cell -> patch.extent().contains(cell.latitude(), cell.longitude()))
                        .allMatch(cell -> patch.times().contains(cell.time())
                                && batch.times().contains(cell.time()));
                for (int step = 0; step < patch.stepCount(); step++) {
                    assertThat(units.get(patch.unitIndex(step))).isEqualTo(patch.unit(step));
                    UnitExtent extent =
                            batch.unitExtents().get(Arrays.binarySearch(batch.units(), patch.unitIndex(step)));
                    assertThat(extent.mayBeIn(entry.getKey().trixel())).isTrue();
                    assertThat(extent.times()
                                    .contains(
                                            patch.unit(step) instanceof IngestUnit.Step unit
                                                    ? unit.span()
                                                    : patch.times()))
                            .isTrue();
                    if (patch.unit(step) instanceof IngestUnit.Step unit) {
                        assertThat(batch.times().span(unit.bounds())).isEqualTo(batch.times());
                    }
                    seen.add(patch.unitIndex(step));
                }
            }
        }
        assertThat(Arrays.stream(batch.units()).boxed()).containsExactlyElementsOf(seen);
    }
}
