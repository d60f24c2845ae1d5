package org.trixel.piece.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Trixel;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.piece.PointWriter;

/**
 * Works out, for an ingest, which trixel owns each cell of a swath or a curvilinear grid, and which trixels have the
 * cell in their halo. It takes one of the {@link PointClusters} at a time, and tests single cells only if several
 * trixels are near the cluster.
 */
record PointTrixelMapper(HaloRule rule, int level, int patchCells) {
    /** With more trixels than this near a cluster, descending from the roots for each cell beats trying them all. */
    private static final int MAX_CANDIDATES = 16;

    /** Cells that a trixel holds, or has in its halo, as ascending indexes into their band. */
    record Share(Trixel trixel, boolean isInside, int[] cells) {
        /** Encodes some of its cells. {@code firstIndex} is the index in the file of the band's first cell. */
        PatchSelection.OfPoints select(int[] some, CellPositions positions, long firstIndex) {
            PointWriter.Encoded points = PointWriter.encode(positions, some, cell -> firstIndex + cell);
            return new PatchSelection.OfPoints(trixel, isInside, some, points);
        }
    }

    /** For a band of a curvilinear grid. */
    List<PatchSelection> select(CellSource source, BandPart part, UnaryOperator<PatchSelection> charge) {
        CellPositions positions = part.positionsIn(source);
        long firstIndex = part.firstIndexIn(source);
        return map(positions, share -> List.of(charge.apply(share.select(share.cells(), positions, firstIndex))));
    }

    /** Applies a function to every share, on several threads, and joins the results in a fixed order. */
    <T> List<T> map(CellPositions positions, Function<Share, List<T>> function) {
        List<PointClusters.Cluster> clusters = PointClusters.of(positions, patchCells);
        return ParallelLoop.collect(clusters.size(), positions.latitudes().length, index -> {
            List<T> results = new ArrayList<>();
            shares(positions, clusters.get(index)).forEach(share -> results.addAll(function.apply(share)));
            return results;
        });
    }

    private List<Share> shares(CellPositions positions, PointClusters.Cluster cluster) {
        List<Trixel> near = rule.trixelsNear(cluster.extent(), level);
        if (near.size() == 1) {
            return List.of(new Share(near.getFirst(), true, cluster.cells()));
        }
        Map<Trixel, IntStream.Builder> inside = new TreeMap<>();
        Map<Trixel, IntStream.Builder> halo = new TreeMap<>();
        HtmLocator locator = new HtmLocator(level);
        for (int cell : cluster.cells()) {
            int latitude = positions.latitudes()[cell];
            int longitude = positions.longitudes()[cell];
            Trixel owner = locator.trixelOf(latitude, longitude);
            inside.computeIfAbsent(owner, _ -> IntStream.builder()).add(cell);
            for (Trixel trixel : near.size() > MAX_CANDIDATES ? rule.trixelsNear(latitude, longitude, level) : near) {
                if (!trixel.equals(owner) && rule.reaches(trixel, latitude, longitude)) {
                    halo.computeIfAbsent(trixel, _ -> IntStream.builder()).add(cell);
                }
            }
        }
        List<Share> shares = new ArrayList<>();
        inside.forEach((trixel, cells) ->
                shares.add(new Share(trixel, true, cells.build().toArray())));
        halo.forEach((trixel, cells) ->
                shares.add(new Share(trixel, false, cells.build().toArray())));
        return shares;
    }
}
