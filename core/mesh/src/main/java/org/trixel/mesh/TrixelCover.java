package org.trixel.mesh;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Region coverings: finds the trixels that a box, a cap or the surroundings of another trixel may meet, across poles
 * and the antimeridian. Ingests use it to decide which tiles need a cell in their halo, and jobs to decide which tiles
 * to scan.
 *
 * <p>The tests are conservative. A cover may list too many trixels, which costs bytes; it never lists too few, which
 * would change a result. Answers are the same on every machine, and lists are in order of id.
 */
public final class TrixelCover {
    private TrixelCover() {}

    public static List<Trixel> ofBox(Box box, int level) {
        return descend(BufferedBox.inside(box)::mayMeet, level);
    }

    /** The trixels within a distance of a box. */
    public static List<Trixel> ofBox(Box box, long millimetres, int level) {
        return descend(BufferedBox.within(box, millimetres)::mayMeet, level);
    }

    /** The trixels within a distance of a position. Too many only by 23 cm. */
    public static List<Trixel> ofCap(int latitude, int longitude, long millimetres, int level) {
        AngularReach reach = AngularReach.of(millimetres);
        Vector3 centre = Vector3.near(latitude, longitude);
        return descend(shape -> shape.isWithin(reach, centre), level);
    }

    /** The trixels within a distance of a trixel of any level, itself and those that touch it included. */
    public static List<Trixel> near(Trixel trixel, long millimetres, int level) {
        AngularReach reach = AngularReach.of(millimetres);
        TrixelShape home = TrixelShape.of(trixel);
        return descend(shape -> shape.isWithin(reach, home), level);
    }

    public static boolean mayTouch(Trixel trixel, Box box) {
        return BufferedBox.inside(box).mayMeet(TrixelShape.of(trixel));
    }

    /** True only if the trixel holds every position of the box. Unlike the other answers, it may be no too often. */
    public static boolean surelyHolds(Trixel trixel, Box box) {
        BufferedBox inside = BufferedBox.inside(box);
        for (int level = trixel.level(); level >= 0; level--) {
            long id = trixel.ancestor(level).id();
            int siblings = level == 0 ? 8 : 4;
            for (long other = id & -siblings; other <= (id | siblings - 1); other++) {
                if (other != id && inside.mayMeet(TrixelShape.of(new Trixel(other)))) {
                    return false;
                }
            }
        }
        return true;
    }

    public static boolean mayBeWithin(Trixel trixel, Box box, long millimetres) {
        return BufferedBox.within(box, millimetres).mayMeet(TrixelShape.of(trixel));
    }

    /** For trixels of any two levels. */
    public static boolean mayBeWithin(Trixel trixel, Trixel other, long millimetres) {
        return TrixelShape.of(trixel).isWithin(AngularReach.of(millimetres), TrixelShape.of(other));
    }

    public static boolean mayBeWithin(Trixel trixel, int latitude, int longitude, long millimetres) {
        return TrixelShape.of(trixel).isWithin(AngularReach.of(millimetres), Vector3.near(latitude, longitude));
    }

    /** The x, y and z of three unit vectors, each normal to an edge's great circle and pointing into the trixel. */
    public static double[][] inwardNormals(Trixel trixel) {
        return TrixelShape.of(trixel).inwardNormals();
    }

    /** Holds every position of the trixel. The owner of a pole gets all longitudes, since a pole may have any. */
    public static Box bounds(Trixel trixel) {
        return TrixelShape.of(trixel).bounds();
    }

    /** Holds every position within a distance of a box. */
    public static Box around(Box box, long millimetres) {
        return BufferedBox.widen(box, millimetres);
    }

    private static List<Trixel> descend(Predicate<TrixelShape> mayMeet, int level) {
        checkArgument(level >= 0 && level <= Trixel.MAX_LEVEL, "There is no HTM level %s", level);
        List<Trixel> found = new ArrayList<>();
        for (TrixelShape root : TrixelShape.roots()) {
            descend(root, mayMeet, level, found);
        }
        return found;
    }

    private static void descend(TrixelShape shape, Predicate<TrixelShape> mayMeet, int level, List<Trixel> found) {
        if (!mayMeet.test(shape)) {
            return;
        }
        if (shape.level() == level) {
            found.add(shape.trixel());
            return;
        }
        for (int digit = 0; digit < 4; digit++) {
            descend(shape.child(digit), mayMeet, level, found);
        }
    }
}
