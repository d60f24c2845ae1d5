package org.trixel.piece.cut;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.DerivedPiece;
import org.trixel.piece.LazySlices;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;

/**
 * Cuts a tile's piece into pieces for smaller tiles within it. Nodes do that to stored pieces when a tile is split, and
 * to new pieces whose base tile has been split already. Each smaller tile gets the cells that the {@link PieceCutter}
 * would have given it, so it does not matter whether a tile is split before an ingest or after, at once or in stages.
 *
 * <p>Units keep their indexes, hidden ones too. Only the blocks that a target needs are read, and corruption in them is
 * {@link ErrorCode#CORRUPT_DATA}. A target without cells gets an empty piece. One whose piece would be too long for a
 * {@link DerivedPiece} is {@link ErrorCode#LIMIT_EXCEEDED}.
 */
public final class PieceSplitter {
    /** Room for the largest piece of an ingest, with half as much again of new halos. */
    private static final long MAX_BYTES_AT_ONCE = 24 << 20;

    private PieceSplitter() {}

    /**
     * @param source the piece of a tile that contains the target
     * @param halo the one that the source was cut with
     */
    public static byte[] to(Tile target, Piece source, Dataset dataset, Halo halo, Tiling tiling) {
        return requireNonNull(
                toFirstThatFit(List.of(target), source, dataset, halo, tiling).get(target));
    }

    /**
     * As {@link #to}, but reads each block once for several targets: the first, and as many after it as fit in a fixed
     * allowance of memory. The map keeps their order.
     */
    public static Map<Tile, byte[]> toFirstThatFit(
            List<Tile> targets, Piece source, Dataset dataset, Halo halo, Tiling tiling) {
        List<DerivedPiece> cuts = new ArrayList<>();
        targets.forEach(_ -> cuts.add(new DerivedPiece()));
        PatchCutter cutter = new PatchCutter(dataset.schema(), halo, tiling);
        PatchCutter.forEachPatch(source.unmarked(), dataset, patch -> {
            Function<Tile, List<PatchCutter.Part>> parts = cutter.partsOf(patch);
            addToThoseThatFit(target -> checkOwned(parts.apply(target), patch, target), targets, cuts);
        });
        Map<Tile, byte[]> pieces = new LinkedHashMap<>();
        while (!cuts.isEmpty()) {
            pieces.put(targets.get(pieces.size()), cuts.removeFirst().toBytes());
        }
        return pieces;
    }

    /**
     * Returns the piece that is stored for a tile, ready to be read. One that {@link Piece#isUncut} has the cells that
     * {@link #to} would have given it, but each block is cut as it is read. Any other is returned as it is.
     */
    public static Piece lazily(Tile tile, Piece stored, Dataset dataset, Halo halo, Tiling tiling) {
        return stored.isUncut() ? lazilyTo(tile, stored, dataset, halo, tiling) : stored;
    }

    /** As {@link #to}, but each block is cut only as it is read. */
    public static Piece lazilyTo(Tile tile, Piece stored, Dataset dataset, Halo halo, Tiling tiling) {
        return lazilyTo(tile, stored, dataset, new PatchCutter(dataset.schema(), halo, tiling));
    }

    /** Likewise, for a part of the piece's own tile. One that is only shorter is cut without placing any point again. */
    public static Piece lazilyWithin(Tile part, Tile home, Piece stored, Dataset dataset, Halo halo, Tiling tiling) {
        PatchCutter cutter = new PatchCutter(dataset.schema(), halo, tiling);
        return lazilyTo(part, stored, dataset, stored.isUncut() ? cutter : cutter.alreadyCutTo(home.trixel()));
    }

    private static Piece lazilyTo(Tile tile, Piece stored, Dataset dataset, PatchCutter cutter) {
        LazySlices slices = new LazySlices();
        PatchCutter.forEachPatch(
                stored.unmarked(),
                dataset,
                patch -> cutter.partsOf(patch)
                        .apply(tile)
                        .forEach(part -> slices.add(part.isOwned(), part.cells(), part.steps(), part.slicer())));
        return slices.toPiece();
    }

    /**
     * A {@link DerivedPiece} verifies that it has the cells that were chosen for it. This verifies the choice of those
     * that it owns, since they will be stored nowhere else: it counts them again, from their positions and times alone.
     */
    static List<PatchCutter.Part> checkOwned(List<PatchCutter.Part> parts, Patch patch, Tile target) {
        long chosen = parts.stream()
                .filter(PatchCutter.Part::isOwned)
                .mapToLong(
                        part -> Arrays.stream(part.cells()).map(Long::bitCount).sum() * part.steps().length)
                .sum();
        long owned = countOwned(patch, target);
        checkState(chosen == owned, "A cut gave %s of a patch's cells to %s, which owns %s", chosen, target, owned);
        return parts;
    }

    private static long countOwned(Patch patch, Tile tile) {
        Trixel trixel = tile.trixel();
        if (!patch.isOwned()
                || !tile.period().overlaps(patch.times())
                || !TrixelCover.mayTouch(trixel, patch.extent())) {
            return 0;
        }
        boolean holdsAll = TrixelCover.surelyHolds(trixel, patch.extent());
        HtmLocator locator = new HtmLocator(trixel.level());
        long count = 0;
        for (int cell = 0; cell < patch.cellCount(); cell++) {
            if (holdsAll || locator.idOf(patch.latitude(cell), patch.longitude(cell)) == trixel.id()) {
                for (int step = 0; step < patch.stepCount(); step++) {
                    count += tile.period().contains(patch.time(step, cell)) ? 1 : 0;
                }
            }
        }
        return count;
    }

    /** Gives up the last cuts whenever all together outgrow the allowance. */
    private static void addToThoseThatFit(
            Function<Tile, List<PatchCutter.Part>> parts, List<Tile> targets, List<DerivedPiece> cuts) {
        long held = cuts.stream().mapToLong(DerivedPiece::heapBytes).sum();
        for (int index = 0; index < cuts.size(); index++) {
            DerivedPiece cut = cuts.get(index);
            long before = cut.heapBytes();
            parts.apply(targets.get(index)).forEach(part -> part.addTo(cut));
            held += cut.heapBytes() - before;
            while (held > MAX_BYTES_AT_ONCE && cuts.size() > 1) {
                held -= cuts.getLast().heapBytes();
                cuts.removeLast().discard();
            }
        }
    }
}
