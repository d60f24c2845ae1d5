package org.trixel.compute.match.search;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.job.join.Eligibility;
import org.trixel.mesh.Distance;

/**
 * Finds the nearest eligible cell for each of some queries, in any number of trees, one tree after another. Chords
 * decide wherever they differ by more than a millimetre; the rest is left to exact distances and the rule for ties.
 */
public final class NearestSearch extends TreeSearch {
    private final double[] chords;
    private final @Nullable CellGroup[] groups;
    private final int[] cells;

    /** Where the best cell so far lies in the tree being searched, or -1 if it is not there. */
    private int bestPlace;

    public NearestSearch(Queries queries, long[] times, Eligibility.Within within, long radiusMillimetres) {
        super(queries, times, within, radiusMillimetres);
        chords = new double[queries.count()];
        groups = new CellGroup[queries.count()];
        cells = new int[queries.count()];
        Arrays.fill(chords, Distance.chord((double) radiusMillimetres));
    }

    /** Returns whether the tree has a better partner for any query. */
    public boolean searchIn(PointTree tree) {
        boolean isAnyBetter = false;
        for (int next = 0; next < chords.length; next++) {
            // A row on a pole is one query, and a costly one: every cell of the next row ties.
            if (repeatsPrevious(next)) {
                groups[next] = groups[next - 1];
                cells[next] = cells[next - 1];
            } else {
                isAnyBetter |= improve(tree, next);
            }
        }
        return isAnyBetter;
    }

    /** The group of a query's partner, or null while it has none. */
    public @Nullable CellGroup groupOf(int query) {
        return groups[query];
    }

    /** The number of a query's partner in its group. */
    public int cellOf(int query) {
        return cells[query];
    }

    private boolean improve(PointTree tree, int query) {
        begin(tree, query);
        setLimit(chords[query]);
        bestPlace = -1;
        if (gapTo(PointTree.ROOT) <= surelyFarther) {
            visit(PointTree.ROOT);
        }
        if (bestPlace < 0) {
            return false;
        }
        groups[query] = tree.cells();
        cells[query] = tree.order()[bestPlace];
        return true;
    }

    private void visit(int node) {
        if (tree.isLeaf(node)) {
            visitLeaf(node);
            return;
        }
        int second = tree.secondChild(node);
        double firstGap = gapTo(node + 1);
        double secondGap = gapTo(second);
        boolean isFirstNearer = firstGap <= secondGap;
        if ((isFirstNearer ? firstGap : secondGap) <= surelyFarther) {
            visit(isFirstNearer ? node + 1 : second);
            if ((isFirstNearer ? secondGap : firstGap) <= surelyFarther) {
                visit(isFirstNearer ? second : node + 1);
            }
        }
    }

    private void visitLeaf(int leaf) {
        if (tree.isPile(leaf)) {
            visitPile(leaf);
            return;
        }
        for (int place = tree.from(leaf); place < tree.to(leaf); place++) {
            consider(place);
        }
    }

    /** Only the first cell at the closest time on either side can win. */
    private void visitPile(int pile) {
        int after = tree.firstNotBefore(pile, time);
        if (after < tree.to(pile)) {
            consider(after);
        }
        if (after > tree.from(pile)) {
            consider(tree.firstNotBefore(pile, tree.time(after - 1)));
        }
    }

    private void consider(int place) {
        double chordSquared = tree.chordSquared(place, x, y, z);
        if (chordSquared <= surelyFarther && isEligible(place) && (chordSquared < surelyNearer || winsExactly(place))) {
            bestPlace = place;
            chords[query] = Math.sqrt(chordSquared);
            setLimit(chords[query]);
        }
    }

    private boolean winsExactly(int place) {
        Candidate candidate = candidateAt(place);
        long millimetres = millimetresTo(candidate);
        if (bestPlace < 0 && groups[query] == null) {
            return millimetres <= radiusMillimetres;
        }
        Candidate best = bestPlace >= 0 ? candidateAt(bestPlace) : groups[query].candidate(cells[query]);
        int order = Long.compare(millimetres, millimetresTo(best));
        if (order == 0) {
            order = Long.compare(Math.abs(candidate.time() - time), Math.abs(best.time() - time));
        }
        return (order == 0 ? candidate.compareTo(best) : order) < 0;
    }

    private Candidate candidateAt(int place) {
        return tree.cells().candidate(tree.order()[place]);
    }
}
