package org.trixel.compute.match.search;

import org.trixel.job.join.Eligibility;
import org.trixel.mesh.Distance;

/** Finds all eligible cells within a distance. A node that lies wholly inside is one run, however large it is. */
public final class RadiusSearch extends TreeSearch {

    public RadiusSearch(Queries queries, long[] times, Eligibility.Within within, long radiusMillimetres) {
        super(queries, times, within, radiusMillimetres);
        setLimit(Distance.chord((double) radiusMillimetres));
    }

    /** Adds runs of the tree's order, whose target is the query. */
    public void find(PointTree tree, int query, Runs runs) {
        begin(tree, query);
        visit(PointTree.ROOT, runs);
    }

    private void visit(int node, Runs runs) {
        if (gapTo(node) > surelyFarther) {
            return;
        }
        if (isWhollyInside(node)) {
            runs.add(query, tree.from(node), tree.to(node));
        } else if (!tree.isLeaf(node)) {
            visit(node + 1, runs);
            visit(tree.secondChild(node), runs);
        } else if (!tree.isPile(node)) {
            for (int place = tree.from(node); place < tree.to(node); place++) {
                if (isEligible(place) && isInside(place)) {
                    runs.add(query, place, place + 1);
                }
            }
        } else if (isInside(tree.from(node))) {
            runs.add(query, tree.firstNotBefore(node, earliest), tree.firstNotBefore(node, latest + 1));
        }
    }

    private boolean isWhollyInside(int node) {
        return tree.greatestChordSquared(node, x, y, z) < surelyNearer
                && tree.earliest(node) >= earliest
                && tree.latest(node) <= latest;
    }

    private boolean isInside(int place) {
        double chordSquared = tree.chordSquared(place, x, y, z);
        return chordSquared < surelyNearer
                || (chordSquared <= surelyFarther
                        && millimetresTo(tree.cells().candidate(tree.order()[place])) <= radiusMillimetres);
    }
}
