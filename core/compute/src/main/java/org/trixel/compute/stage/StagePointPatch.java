package org.trixel.compute.stage;

import java.util.Arrays;
import java.util.Map;
import org.trixel.mesh.Box;
import org.trixel.model.cells.CellPositions;
import org.trixel.piece.Layer;
import org.trixel.piece.PatchDigest;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.bitmap.CellMask;

/** A {@link BlockPatch} of a curvilinear stage. */
final class StagePointPatch extends BlockPatch implements PointPatch {
    private final CurvilinearPositions.Points points;

    StagePointPatch(CurvilinearPositions.Points points, Steps steps, Map<StagePage.Address, StagePage> pages) {
        super(points.block(), steps, pages);
        this.points = points;
    }

    @Override
    public Layer layer(int layer, BlockBuffer buffer) {
        return new StageLayer(
                CellMask.first(cellCount()).words(),
                StagePage.bytesFor(cellCount()),
                step -> ownCellsOf(pageOf(layer, step)));
    }

    /** A row for each word of a bitmap of points. */
    private StagePage ownCellsOf(StagePage page) {
        Block words = new Block(0, 0, Math.ceilDiv(cellCount(), Long.SIZE), Long.SIZE);
        double[] values = new double[words.cellCount()];
        for (int cell = 0; cell < cellCount(); cell++) {
            values[cell] = page.values[points.places()[cell]];
        }
        return new StagePage(words, values);
    }

    @Override
    public int cellCount() {
        return points.places().length;
    }

    @Override
    public int latitude(int cell) {
        return positions().latitudes()[cell];
    }

    @Override
    public int longitude(int cell) {
        return positions().longitudes()[cell];
    }

    @Override
    public Box extent() {
        return points.extent();
    }

    @Override
    public long indexInFile(int cell) {
        int place = points.places()[cell];
        return steps.stage()
                .grid()
                .groupAt(block.firstRow() + place / block.columns(), block.firstColumn() + place % block.columns());
    }

    @Override
    public long[] indexesInFile(PointBuffer scratch) {
        long[] indexes = new long[cellCount()];
        Arrays.setAll(indexes, this::indexInFile);
        return indexes;
    }

    @Override
    public CellPositions positions() {
        return points.positions();
    }

    @Override
    public void locate(PointBuffer buffer) {
        buffer.load(positions());
    }

    @Override
    public PatchDigest digest() {
        throw new IllegalStateException("Only stored positions have a digest");
    }

    @Override
    public void verifyDigest() {
        var _ = digest();
    }
}
