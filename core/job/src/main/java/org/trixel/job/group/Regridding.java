package org.trixel.job.group;

import org.trixel.mesh.Box;

/** Groups under {@code regrid}: a cell of the driving grid may belong to several, and has a weight in each. */
public sealed interface Regridding extends SpaceGroups permits RegriddedCells, Stations {
    interface Member {
        void belongsTo(long group, double weight);
    }

    /** The lowest of a cell's groups, whose chunk counts it as scanned; or -1 if it is no driving cell. */
    long firstGroupOf(int row, int column);

    /** Gives those of a cell's groups that lie from {@code first} up to, but not including, {@code end}. */
    void forEachGroupOf(int row, int column, long first, long end, Member member);

    /** Holds all the driving cells. */
    Box bound();
}
