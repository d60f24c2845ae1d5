package org.trixel.piece.cut;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.mesh.Box;
import org.trixel.mesh.Trixel;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.DerivedPiece;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.PatchSlicer;
import org.trixel.piece.Piece;
import org.trixel.piece.PointPatch;
import org.trixel.piece.codec.value.FrameSlicer;

/**
 * Works out which cells and steps of a stored patch a tile owns or has in its halo, by the rules of the
 * {@link PieceCutter}, for tiles of any size. {@link PieceSplitter} and {@link HaloSupplements} then slice those parts
 * out. Not thread-safe.
 */
final class PatchCutter {
    /** Some cells of a patch at some of its steps, not yet read. */
    record Part(boolean isOwned, long[] cells, int[] steps, PatchSlicer slicer) {
        void addTo(DerivedPiece piece) {
            piece.add(slicer.slice(isOwned, cells, steps, piece));
        }
    }

    private final Schema schema;
    private final Tiling tiling;
    private final HaloRule rule;
    private final @Nullable GridShares gridShares;
    private final FrameSlicer frameSlicer = new FrameSlicer(Patch.MAX_CELLS);
    private @Nullable Trixel source;

    PatchCutter(Schema schema, Halo halo, Tiling tiling) {
        this.schema = schema;
        this.tiling = tiling;
        this.rule = new HaloRule(halo);
        this.gridShares = schema.geometry() instanceof RectilinearGrid grid ? new GridShares(grid, rule) : null;
    }

    /** Promises that every owned patch lies in this trixel, and every other within its halo. */
    PatchCutter alreadyCutTo(Trixel trixel) {
        source = trixel;
        return this;
    }

    /** Hidden units included. A patch keeps the positions that it has decoded, so each is let go once it is used. */
    static void forEachPatch(Piece piece, Dataset dataset, Consumer<Patch> use) {
        Deque<Patch> patches = new ArrayDeque<>(piece.patches(dataset, _ -> true));
        while (!patches.isEmpty()) {
            use.accept(patches.removeFirst());
            YieldPoint.offer();
        }
    }

    /** Gives the parts of a patch that a tile owns or has in its halo. Parts for all tiles share what is read. */
    Function<Tile, List<Part>> partsOf(Patch patch) {
        return new Division(patch)::partsFor;
    }

    private final class Division {
        private final Patch patch;
        private final PatchSlicer slicer;
        private final Box box;
        private final @Nullable PointShares pointShares;
        private final Map<Trixel, CellShare> shares = new HashMap<>();

        Division(Patch patch) {
            this.patch = patch;
            this.slicer = new PatchSlicer(patch, frameSlicer);
            this.box =
                    patch instanceof GridPatch grid ? requireNonNull(gridShares).boxOf(grid) : patch.extent();
            this.pointShares =
                    patch instanceof PointPatch points ? new PointShares(points, slicer::positions, rule) : null;
        }

        List<Part> partsFor(Tile tile) {
            if (!tile.trixel().equals(source) && !rule.mayReach(tile.trixel(), box)) {
                return List.of();
            }
            TimeRange period = tile.period();
            int[] home = steps(step -> isHome(step, period));
            int[] away = steps(step -> !isHome(step, period) && reaches(step, period));
            if (home.length + away.length == 0) {
                return List.of();
            }
            CellShare share = shares.computeIfAbsent(tile.trixel(), this::shareOf);
            if (schema.geometry() instanceof Geometry.Swath) {
                share = requireNonNull(pointShares).during(period, share);
            }
            List<Part> parts = new ArrayList<>();
            add(true, share.inside(), home, parts);
            add(false, share.halo(), home, parts);
            add(false, share.near(), away, parts);
            return parts;
        }

        /** Whether the period may own cells of a step. A halo patch has none, since its source does not own them. */
        private boolean isHome(int step, TimeRange period) {
            return patch.isOwned()
                    && switch (patch.unit(step)) {
                        case IngestUnit.Step unit -> period.contains(unit.time());
                        case IngestUnit.Granule _ -> period.overlaps(patch.times());
                    };
        }

        private boolean reaches(int step, TimeRange period) {
            return switch (patch.unit(step)) {
                case IngestUnit.Step unit -> rule.reaches(period, unit, tiling);
                case IngestUnit.Granule _ ->
                    patch.times().overlaps(period.widenedBy(rule.halo().millis()));
            };
        }

        private CellShare shareOf(Trixel trixel) {
            if (pointShares == null) {
                return requireNonNull(gridShares).of((GridPatch) patch, trixel);
            }
            // No step of a halo patch is at home, so none of its cells comes to be owned.
            return trixel.equals(source) ? pointShares.all() : pointShares.of(trixel);
        }

        private int[] steps(IntPredicate isKept) {
            return IntStream.range(0, patch.stepCount()).filter(isKept).toArray();
        }

        private void add(boolean isOwned, long[] cells, int[] steps, List<Part> parts) {
            if (steps.length > 0 && !CellShare.isEmpty(cells)) {
                parts.add(new Part(isOwned, cells, steps, slicer));
            }
        }
    }
}
