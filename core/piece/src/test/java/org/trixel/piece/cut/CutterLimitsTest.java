package org.trixel.piece.cut;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import net.jqwik.api.Assume;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.piece.Patch;

class CutterLimitsTest {
    private record Bands(long bandBytes) implements CutterLimits {

        @Override
        public <T> T compute(Supplier<T> work) {
            return work.get();
        }
    }

    /** The least allowance that takes one row has every band halved, many of them down to that or to a part of it. */
    @Property(tries = 60, shrinking = ShrinkingMode.OFF)
    void halvingBandsChangesNoTilesCells(@ForAll long seed) {
        Scenario scenario = Scenario.random(seed);
        Assume.that(!scenario.cells().isEmpty());
        List<Batch> batches = cutWithMinAllowance(scenario);

        for (boolean isOwned : List.of(true, false)) {
            Map<Tile, List<Cell>> found = new HashMap<>();
            batches.forEach(batch -> batch.pieces()
                    .forEach((tile, piece) -> found.computeIfAbsent(tile, _ -> new ArrayList<>())
                            .addAll(Cell.of(piece, scenario.dataset(), patch -> patch.isOwned() == isOwned))));
            Map<Tile, List<Cell>> expected = scenario.storedCells((Patch patch) -> patch.isOwned() == isOwned);
            assertThat(found.keySet()).isEqualTo(expected.keySet());
            expected.forEach(
                    (tile, cells) -> CutterPropertiesTest.assertSameCells(requireNonNull(found.get(tile)), cells));
        }
    }

    @Example
    void aRowThatDoesNotFitIsRefusedWithARemedy() {
        assertThatThrownBy(() -> cut(Scenario.random(1), 16))
                .isInstanceOf(TrixelException.class)
                .hasMessageContaining("larger heap");
    }

    private static List<Batch> cutWithMinAllowance(Scenario scenario) {
        for (long bytes = 1 << 10; ; bytes *= 2) {
            try {
                return cut(scenario, bytes);
            } catch (TrixelException e) {
                assertThat(e.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
            }
        }
    }

    private static List<Batch> cut(Scenario scenario, long bandBytes) {
        List<Batch> batches = new ArrayList<>();
        PieceCutter cutter = new PieceCutter(
                scenario.dataset(), scenario.tiling(), scenario.budgetBytes(), new Bands(bandBytes), batches::add);
        scenario.sources().forEach(cutter::add);
        cutter.finish();
        return batches;
    }
}
