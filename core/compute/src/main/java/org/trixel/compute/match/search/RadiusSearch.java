package org.trixel.compute.match.search;

import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Distance;

/**
 * The general range search: finds all eligible cells of a {@link PointTree} within a distance of each query. A node
 * that lies wholly inside is reported as one run, however many cells it has.
 */
public final class RadiusSearch extends TreeSearch {

    public RadiusSearch(QueryPoints queryPoints, long[] times, TimeEligibility.Within within, long radiusMillimetres) {
        super(queryPoints, times, within, radiusMillimetres);
        setLimit(Distance.chord((double) radiusMillimetres));
    }

    /** Adds runs of the tree's order, whose target is the query. */
    public void find(PointTree tree, int query, PartnerRuns runs) {
        begin(query);
        visit(tree, PointTree.ROOT, runs);
    }

    private void visit(PointTree tree, int node, PartnerRuns runs) {
        if (gapTo(tree, node) > surelyFarther) {
            return;
        }
        IndexedPoints points = tree.points();
        if (isWhollyInside(tree, node)) {
            runs.add(query, tree.from(node), tree.to(node));
        } else if (!tree.isLeaf(node)) {
            visit(tree, node + 1, runs);
            visit(tree, tree.secondChild(node), runs);
        } else if (!tree.isPile(node)) {
            for (int place = tree.from(node); place < tree.to(node); place++) {
                if (isEligible(points.time(place)) && isInside(points, place)) {
                    runs.add(query, place, place + 1);
                }
            }
        } else if (isInside(points, tree.from(node))) {
            runs.add(query, tree.firstNotBefore(node, earliest), tree.firstNotBefore(node, latest + 1));
        }
    }

    private boolean isWhollyInside(PointTree tree, int node) {
        return tree.greatestChordSquared(node, x, y, z) < surelyNearer
                && isEligible(tree.earliest(node))
                && isEligible(tree.latest(node));
    }

    private boolean isInside(IndexedPoints points, int place) {
        double chordSquared = points.chordSquared(place, x, y, z);
        return chordSquared < surelyNearer
                || (chordSquared <= surelyFarther && millimetresTo(points.candidate(place)) <= radiusMillimetres);
    }
}
