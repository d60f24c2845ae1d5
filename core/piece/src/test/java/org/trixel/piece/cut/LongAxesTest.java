package org.trixel.piece.cut;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.work.CacheAllowance;
import org.trixel.model.work.MemoryAccount;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.testing.fixtures.ArraySource;

/** A grid of two columns has the most axis values and patches for its cells. */
class LongAxesTest {
    private static final int ROWS = 32_000;

    private record TallPiece(Dataset dataset, Tile tile, byte[] bytes) {}

    @Test
    void aSupplementIsVerifiedWithoutHoldingAllItsPatches() {
        // 100,000 patches, which take 40 MB once they are read.
        byte[] supplement =
                HaloSupplements.join(Collections.nCopies(100, tallPiece().bytes()));
        MemoryAccount small = new MemoryAccount(8 << 20, bytes -> bytes, new CacheAllowance(new AtomicLong()));

        small.run(() -> Piece.verify(supplement));
    }

    @Test
    void cuttingAPieceDownDoesNotKeepItsGridAlive() {
        WeakReference<GridExtents> extents = cutDown(tallPiece());

        System.gc();

        assertThat(extents.get()).isNull();
    }

    private static WeakReference<GridExtents> cutDown(TallPiece piece) {
        Dataset dataset = piece.dataset();
        PieceSplitter.to(
                piece.tile(), Piece.open(PieceBytes.of(piece.bytes())), dataset, dataset.halo(), Tiling.DEFAULT);
        return new WeakReference<>(
                GridExtents.of((RectilinearGrid) dataset.schema().geometry()));
    }

    private static TallPiece tallPiece() {
        RectilinearGrid grid = new RectilinearGrid(
                IntStream.range(10_000_000, 10_000_000 + ROWS).toArray(), new int[] {20_000_000, 20_000_100});
        Schema schema = Scenario.schema(grid, Schema.Timing.INSTANTS, 1);
        Dataset dataset = new Dataset("tall", schema, Halo.DEFAULT, Map.of());
        List<TallPiece> pieces = new ArrayList<>();
        PieceCutter cutter = new PieceCutter(
                dataset,
                Tiling.DEFAULT,
                16 << 20,
                batch -> batch.pieces().forEach((tile, bytes) -> pieces.add(new TallPiece(dataset, tile, bytes))));
        LayerValues zeros = new LayerValues.Doubles(new double[2 * ROWS], Packing.NONE);
        cutter.add(ArraySource.ofGrid(schema, List.of(IngestUnit.Step.at(0)), List.of(List.of(zeros))));
        cutter.finish();
        return pieces.getFirst();
    }
}
