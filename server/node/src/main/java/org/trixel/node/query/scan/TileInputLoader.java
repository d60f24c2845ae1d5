package org.trixel.node.query.scan;

import com.google.common.base.Predicates;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.compute.plain.JoinMatchers;
import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Box;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.node.data.GatheredSupplements;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.cut.HaloSupplements;
import org.trixel.piece.cut.PieceSplitter;

/**
 * Loads the input for scanning one tile: the driving patches that the tile owns, and each join's partner patches within
 * reach. It reads them through {@link LocalPieces}. Partners come from the tile's own pieces, from its stored halo
 * supplements, or else from supplements that {@link HaloExchange} fetches for this job.
 *
 * <p>The catalog says which pieces the tile has at the job's snapshot. If one of them is not on this node, loading
 * fails with {@link ErrorCode#DATA_UNAVAILABLE}, so a node never answers from part of a tile. The exception is a piece
 * of which the catalog shows that the job can see no cell. Not thread-safe.
 */
final class TileInputLoader {
    private static final Predicate<IngestUnit> EVERY_UNIT = Predicates.alwaysTrue();

    /** A patch, its entry in the header, and its share of the steps. */
    private static final int BYTES_PER_PATCH = 520;

    private final JobPlan plan;
    private final Tile tile;
    /** Timeless tiles are never split, so this one may be far larger. */
    private final Tile timeless;

    private final LocalPieces pieces;
    private final Set<PieceKey> opened = new HashSet<>();
    private final MemoryAccount account = MemoryAccount.current();

    private record Wanted(Predicate<IngestUnit> units, Box places, BiPredicate<StoredBatch, Tile> pieces) {}

    /** Fetches the cells that other tiles own within a halo of a target: see {@link HaloExchange}. */
    interface SupplementSource {
        Map<BatchId, List<GatheredSupplements.Part>> gather(HaloExchange.Target target);
    }

    TileInputLoader(JobPlan plan, Tile tile, LocalPieces pieces) {
        this.plan = plan;
        this.tile = tile;
        this.timeless = Tile.timeless(plan.tiling().baseOf(tile).trixel());
        this.pieces = pieces;
    }

    /** The driver's patches that the tile owns, of those that may have cells of a chunk. */
    List<Patch> driving(Chunk chunk) {
        TimeRange times = chunk.times().intersection(tile.period());
        return owned(
                plan.job().driver(),
                plan.batches(plan.job().driver(), times),
                new Wanted(EVERY_UNIT, chunk.box(), (batch, home) -> batch.mayShowCells(home, times, plan.snapshot())));
    }

    /** The partners that the tile owns at these times. No other tile gives the same ones. */
    List<Patch> ownedPartners(Join join, TimeRange times) {
        return owned(
                join.dataset(),
                plan.partnerBatches(join, tile, times),
                new Wanted(served(join, tile, times), Box.WORLD, plan.piecesNeeded(join, times)));
    }

    /**
     * A join's patches within reach of the tile's cells at these times.
     *
     * @param dataset the join's, with its halos as they are now, which name the halo supplements that may be stored
     */
    List<Patch> within(Join join, Dataset dataset, TimeRange times, SupplementSource supplements) {
        Halo reach = plan.reach(join);
        Tile home = homeIn(dataset);
        TimeRange reached = timesReached(dataset, times, reach);
        Wanted wanted = new Wanted(served(join, home, reached), placesOf(join), plan.piecesNeeded(join, reached));
        List<Patch> patches = new ArrayList<>();
        List<StoredBatch> withoutSupplement = new ArrayList<>();
        for (StoredBatch batch : plan.batches(dataset, reached)) {
            if (join.eligibility() instanceof TimeEligibility.Bounds) {
                longSteps(join, batch, reached).forEach(patches::add);
            }
            if (batch.halo().covers(reach)) {
                stored(dataset, batch, home, wanted).forEach(patches::add);
                continue;
            }
            // A halo supplement holds the narrower halo's cells too, and no partner may be seen twice.
            stored(dataset, batch, home, wanted).filter(Patch::isOwned).forEach(patches::add);
            storedSupplement(dataset, batch, home, reach)
                    .ifPresentOrElse(
                            key -> patches.addAll(visible(open(key, dataset, wanted), dataset, batch, wanted)),
                            () -> withoutSupplement.add(batch));
        }
        Map<BatchId, List<GatheredSupplements.Part>> fetched = withoutSupplement.isEmpty()
                ? Map.of()
                : supplements.gather(new HaloExchange.Target(home, withoutSupplement));
        for (StoredBatch batch : withoutSupplement) {
            for (GatheredSupplements.Part part : fetched.getOrDefault(batch.id(), List.of())) {
                Piece supplement = HaloSupplements.lazily(
                        part.source(), Piece.open(PieceBytes.of(part.bytes())), dataset, home, reach, plan.tiling());
                patches.addAll(visible(supplement, dataset, batch, wanted));
            }
        }
        return patches;
    }

    /** What {@link #within} would ask its source for now. It opens no piece. */
    HaloExchange.Target supplementsToFetch(Join join, Dataset dataset, TimeRange times) {
        Halo reach = plan.reach(join);
        Tile home = homeIn(dataset);
        return new HaloExchange.Target(
                home,
                plan.batches(dataset, timesReached(dataset, times, reach)).stream()
                        .filter(batch -> !batch.halo().covers(reach)
                                && storedSupplement(dataset, batch, home, reach).isEmpty())
                        .toList());
    }

