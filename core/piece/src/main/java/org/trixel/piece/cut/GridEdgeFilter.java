package org.trixel.piece.cut;

import java.util.function.IntUnaryOperator;
import org.trixel.mesh.Box;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * A floating-point filter for {@link GridTrixelMapper}: a cheap test of whether a cell is inside a trixel, in its halo,
 * or neither. It goes by the cell's <i>heights</i> over the trixel's three edges: the sines of its distances from those
 * great circles, positive on the inner side. With the sines and cosines of the grid's axes at hand, a height takes two
 * multiplications. Any cell that is not clear by a wide margin is left to the exact tests of {@link HaloRule} and
 * {@code HtmLocator}.
 */
final class GridEdgeFilter {
    /** Six metres, where the rules that this must agree with are out by 23 cm at most. */
    private static final double CLEAR = 1e-6;

    enum Side {
        /** A part of the cell's extent is inside. */
        TOUCHING,
        /** Neither inside nor in the halo. */
        AWAY,
        UNCLEAR
    }

    /** Of the rows or columns from {@code first} on. */
    private record Angles(int first, double[] radians, double[] cosines, double[] sines) {
        static Angles of(int first, int end, IntUnaryOperator microdegrees) {
            int count = end - first;
            Angles angles = new Angles(first, new double[count], new double[count], new double[count]);
            for (int index = 0; index < count; index++) {
                angles.radians[index] = microdegrees.applyAsInt(first + index) * Microdegrees.RADIANS;
                angles.cosines[index] = Math.cos(angles.radians[index]);
                angles.sines[index] = Math.sin(angles.radians[index]);
            }
            return angles;
        }

        double angle(int index) {
            return radians[index - first];
        }

        double cos(int index) {
            return cosines[index - first];
        }

        double sin(int index) {
            return sines[index - first];
        }
    }

    /** The centres of cells, and the edges of their extents. */
    private record Axis(Angles centres, Angles starts, Angles ends) {
        /** How far a height within a cell can exceed those at its two edges. No height curves faster than a sine. */
        double bulge(int index) {
            double length = ends.angle(index) - starts.angle(index);
            return length * length / 8;
        }
    }

    private final int left;
    private final int right;
    private final Axis rows;
    private final Axis columns;
    private final double haloSine;
    private final double reachSine;

    /** For a block of cells within one patch, ends excluded. Tables for a whole grid could take 150 MB. */
    GridEdgeFilter(RectilinearGrid grid, Halo halo, int top, int bottom, int left, int right) {
        this.left = left;
        this.right = right;
        GridExtents extents = GridExtents.of(grid);
        rows = new Axis(
                Angles.of(top, bottom, grid::latitude),
                Angles.of(top, bottom, row -> extents.extent(row, 0).south()),
                Angles.of(top, bottom, row -> extents.extent(row, 0).north()));
        columns = new Axis(
                Angles.of(left, right, grid::longitude),
                Angles.of(left, right, column -> extents.extent(0, column).west()),
                Angles.of(left, right, column -> {
                    Box extent = extents.extent(0, column);
                    return extent.west() + extent.width();
                }));
        haloSine = sineOf(halo.millimetres());
        reachSine = Math.max(haloSine, sineOf(extents.maxRadiusMillimetres()));
    }

    Border borderOf(Trixel trixel) {
        return new Border(TrixelCover.inwardNormals(trixel));
    }

    private static double sineOf(long millimetres) {
        return Math.sin(Math.min(Math.PI / 2, (double) millimetres / Distance.EARTH_RADIUS_MILLIMETRES)) + CLEAR;
    }

    /** One trixel's edges over the block's columns. Its bitmaps are rows of a patch. */
    final class Border {
        private final double[][] normals;

        /** By edge and column, the height that a centre would have on the equator. */
        private final double[][] outward;

        private Border(double[][] normals) {
            this.normals = normals;
            outward = new double[normals.length][right - left];
            for (int edge = 0; edge < normals.length; edge++) {
                for (int column = left; column < right; column++) {
                    outward[edge][column - left] = outward(normals[edge], columns.centres, column);
                }
            }
        }

        /** Writes the bitmap of the cells that are clearly inside, and that of the others that may be in reach. */
        void sift(int row, long[] insideAndClose) {
            double cos = rows.centres.cos(row);
            double sin = rows.centres.sin(row);
            double[] a = outward[0];
            double[] b = outward[1];
            double[] c = outward[2];
            double aUp = normals[0][2] * sin;
            double bUp = normals[1][2] * sin;
            double cUp = normals[2][2] * sin;
            long inside = 0;
            long close = 0;
            for (int i = 0; i < a.length; i++) {
                double overA = a[i] * cos + aUp;
                double overB = b[i] * cos + bUp;
                double overC = c[i] * cos + cUp;
                if (overA > CLEAR && overB > CLEAR && overC > CLEAR) {
                    inside |= 1L << left + i;
                } else if (overA >= -reachSine && overB >= -reachSine && overC >= -reachSine) {
                    close |= 1L << left + i;
                }
            }
            insideAndClose[0] = inside;
            insideAndClose[1] = close;
        }

        /** For a cell that is not clearly inside. */
        Side sideOf(int row, int column) {
            double bulge = rows.bulge(row) + columns.bulge(column);
            int cornersInside = 0b1111;
            for (double[] normal : normals) {
                double centre = height(normal, rows.centres, row, columns.centres, column);
                boolean isAway = centre < -haloSine;
                for (int corner = 0; corner < 4; corner++) {
                    Angles latitudes = corner < 2 ? rows.starts : rows.ends;
                    Angles longitudes = corner % 2 == 0 ? columns.starts : columns.ends;
                    double height = height(normal, latitudes, row, longitudes, column);
                    isAway &= height + bulge < -CLEAR;
                    cornersInside &= height > CLEAR ? -1 : ~(1 << corner);
                }
                if (isAway) {
                    return Side.AWAY;
                }
            }
            return cornersInside == 0 ? Side.UNCLEAR : Side.TOUCHING;
        }
    }

    private static double height(double[] normal, Angles latitudes, int row, Angles longitudes, int column) {
        return outward(normal, longitudes, column) * latitudes.cos(row) + normal[2] * latitudes.sin(row);
    }

    private static double outward(double[] normal, Angles longitudes, int column) {
        return normal[0] * longitudes.cos(column) + normal[1] * longitudes.sin(column);
    }
}
