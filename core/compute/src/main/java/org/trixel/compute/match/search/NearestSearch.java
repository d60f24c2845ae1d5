package org.trixel.compute.match.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Distance;

/**
 * The general nearest-neighbour search, which copes with any spread of cells: finds the nearest eligible partner of
 * each of the {@link QueryPoints}, in any number of {@link CellGroup}s. It searches {@link PointBuckets} first, and a
 * {@link PointTree} where those are too crowded. Chords decide wherever they differ by more than a millimetre; exact
 * distances and the rule for ties settle the rest.
 */
public final class NearestSearch extends TreeSearch {
    /** In buckets. Chosen by measurement, as the next is; see journal/decisions/nearest.md. */
    private static final double FIRST_HALF_SIDE = 0.75;

    /** A square with more cells and rows than this costs more than the tree. */
    private static final int MAX_SCANNED = 400;

    private static final long PLACE_MASK = (1 << CellGroup.NUMBER_BITS) - 1;
    private static final long NOTHING = Long.MAX_VALUE;

    private final double[] chords;
    private final int[] cells;

    /** For each query, its partner's group as an index into {@link #searched}, or -1. */
    private final int[] groups;

    private List<CellGroup> searched = List.of();
    private int group;

    public NearestSearch(QueryPoints queryPoints, long[] times, TimeEligibility.Within within, long radiusMillimetres) {
        super(queryPoints, times, within, radiusMillimetres);
        chords = new double[queryPoints.count()];
        cells = new int[queryPoints.count()];
        groups = new int[queryPoints.count()];
        Arrays.fill(chords, Distance.chord((double) radiusMillimetres));
        Arrays.fill(groups, -1);
    }

    /**
     * To be called once. Every group is first searched just around each query: most queries find a partner that way,
     * and then need not look far into the groups that merely lie within the radius.
     */
    public void searchIn(List<CellGroup> candidates, Function<CellGroup, PointBuckets> bucketsOf) {
        searched = candidates;
        List<BitSet> unsettled = new ArrayList<>();
        for (group = 0; group < searched.size(); group++) {
            unsettled.add(searchNearby(bucketsOf.apply(searched.get(group))));
        }
        for (group = 0; group < searched.size(); group++) {
            if (!unsettled.get(group).isEmpty()) {
                PointBuckets buckets = bucketsOf.apply(searched.get(group));
                unsettled.get(group).stream().forEach(next -> searchFurther(buckets, next));
            }
        }
        for (int next = 0; next < chords.length; next++) {
            if (repeatsPrevious(next)) {
                groups[next] = groups[next - 1];
                cells[next] = cells[next - 1];
            }
        }
    }

    /** The groups that hold a partner, as indexes into those searched. */
    public int[] winningGroups() {
        BitSet winners = new BitSet();
        for (int winner : groups) {
            if (winner >= 0) {
                winners.set(winner);
            }
        }
        return winners.stream().toArray();
    }

    /** The group of a query's partner, as an index into those searched, or -1. */
    public int groupOf(int query) {
        return groups[query];
    }

    /** The number of a query's partner in its group. */
    public int cellOf(int query) {
        return cells[query];
    }

    /** Returns the queries for which the group may have a better partner further out. */
    private BitSet searchNearby(PointBuckets buckets) {
        BitSet unsettled = new BitSet();
        double halfSide = FIRST_HALF_SIDE * buckets.side();
        for (int next = 0; next < chords.length; next++) {
            double gap = buckets.leastChord(vectors, next);
            // A row on a pole is one query, and a costly one: every cell of the next row ties.
            if (gap <= needed(next) && mayWant(next, buckets.times()) && !repeatsPrevious(next)) {
                resume(next);
                if (gap > halfSide || !scanSquare(buckets, halfSide) || needed(next) > halfSide) {
                    unsettled.set(next);
                }
            }
        }
        return unsettled;
    }

    /** Widens a square until it holds every cell that could beat the best so far. */
    private void searchFurther(PointBuckets buckets, int next) {
        if (buckets.leastChord(vectors, next) > needed(next)) {
            return;
        }
        resume(next);
        double halfSide = FIRST_HALF_SIDE * buckets.side();
        do {
            halfSide = Math.min(2 * halfSide, needed(next));
            if (!scanSquare(buckets, halfSide)) {
                visit(buckets.tree(), PointTree.ROOT);
                return;
            }
        } while (needed(next) > halfSide);
    }

