package org.trixel.piece.cut;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.Tile;
import org.trixel.piece.CellHashes;
import org.trixel.piece.Format3Writer;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.PieceCompactor;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockStyle;

/** Both formats hold the same cells, and so does whatever is derived from them. */
class PieceFormatsTest {
    @Property(tries = 40, shrinking = ShrinkingMode.OFF)
    void bothFormatsGiveEachTileTheSameCells(@ForAll long seed) {
        for (Batch batch : Scenario.random(seed).cut()) {
            batch.pieces()
                    .values()
                    .forEach(piece ->
                            assertThat(digestOf(Format3Writer.rewrite(piece))).isEqualTo(digestOf(piece)));
        }
    }

    @Property(tries = 40, shrinking = ShrinkingMode.OFF)
    void piecesDerivedFromEitherFormatHaveTheSameCells(@ForAll long seed) {
        Scenario scenario = Scenario.random(seed);
        for (Map.Entry<Tile, byte[]> stored : firstPieces(scenario.cut())) {
            assertThat(digestsOfDerived(scenario, stored.getKey(), Format3Writer.rewrite(stored.getValue())))
                    .isEqualTo(digestsOfDerived(scenario, stored.getKey(), stored.getValue()));
        }
    }

    private static List<Long> digestsOfDerived(Scenario scenario, Tile tile, byte[] stored) {
        Dataset dataset = scenario.dataset();
        Tile child = new Tile(new Trixel(4 * tile.trixel().id()), tile.period());
        Piece source = Piece.open(PieceBytes.of(stored));
        PieceCompactor compactor = new PieceCompactor();
        compactor.add(PieceBytes.of(stored), unit -> unit);
        List<byte[]> pieces = new ArrayList<>(List.of(
                compactor.toBytes(BlockStyle.PLAIN),
                HaloSupplements.join(List.of(stored)),
                PieceSplitter.to(child, source, dataset, dataset.halo(), scenario.tiling())));
        HaloSupplements.extract(source, dataset, child, new Halo(500_000_000, 0), scenario.tiling())
                .ifPresent(pieces::add);
        return pieces.stream().map(PieceFormatsTest::digestOf).toList();
    }

    @Property(tries = 40, shrinking = ShrinkingMode.OFF)
    void piecesOfBothFormatsAreCompactedTogether(@ForAll long seed, @ForAll boolean isOldFirst) {
        Scenario scenario = Scenario.random(seed);
        List<Batch> old = scenario.cut();
        for (Map.Entry<Tile, byte[]> stored : firstPieces(scenario.cut())) {
            List<byte[]> sources = new ArrayList<>(List.of(stored.getValue()));
            old.stream()
                    .filter(batch -> batch.pieces().containsKey(stored.getKey()))
                    .forEach(batch -> sources.add(
                            Format3Writer.rewrite(requireNonNull(batch.pieces().get(stored.getKey())))));
            PieceCompactor compactor = new PieceCompactor();
            (isOldFirst ? sources.reversed() : sources)
                    .forEach(piece -> compactor.add(PieceBytes.of(piece), unit -> unit));

            assertThat(digestOf(compactor.toBytes(BlockStyle.PLAIN)))
                    .isEqualTo(sources.stream()
                            .mapToLong(PieceFormatsTest::digestOf)
                            .sum());
        }
    }

    @Property(tries = 60, shrinking = ShrinkingMode.OFF)
    void everyValueLiesWithinItsBlocksBounds(@ForAll long seed) {
        Scenario scenario = Scenario.random(seed);
        int layers = scenario.dataset().schema().layerCount();
        for (Map.Entry<Tile, byte[]> stored : firstPieces(scenario.cut())) {
            for (Patch patch : Piece.open(PieceBytes.of(stored.getValue())).patches(scenario.dataset(), _ -> true)) {
                for (Cell cell : Cell.of(patch, layers)) {
                    for (int layer = 0; layer < layers; layer++) {
                        if (!allows(patch.bounds(layer), cell.values().get(layer))) {
                            throw new AssertionError(cell + " is outside " + patch.bounds(layer));
                        }
                    }
                }
            }
        }
    }

    private static boolean allows(BlockBounds bounds, double value) {
        return Double.isNaN(value)
                ? bounds.mayHaveMissing()
                : (value == 0 && bounds.mayHaveZero()) || (value >= bounds.least() && value <= bounds.greatest());
    }

    private static List<Map.Entry<Tile, byte[]>> firstPieces(List<Batch> batches) {
        return batches.stream()
                .flatMap(batch -> batch.pieces().entrySet().stream())
                .limit(6)
                .map(piece -> Map.entry(piece.getKey(), piece.getValue()))
                .toList();
    }

    private static long digestOf(byte[] piece) {
        return CellHashes.digestOf(PieceBytes.of(piece));
    }
}
