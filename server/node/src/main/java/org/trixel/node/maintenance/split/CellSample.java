package org.trixel.node.maintenance.split;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Htm;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;

/**
 * A random sample of a tile's cells, owned or halo, each of which stands for an equal share of the tile's bytes.
 * {@link SplitEstimator} draws it once, and it then forecasts the children's sizes for any {@link SplitShape}. Not
 * thread-safe.
 */
final class CellSample {
    /** A child has a piece for each of its parent's, even an empty one. */
    private static final long BYTES_PER_EMPTY_PIECE = 100;

    /** The halo is its batch's; the extent and times are its patch's. */
    record Cell(int latitude, int longitude, long time, Halo halo, Box extent, TimeRange times) {}

    /** One sampled cell in this many is used to estimate how patches would be cut. */
    private static final int PATCH_STRIDE = 16;

    /** About the edge of a trixel of level 0: a quarter of a great circle. */
    private static final long ROOT_EDGE_MILLIMETRES = 10_000_000_000L;

    /** A halo of more edges than this covers too many trixels to list for each cell. */
    private static final int MAX_EDGES_COVERED = 4;

    private final Tile tile;
    private final long bytes;
    private final int pieces;
    private final List<Cell> cells;
    private final Map<Integer, List<int[]>> placesByLevels = new HashMap<>();

    CellSample(Tile tile, long bytes, int pieces, List<Cell> cells) {
        this.tile = tile;
        this.bytes = bytes;
        this.pieces = pieces;
        this.cells = cells;
    }

    /** Gives each cell to every child that owns it, or has it in its halo. */
    SplitForecast forecast(SplitShape shape) {
        List<Tile> children = shape.childrenOf(tile);
        int trixels = children.size() / shape.parts();
        List<int[]> places = placesByLevels.computeIfAbsent(
                shape.levels(),
                levels -> cells.stream().map(cell -> placesOf(cell, levels)).toList());
        long[] counts = new long[children.size()];
        for (int first = 0; first < counts.length; first += trixels) {
            TimeRange period = children.get(first).period();
            for (int index = 0; index < cells.size(); index++) {
                Cell cell = cells.get(index);
                if (period.widenedBy(cell.halo().millis()).contains(cell.time())) {
                    for (int place : places.get(index)) {
                        counts[first + place]++;
                    }
                }
            }
        }
        long headers = Math.min(bytes, pieces * BYTES_PER_EMPTY_PIECE);
        double bytesPerCell = (double) (bytes - headers) / Math.max(cells.size(), 1);
        return new SplitForecast(
                shape,
                bytes,
                Arrays.stream(counts)
                        .mapToObj(count -> headers + Math.round(count * bytesPerCell))
                        .toList(),
                slices(children));
    }

    private double slices(List<Tile> children) {
        return IntStream.iterate(0, index -> index < cells.size(), index -> index + PATCH_STRIDE)
                .mapToObj(cells::get)
                .mapToLong(cell -> children.stream()
                        .filter(child -> child.period().overlaps(cell.times())
                                && TrixelCover.mayTouch(child.trixel(), cell.extent()))
                        .count())
                .map(count -> Math.max(count, 1))
                .average()
                .orElse(1);
    }

    /** The finer trixels that would keep a cell, numbered from 0 within the tile's. */
    private int[] placesOf(Cell cell, int levels) {
        if (levels == 0) {
            return new int[] {0};
        }
        int level = tile.trixel().level() + levels;
        if (cell.halo().millimetres() > MAX_EDGES_COVERED * (ROOT_EDGE_MILLIMETRES >> level)) {
            Trixel home = Htm.trixelOf(cell.latitude(), cell.longitude(), level);
            long first = tile.trixel().id() << (2 * levels);
            return IntStream.range(0, 1 << (2 * levels))
                    .filter(place -> TrixelCover.mayBeWithin(
                            home, new Trixel(first + place), cell.halo().millimetres()))
                    .toArray();
        }
        List<Trixel> near = cell.halo().millimetres() == 0
                ? List.of(Htm.trixelOf(cell.latitude(), cell.longitude(), level))
                : TrixelCover.ofCap(
                        cell.latitude(), cell.longitude(), cell.halo().millimetres(), level);
        return near.stream()
                .filter(trixel -> trixel.ancestor(tile.trixel().level()).equals(tile.trixel()))
                .mapToInt(trixel -> (int) (trixel.id() - (tile.trixel().id() << (2 * levels))))
                .toArray();
    }
}