    private void resume(int next) {
        begin(next);
        setLimit(chords[next]);
    }

    /** How far off a cell may be that beats a query's best so far. */
    private double needed(int next) {
        return chords[next] + IndexedPoints.CHORD_DOUBT;
    }

    /** Returns false if the square is too large. Unless the nearest two cells almost tie, one of them is considered. */
    private boolean scanSquare(PointBuckets buckets, double halfSide) {
        IndexedPoints points = buckets.points();
        int firstColumn = buckets.columnAt(vectors, query, -halfSide);
        int endColumn = buckets.columnAt(vectors, query, halfSide) + 1;
        int firstRow = buckets.rowAt(vectors, query, -halfSide);
        int lastRow = buckets.rowAt(vectors, query, halfSide);
        long nearest = NOTHING;
        long second = NOTHING;
        int scanned = lastRow - firstRow;
        for (int row = firstRow; row <= lastRow; row++) {
            int from = buckets.start(row, firstColumn);
            int to = buckets.start(row, endColumn);
            scanned += to - from;
            if (scanned > MAX_SCANNED) {
                return false;
            }
            for (int place = from; place < to; place++) {
                long packed = pack(points, place);
                second = Math.min(second, Math.max(nearest, packed));
                nearest = Math.min(nearest, packed);
            }
        }
        if (nearest != NOTHING) {
            consider(points, (int) (nearest & PLACE_MASK));
        }
        if (second != NOTHING && Double.longBitsToDouble(second & ~PLACE_MASK) <= surelyFarther) {
            for (int row = firstRow; row <= lastRow; row++) {
                considerAll(points, buckets.start(row, firstColumn), buckets.start(row, endColumn));
            }
        }
        return true;
    }

    /** One long that sorts as a cell's squared chord does, and has its place for the lowest bits. Needs no branch. */
    private long pack(IndexedPoints points, int place) {
        long ineligible = (points.time(place) - earliest | latest - points.time(place)) >> 63 & NOTHING;
        return Double.doubleToRawLongBits(points.chordSquared(place, x, y, z)) & ~PLACE_MASK | place | ineligible;
    }

    private void visit(PointTree tree, int node) {
        if (tree.isLeaf(node)) {
            visitLeaf(tree, node);
            return;
        }
        int second = tree.secondChild(node);
        double firstGap = gapTo(tree, node + 1);
        double secondGap = gapTo(tree, second);
        boolean isFirstNearer = firstGap <= secondGap;
        if ((isFirstNearer ? firstGap : secondGap) <= surelyFarther) {
            visit(tree, isFirstNearer ? node + 1 : second);
            if ((isFirstNearer ? secondGap : firstGap) <= surelyFarther) {
                visit(tree, isFirstNearer ? second : node + 1);
            }
        }
    }

    /** In a pile, only the first cell at the closest time on either side can win. */
    private void visitLeaf(PointTree tree, int leaf) {
        IndexedPoints points = tree.points();
        if (!tree.isPile(leaf)) {
            considerAll(points, tree.from(leaf), tree.to(leaf));
            return;
        }
        int after = tree.firstNotBefore(leaf, time);
        if (after < tree.to(leaf)) {
            consider(points, after);
        }
        if (after > tree.from(leaf)) {
            consider(points, tree.firstNotBefore(leaf, points.time(after - 1)));
        }
    }

    private void considerAll(IndexedPoints points, int from, int to) {
        for (int place = from; place < to; place++) {
            consider(points, place);
        }
    }

    private void consider(IndexedPoints points, int place) {
        double chordSquared = points.chordSquared(place, x, y, z);
        if (chordSquared <= surelyFarther
                && isEligible(points.time(place))
                && (chordSquared < surelyNearer || winsExactly(points, place))) {
            groups[query] = group;
            cells[query] = points.order()[place];
            chords[query] = Math.sqrt(chordSquared);
            setLimit(chords[query]);
        }
    }

    private boolean winsExactly(IndexedPoints points, int place) {
        if (groups[query] == group && cells[query] == points.order()[place]) {
            return false;
        }
        NearestCandidate candidate = points.candidate(place);
        if (groups[query] < 0) {
            return millimetresTo(candidate) <= radiusMillimetres;
        }
        NearestCandidate best = searched.get(groups[query]).candidate(cells[query]);
        return candidate.beats(best, queryPoints.latitude(query), queryPoints.longitude(query), time);
    }
}
