package org.trixel.piece.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.model.time.Calendar.HOUR_MILLIS;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.PieceCompactor;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.testing.fixtures.ArraySource;

/** A compacted piece is compared with the pieces that went into it, and with a bulk ingest's. */
@PropertyDefaults(tries = 60, shrinking = ShrinkingMode.OFF)
class PieceCompactorTest {
    /** More than any scenario has. */
    private static final int UNITS = 10;

    /** The same files are ingested twice, as if replaced, so that every time occurs twice. */
    @Property
    void eachUnitThatIsKeptHasItsOwnCellsUnderItsNewIndex(@ForAll long seed) {
        Random random = new Random(seed);
        Scenario scenario = Scenario.random(seed);
        List<Batch> batches = new ArrayList<>(scenario.cut());
        batches.addAll(scenario.cut());
        Assume.that(!batches.isEmpty());
        List<Tile> tiles = List.copyOf(batches.getFirst().pieces().keySet());
        Tile tile = tiles.get(random.nextInt(tiles.size()));
        List<byte[]> pieces = piecesOf(batches, tile);
        Set<Integer> leftOut = new HashSet<>(random.ints(pieces.size() * 3L, 0, pieces.size() * UNITS)
                .boxed()
                .toList());

        byte[] compacted = compact(pieces, leftOut);

        Piece.verify(compacted);
        assertThat(compact(pieces, leftOut)).isEqualTo(compacted);
        for (int index = 0; index < pieces.size() * UNITS; index++) {
            int renumbered = index;
            for (boolean isOwned : List.of(true, false)) {
                CutterPropertiesTest.assertSameCells(
                        cells(scenario, compacted, unit -> unit == renumbered, isOwned),
                        cells(
                                scenario,
                                pieces.get(index / UNITS),
                                unit -> unit == renumbered % UNITS && !leftOut.contains(renumbered),
                                isOwned));
            }
        }
    }

    @Test
    void stepsIngestedOneByOneEndInPatchesAsLongAsABulkIngests() {
        Random random = new Random(1);
        Schema schema = Scenario.schema(Scenario.globe(90, 180), Schema.Timing.INSTANTS, 2);
        Dataset dataset = new Dataset("data", schema, Halo.NONE, Map.of());
        List<CellSource> hours = IntStream.range(0, 96)
                .<CellSource>mapToObj(hour -> ArraySource.ofGrid(
                        schema,
                        List.of(IngestUnit.Step.at(hour * HOUR_MILLIS)),
                        List.of(List.of(RandomValues.of(random, 90 * 180), RandomValues.of(random, 90 * 180)))))
                .toList();
        List<Batch> hourly = hours.stream()
                .flatMap(hour -> new Scenario(dataset, Tiling.DEFAULT, 50_000_000, List.of(hour)).cut().stream())
                .toList();
        Batch bulk =
                new Scenario(dataset, Tiling.DEFAULT, 500_000_000, hours).cut().getFirst();

        bulk.pieces().forEach((tile, expected) -> {
            PieceCompactor compactor = new PieceCompactor();
            Streams.forEachPair(
                    piecesOf(hourly, tile).stream(),
                    IntStream.range(0, hours.size()).boxed(),
                    (piece, hour) -> compactor.add(PieceBytes.of(piece), _ -> hour));
            assertThat(compactor.toBytes(BlockStyle.PLAIN)).hasSameSizeAs(expected);
        });
    }

    @Property(tries = 20)
    void corruptionNeverGetsANewChecksum(@ForAll long seed) {
        List<Batch> batches = Scenario.random(seed).cut();
        Assume.that(!batches.isEmpty());
        byte[] piece = batches.getFirst().pieces().firstEntry().getValue();
        piece[new Random(seed).nextInt(piece.length)] ^= 1;

        assertThatThrownBy(() -> compact(List.of(piece), Set.of()))
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT_DATA));
    }

    private static byte[] compact(List<byte[]> pieces, Set<Integer> leftOut) {
        PieceCompactor compactor = new PieceCompactor();
        for (int piece = 0; piece < pieces.size(); piece++) {
            int first = piece * UNITS;
            compactor.add(
                    PieceBytes.of(pieces.get(piece)),
                    unit -> leftOut.contains(first + unit) ? PieceCompactor.LEFT_OUT : first + unit);
        }
        return compactor.toBytes(BlockStyle.PLAIN);
    }

    private static List<Cell> cells(Scenario scenario, byte[] piece, IntPredicate units, boolean isOwned) {
        return Piece.open(PieceBytes.of(piece)).patches(scenario.dataset(), units).stream()
                .filter(patch -> patch.isOwned() == isOwned)
                .flatMap(patch -> Cell.of(patch, scenario.dataset().schema().layerCount()).stream())
                .toList();
    }

    private static List<byte[]> piecesOf(List<Batch> batches, Tile tile) {
        return batches.stream()
                .filter(batch -> batch.pieces().containsKey(tile))
                .map(batch -> batch.pieces().get(tile))
                .toList();
    }
}
