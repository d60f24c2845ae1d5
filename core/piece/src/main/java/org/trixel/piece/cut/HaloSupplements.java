package org.trixel.piece.cut;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.CellHashes;
import org.trixel.piece.DerivedPiece;
import org.trixel.piece.LazySlices;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;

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

    /** Slices of a small piece may well be a little larger than it. */
    private static final int GROWTH_IGNORED_BYTES = 16 << 10;

    /** @param next the patch of the source at which the next part begins, unless this is the last */
    public record ExactPart(Optional<byte[]> piece, OptionalInt next) {}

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

    /** How far from a tile the centre of a cell in its halo may lie. */
    public static long millimetres(Dataset dataset, Halo halo) {
        return dataset.schema().geometry() instanceof RectilinearGrid grid
                ? Math.max(halo.millimetres(), GridExtents.of(grid).maxRadiusMillimetres())
                : halo.millimetres();
    }

    /**
     * Returns a piece with the cells that {@code source} owns and that lie in the target's halo, as halo patches. The
     * two tiles may overlap: cells that the target owns are left out. Units keep their indexes, hidden ones too.
     */
    public static Optional<byte[]> extract(Piece source, Dataset dataset, Tile target, Halo halo, Tiling tiling) {
        return extract(
                source, dataset, target, new PatchCutter(dataset.schema(), halo, tiling), HaloSupplements::addSlices);
    }

    /**
     * As {@link #extract}, but if those cells would outgrow their source once encoded again, it takes their patches whole.
     * A halo may have cells too many. So a supplement is hardly larger than the pieces that it draws on.
     */
    public static Optional<byte[]> extractWithoutGrowth(
            Piece source, Dataset dataset, Tile target, Halo halo, Tiling tiling) {
        try {
            Optional<byte[]> exact = extract(source, dataset, target, halo, tiling);
            if (exact.isEmpty() || !outgrows(exact.get().length, source.length())) {
                return exact;
            }
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.LIMIT_EXCEEDED) {
                throw e;
            }
        }
        return extract(
                source, dataset, target, new PatchCutter(dataset.schema(), halo, tiling), HaloSupplements::addWhole);
    }

    public static boolean outgrows(long supplementBytes, int sourceBytes) {
        return supplementBytes - GROWTH_IGNORED_BYTES > sourceBytes;
    }

    /** As {@link #extract}, for a halo of any size: from one of the source's patches on, until there are so many bytes. */
    public static ExactPart extractPart(
            Piece source, int firstPatch, int bytes, Dataset dataset, Tile target, Halo halo, Tiling tiling) {
        PatchCutter cutter = new PatchCutter(dataset.schema(), halo, tiling);
        DerivedPiece part = new DerivedPiece();
        AtomicInteger patches = new AtomicInteger();
        AtomicInteger next = new AtomicInteger(firstPatch);
        PatchCutter.forEachPatch(source, dataset, patch -> {
            if (patches.getAndIncrement() == next.get() && part.length() < bytes) {
                next.incrementAndGet();
                if (patch.isOwned()) {
                    addSlices(cutter.partsOf(patch).apply(target), part);
                }
            }
        });
        return new ExactPart(
                part.isEmpty() ? Optional.empty() : Optional.of(part.toBytes()),
                next.get() < patches.get() ? OptionalInt.of(next.get()) : OptionalInt.empty());
    }

    /**
     * Returns a part of a halo supplement, ready to be read. One that {@link Piece#isUncut} is its source's piece as
     * stored. It then has the cells that {@link #extract} would have given, but each block is cut as it is read. Any
     * other is returned as it is.
     */
    public static Piece lazily(Tile source, Piece part, Dataset dataset, Tile target, Halo halo, Tiling tiling) {
        return part.isUncut() ? lazilyFrom(source, part, dataset, target, halo, tiling) : part;
    }

    /** As {@link #extract}, from a tile's piece as it is stored, but each block is cut only as it is read. */
    public static Piece lazilyFrom(Tile source, Piece stored, Dataset dataset, Tile target, Halo halo, Tiling tiling) {
        LazySlices slices = new LazySlices();
        PatchCutter cutter = new PatchCutter(dataset.schema(), halo, tiling);
        PatchCutter.forEachPatch(PieceSplitter.lazily(source, stored, dataset, Halo.NONE, tiling), dataset, patch -> {
            if (patch.isOwned()) {
                cutter.partsOf(patch).apply(target).stream()
                        .filter(slice -> !slice.isOwned())
                        .forEach(slice -> slices.add(false, slice.cells(), slice.steps(), slice.slicer()));
            }
        });
        return slices.toPiece();
    }

    private static Optional<byte[]> extract(
            Piece source,
            Dataset dataset,
            Tile target,
            PatchCutter cutter,
            BiConsumer<List<PatchCutter.Part>, DerivedPiece> addPatch) {
        DerivedPiece supplement = new DerivedPiece();
        try {
            PatchCutter.forEachPatch(source, dataset, patch -> {
                if (patch.isOwned()) {
                    addPatch.accept(cutter.partsOf(patch).apply(target), supplement);
                }
            });
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.LIMIT_EXCEEDED) {
                supplement.discard();
            }
            throw e;
        }
        return supplement.isEmpty() ? Optional.empty() : Optional.of(supplement.toBytes());
    }

    private static void addSlices(List<PatchCutter.Part> parts, DerivedPiece supplement) {
        parts.stream().filter(part -> !part.isOwned()).forEach(part -> part.addTo(supplement));
    }

    /** Not if the target owns some of the patch, which it would then have twice. */
    private static void addWhole(List<PatchCutter.Part> parts, DerivedPiece supplement) {
        if (parts.isEmpty() || parts.stream().anyMatch(PatchCutter.Part::isOwned)) {
            addSlices(parts, supplement);
        } else {
            supplement.add(parts.getFirst().slicer().wholeAsHalo(supplement));
        }
    }

    /** Makes one piece out of any number of halo supplements from one ingest. It may be of any size. */
    public static byte[] join(List<byte[]> supplements) {
        long digest = supplements.stream()
                .mapToLong(part -> CellHashes.digestOf(PieceBytes.of(part)))
                .sum();
        return CellHashes.verified(Piece.concatenate(supplements), digest);
    }
}
