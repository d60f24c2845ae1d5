package org.trixel.mesh;

import static org.trixel.mesh.Microdegrees.QUARTER_TURN;

import java.util.List;
import java.util.function.Predicate;

/**
 * A trixel's edge normals and bounding box, precomputed for the intersection tests of {@link TrixelCover}. Shapes are
 * immutable and shared by all threads: coarse ones are cached for good, and finer ones in a small table of recent use.
 */
final class TrixelShape {
    /** The finest level of base tiles. All shapes down to it take some 30 MB, but only those asked for are made. */
    private static final int MAX_CACHED_LEVEL = 6;

    private static final int RECENT_BITS = 12;

    /** Finer shapes, by a hash of their id: a split tile is asked about for cell after cell. Filled as children are. */
    private static final TrixelShape[] RECENT = new TrixelShape[1 << RECENT_BITS];

    private static final List<TrixelShape> ROOTS =
            Triangle.ROOTS.stream().map(root -> new TrixelShape(root, 0)).toList();

    private final Triangle triangle;
    private final int level;
    private final Edge[] edges;
    private final int south;
    private final int north;

    /** Leaves aside that a pole, which one trixel owns, can be given with any longitude. */
    private final Box box;

    /** Filled without a lock: shapes are immutable, and two threads would make equal ones. */
    private final TrixelShape[] children = new TrixelShape[4];

    /** {@code normal} points into the trixel; {@code forward} and {@code backward} point along it from either end. */
    private record Edge(Vector3 start, Vector3 normal, Vector3 forward, Vector3 backward) {
        static Edge of(Vector3 start, Vector3 end) {
            Vector3 normal = start.cross(end.minus(start)).normalised();
            return new Edge(start, normal, normal.cross(start), end.cross(normal));
        }

        boolean liesBeside(Vector3 point) {
            return forward.dot(point) >= 0 && backward.dot(point) >= 0;
        }
    }

    private TrixelShape(Triangle triangle, int level) {
        this.triangle = triangle;
        this.level = level;
        edges = new Edge[] {
            Edge.of(triangle.a(), triangle.b()),
            Edge.of(triangle.b(), triangle.c()),
            Edge.of(triangle.c(), triangle.a())
        };
        int root = (int) (triangle.id() >> 2 * level);
        boolean isNorthern = root >= 12;
        int low = Math.max((int) lowestLatitude() - 1, isNorthern ? 0 : 1);
        int high = Math.min((int) highestLatitude(isNorthern) + 2, QUARTER_TURN);
        south = isNorthern ? low : -high;
        north = isNorthern ? Math.min(high + 1, QUARTER_TURN) : 1 - low;
        box = boxInQuadrant(isNorthern ? 15 - root : root - 8);
    }

    static List<TrixelShape> roots() {
        return ROOTS;
    }

    static TrixelShape of(Trixel trixel) {
        int shift = 2 * trixel.level();
        TrixelShape shape = ROOTS.get((int) (trixel.id() >> shift) - 8);
        while (shift > 0) {
            shift -= 2;
            shape = shape.child((int) (trixel.id() >> shift) & 3);
        }
        return shape;
    }

    Trixel trixel() {
        return new Trixel(triangle.id());
    }

    int level() {
        return level;
    }

    TrixelShape child(int digit) {
        long id = 4 * triangle.id() + digit;
        TrixelShape[] kept = level < MAX_CACHED_LEVEL ? children : RECENT;
        int place = level < MAX_CACHED_LEVEL ? digit : (int) (id * 0x9E3779B97F4A7C15L >>> -RECENT_BITS);
        TrixelShape child = kept[place];
        if (child == null || child.triangle.id() != id) {
            child = new TrixelShape(triangle.child(digit), level + 1);
            kept[place] = child;
        }
        return child;
    }

    Box bounds() {
        return mayOwnPole() ? new Box(south, north, Box.WORLD.west(), Box.WORLD.east()) : box;
    }

    boolean mayOverlap(Box other) {
        boolean sharesPole = other.containsLatitude(north > 0 ? QUARTER_TURN : -QUARTER_TURN) && mayOwnPole();
        return sharesPole || box.overlaps(other);
    }

    double[][] inwardNormals() {
        double[][] normals = new double[edges.length][];
        for (int edge = 0; edge < edges.length; edge++) {
            Vector3 normal = edges[edge].normal;
            normals[edge] = new double[] {normal.x(), normal.y(), normal.z()};
        }
        return normals;
    }

    boolean allEdges(Predicate<Vector3> testOfInwardNormal) {
        for (Edge edge : edges) {
            if (!testOfInwardNormal.test(edge.normal)) {
                return false;
            }
        }
        return true;
    }

    boolean isWithin(AngularReach reach, Vector3 point) {
        boolean isInside = true;
        for (Edge edge : edges) {
            double height = edge.normal.dot(point);
            if (height < -reach.sine()) {
                return false;
            }
            isInside &= height >= 0;
        }
        return isInside || isBorderWithin(reach, point);
    }

    /** The edges of two trixels never cross, so they come closest at a corner of one. */
    boolean isWithin(AngularReach reach, TrixelShape other) {
        for (int corner = 0; corner < 3; corner++) {
            if (isWithin(reach, other.edges[corner].start) || other.isWithin(reach, edges[corner].start)) {
                return true;
            }
        }
        return false;
    }

    private boolean isBorderWithin(AngularReach reach, Vector3 point) {
        for (Edge edge : edges) {
            if (edge.start.chordSquaredTo(point) <= reach.chordSquared()
                    || (edge.liesBeside(point) && Math.abs(edge.normal.dot(point)) <= reach.sine())) {
                return true;
            }
        }
        return false;
    }

    private boolean mayOwnPole() {
        return (south == -QUARTER_TURN || north == QUARTER_TURN) && box.west() >= 0 && box.west() < QUARTER_TURN;
    }

    /** Counted from the equator, as is the highest. Edges bulge poleward, so this one is at a corner. */
    private double lowestLatitude() {
        double lowest = QUARTER_TURN;
        for (Edge edge : edges) {
            lowest = Math.min(lowest, elevation(edge.start));
        }
        return lowest;
    }

    private double highestLatitude(boolean isNorthern) {
        Vector3 pole = new Vector3(0, 0, isNorthern ? 1 : -1);
        double highest = 0;
        for (Edge edge : edges) {
            highest = Math.max(highest, elevation(edge.start));
            if (edge.forward.dot(pole) > 0 && edge.backward.dot(pole) > 0) {
                highest = Math.max(highest, QUARTER_TURN - elevation(edge.normal));
            }
        }
        return highest;
    }

    /** The root's own meridians are exact, so the box needs no padding there. */
    private Box boxInQuadrant(int quadrant) {
        int origin = quadrant * QUARTER_TURN;
        int west = QUARTER_TURN;
        int east = 0;
        for (Edge edge : edges) {
            Vector3 corner = edge.start;
            if (corner.x() != 0 || corner.y() != 0) {
                long longitude = Math.round(StrictMath.atan2(corner.y(), corner.x()) / Microdegrees.RADIANS);
                int offset = Microdegrees.wrap(longitude - origin);
                west = Math.min(west, Math.max(offset - 2, 0));
                east = Math.max(east, Math.min(offset + 3, QUARTER_TURN));
            }
        }
        return Box.eastwardFrom(south, north, origin + west, east - west);
    }

    private static double elevation(Vector3 vector) {
        double outward = Math.sqrt(vector.x() * vector.x() + vector.y() * vector.y());
        return StrictMath.atan2(Math.abs(vector.z()), outward) / Microdegrees.RADIANS;
    }
}