    private Tile homeIn(Dataset dataset) {
        return dataset.schema().isTimeless() ? timeless : tile;
    }

    private TimeRange timesReached(Dataset dataset, TimeRange times, Halo reach) {
        return dataset.schema().isTimeless()
                ? TimeRange.ALWAYS
                : times.intersection(tile.period()).widenedBy(reach.millis());
    }

    /**
     * Runs work that reads this tile. Empty if a piece is missing or corrupt, which leaves the tile to another node.
     */
    <T> Optional<T> attempt(Supplier<T> work) {
        try {
            return Optional.of(work.get());
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.CANCELLED) {
                opened.forEach(pieces::forget);
            }
            if (e.code() == ErrorCode.CORRUPT_DATA) {
                // Finds the corrupt piece, so that it is copied again.
                opened.forEach(pieces::verify);
            } else if (e.code() != ErrorCode.DATA_UNAVAILABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** A join by bounds takes long steps from timeless tiles alone, though they are in their own buckets too. */
    private Predicate<IngestUnit> served(Join join, Tile from, TimeRange times) {
        return join.eligibility() instanceof TimeEligibility.Bounds
                ? unit -> unit instanceof IngestUnit.Step step
                        && step.bounds().overlaps(times)
                        && step.isLong(plan.tiling().bucketMillis()) == from.isTimeless()
                : EVERY_UNIT;
    }

    /**
     * Every node has all timeless tiles, so a join that reaches past the halo reads the neighbours and needs no halo
     * supplement.
     */
    private Stream<Patch> longSteps(Join join, StoredBatch batch, TimeRange times) {
        Wanted wanted = new Wanted(served(join, timeless, times), placesOf(join), plan.piecesNeeded(join, times));
        Halo reach = plan.reach(join);
        if (batch.halo().covers(reach)) {
            return stored(join.dataset(), batch, timeless, wanted);
        }
        return HaloSupplements.neighbours(join.dataset(), timeless.trixel(), reach).stream()
                .flatMap(trixel -> stored(join.dataset(), batch, Tile.timeless(trixel), wanted))
                .filter(patch ->
                        patch.isOwned() && TrixelCover.mayBeWithin(tile.trixel(), patch.extent(), reach.millimetres()));
    }

    private List<Patch> owned(Dataset dataset, List<StoredBatch> batches, Wanted wanted) {
        return batches.stream()
                .flatMap(batch -> stored(dataset, batch, tile, wanted))
                .filter(Patch::isOwned)
                .toList();
    }

    private Optional<PieceKey> storedSupplement(Dataset dataset, StoredBatch batch, Tile home, Halo reach) {
        return Stream.of(dataset.halo(), dataset.ingestHalo())
                .filter(halo -> halo.covers(reach))
                .map(halo -> new PieceKey(batch.id(), home, halo))
                .filter(pieces::has)
                .findFirst();
    }

    private Stream<Patch> stored(Dataset dataset, StoredBatch batch, Tile home, Wanted wanted) {
        if (!batch.has(home)) {
            return Stream.empty();
        }
        try {
            Piece piece = open(new PieceKey(batch.id(), home), dataset, wanted);
            return visible(
                    PieceSplitter.lazily(home, piece, dataset, batch.halo(), plan.tiling()), dataset, batch, wanted)
                    .stream();
        } catch (TrixelException e) {
            boolean isLost = e.code() == ErrorCode.DATA_UNAVAILABLE || e.code() == ErrorCode.CORRUPT_DATA;
            if (isLost && !wanted.pieces().test(batch, home)) {
                return Stream.empty();
            }
            throw e;
        }
    }

    /** Swaths are not narrowed, since the maps of their nearest partners serve jobs of any region. */
    private Box placesOf(Join join) {
        return join.dataset().schema().geometry() instanceof RectilinearGrid
                ? JoinMatchers.reachAround(plan.job().region(), join)
                : Box.WORLD;
    }

    /**
     * A tile of a fine grid has millions of patches. So one header is in hand at a time, and only those in reach are
     * kept.
     */
    private List<Patch> visible(Piece piece, Dataset dataset, StoredBatch batch, Wanted wanted) {
        YieldPoint.offer();
        long headerBytes = piece.bytesHeld();
        // Its patches, until those out of reach are dropped, take up to half as much as the header.
        account.raiseTo(MemoryUse.HEADER, 3 * headerBytes / 2);
        List<Patch> all = piece.patches(dataset, unit -> batch.isVisible(unit, plan.snapshot()), wanted.units());
        List<Patch> kept = wanted.places().equals(Box.WORLD)
                ? all
                : all.stream()
                        .filter(patch -> patch.extent().overlaps(wanted.places()))
                        .toList();
        account.add(MemoryUse.PATCHES, kept.size() * Math.max(BYTES_PER_PATCH, headerBytes / Math.max(1, all.size())));
        return kept;
    }

    private Piece open(PieceKey key, Dataset dataset, Wanted wanted) {
        opened.add(key);
        return pieces.openCached(key, bytes -> Piece.openWithin(bytes, dataset, wanted.places()));
    }
}
