package org.trixel.storage.cut;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.storage.piece.Patch;
import org.trixel.storage.piece.Piece;
import org.trixel.storage.piece.PieceWriter;

/**
 * Cuts the piece of a tile down to smaller tiles within it. Each gets the cells that the {@link Cutter} would have given
 * it, so it does not matter whether a tile is split before an ingest or after, at once or in stages.
 *
 * <p>Units keep their indexes, hidden ones too. Only the blocks that a target needs are read, and damage in them is
 * {@link ErrorCode#CORRUPT_DATA}. A target without cells gets an empty piece.
 */
public final class Recut {
    private Recut() {}

    /**
     * @param source the piece of a tile that contains the target
     * @param halo the one that the source was cut with
     */
    public static byte[] to(Tile target, Piece source, Dataset dataset, Halo halo, Tiling tiling) {
        return toEach(List.of(target), source, dataset, halo, tiling).get(target);
    }

    /** As {@link #to}, but reads each block once for all targets. The map keeps their order. */
    public static Map<Tile, byte[]> toEach(
            List<Tile> targets, Piece source, Dataset dataset, Halo halo, Tiling tiling) {
        Map<Tile, PieceWriter> writers = new LinkedHashMap<>();
        targets.forEach(target -> writers.put(target, new PieceWriter()));
        PatchCutter cutter = new PatchCutter(dataset.schema(), halo, tiling);
        for (Patch patch : source.patches(dataset, _ -> true)) {
            Function<Tile, List<PatchCutter.Part>> parts = cutter.partsOf(patch);
            writers.forEach((target, writer) -> parts.apply(target).forEach(part -> writer.add(part.encode())));
        }
        Map<Tile, byte[]> pieces = new LinkedHashMap<>();
        writers.forEach((target, writer) -> pieces.put(target, writer.toBytes()));
        return pieces;
    }
}
