package org.trixel.piece.cut;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.List;
import java.util.Optional;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.DerivedPiece;
import org.trixel.piece.Piece;

/**
 * Makes halo supplements: pieces of halo cells that are gathered after the ingest, from the neighbouring pieces that
 * own those cells. Nodes store them when a dataset's halo is widened, and fetch them for a job with {@code halo:
 * exchange}.
 *
 * <p>The supplements from all other pieces of a batch hold just the cells that the {@link PieceCutter} would have put
 * in that halo. The second copy of long steps has no supplements and gives to none, since every node has all of it.
 */
public final class HaloSupplements {
    private record Vicinity(Trixel trixel, long millimetres) {
        List<Trixel> trixels() {
            return List.copyOf(TrixelCover.near(trixel, millimetres, trixel.level()));
        }
    }

    private static final int MAX_NEIGHBOURS_KEPT = 100_000;

    /** Callers ask about every trixel again for every batch, and each dataset has its own reach. */
    private static final LoadingCache<Vicinity, List<Trixel>> NEIGHBOURS = CacheBuilder.newBuilder()
            .maximumWeight(MAX_NEIGHBOURS_KEPT)
            .<Vicinity, List<Trixel>>weigher((_, trixels) -> trixels.size())
            .build(CacheLoader.from(Vicinity::trixels));

    private HaloSupplements() {}

    /**
     * The trixels whose cells may lie in the halo of this one, itself included; and so those in whose halo its cells
     * may lie. {@link OwnedTimes} says the same of periods.
     */
    public static List<Trixel> neighbours(Dataset dataset, Trixel trixel, Halo halo) {
        return NEIGHBOURS.getUnchecked(new Vicinity(trixel, millimetres(dataset, halo)));
    }

    /** As {@link #neighbours}, for trixels of any two levels. */
    public static boolean areNeighbours(Dataset dataset, Trixel trixel, Trixel other, Halo halo) {
        return TrixelCover.mayBeWithin(trixel, other, millimetres(dataset, halo));
    }

    private static long millimetres(Dataset dataset, Halo halo) {
        return dataset.schema().geometry() instanceof RectilinearGrid grid
                ? Math.max(halo.millimetres(), GridExtents.of(grid).maxRadiusMillimetres())
                : halo.millimetres();
    }

    /**
     * Returns a piece with the cells that {@code source} owns and that lie in the target's halo, as halo patches. The
     * two tiles may overlap: cells that the target owns are left out. Units keep their indexes, hidden ones too.
     */
    public static Optional<byte[]> extract(Piece source, Dataset dataset, Tile target, Halo halo, Tiling tiling) {
        PatchCutter cutter = new PatchCutter(dataset.schema(), halo, tiling);
        DerivedPiece supplement = new DerivedPiece();
        PatchCutter.forEachPatch(source, dataset, patch -> {
            if (patch.isOwned()) {
                cutter.partsOf(patch).apply(target).stream()
                        .filter(part -> !part.isOwned())
                        .forEach(part -> part.addTo(supplement));
            }
        });
        return supplement.isEmpty() ? Optional.empty() : Optional.of(supplement.toBytes());
    }

    /** Makes one piece out of any number of halo supplements from one ingest. It may be of any size. */
    public static byte[] join(List<byte[]> supplements) {
        return Piece.concatenate(supplements);
    }
}
