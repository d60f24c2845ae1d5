package org.trixel.compute.stage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.PatchExtents;

/**
 * The cells of a curvilinear stage. Its blocks are rectangles of the file's rows and columns, and a place without a
 * position is no cell. Thread-safe once all blocks have been added.
 */
public final class CurvilinearPositions implements StageCells {
    private static final long BYTES_PER_CELL = 3 * Integer.BYTES;

    /** @param places of its cells in the block's pages, ascending */
    record Points(int block, int[] places, CellPositions positions, Box extent) implements Shape {
        /** Empty if no cell is chosen. */
        private static Optional<Points> of(int block, int[] places, CellPositions all, int[] chosen) {
            YieldPoint.offer();
            MemoryAccount.current().add(MemoryUse.PATCHES, BYTES_PER_CELL * chosen.length);
            return Optional.of(chosen)
                    .filter(_ -> chosen.length > 0)
                    .map(_ -> new Points(
                            block,
                            pick(places, chosen),
                            new CellPositions(
                                    pick(all.latitudes(), chosen), pick(all.longitudes(), chosen), new long[0]),
                            PatchExtents.around(all, chosen, 0, chosen.length)));
        }

        private static int[] pick(int[] values, int[] chosen) {
            return Arrays.stream(chosen).map(cell -> values[cell]).toArray();
        }

        private Optional<Points> ownedBy(Trixel trixel, Box bounds) {
            HtmLocator locator = new HtmLocator(trixel.level());
            int[] latitudes = positions.latitudes();
            int[] longitudes = positions.longitudes();
            int[] owned = IntStream.range(0, places.length)
                    .filter(cell -> bounds.contains(latitudes[cell], longitudes[cell])
                            && locator.idOf(latitudes[cell], longitudes[cell]) == trixel.id())
                    .toArray();
            return of(block, places, positions, owned);
        }

        @Override
        public BlockPatch at(BlockPatch.Steps steps, Map<StagePage.Address, StagePage> pages) {
            return new StagePointPatch(this, steps, pages);
        }
    }

    private final List<Points> blocks = new ArrayList<>();

    /** Takes a block's positions in degrees, which are missing where the grid has no cell. */
    public void add(int block, StagePage latitudes, StagePage longitudes) {
        int[] places = IntStream.range(0, latitudes.values.length).toArray();
        Points.of(
                        block,
                        places,
                        new CellPositions(microdegreesOf(latitudes), microdegreesOf(longitudes), new long[0]),
                        Arrays.stream(places)
                                .filter(place -> !Double.isNaN(latitudes.values[place]))
                                .toArray())
                .ifPresent(blocks::add);
    }

    public boolean isEmpty() {
        return blocks.isEmpty();
    }

    private static int[] microdegreesOf(StagePage degrees) {
        return Arrays.stream(degrees.values)
                .mapToInt(each -> Double.isNaN(each) ? CellPositions.DROPPED : Microdegrees.round(each))
                .toArray();
    }

    @Override
    public List<Shape> ownedBy(Trixel trixel, Box box) {
        Box bounds = TrixelCover.bounds(trixel);
        return blocks.stream()
                .filter(block -> block.extent.overlaps(box) && block.extent.overlaps(bounds))
                .<Shape>flatMap(block -> block.ownedBy(trixel, bounds).stream())
                .toList();
    }

    @Override
    public List<Shape> meeting(Box box, List<Box> anyOf) {
        return blocks.stream()
                .filter(block -> block.extent.overlaps(box) && anyOf.stream().anyMatch(block.extent::overlaps))
                .map(Shape.class::cast)
                .toList();
    }
}
