package org.trixel.compute.match.search;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.ULE;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.trixel.piece.simd.PreferredSpecies.FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.INTS;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;

/**
 * The Vector API loops of a {@link BruteForceSearch}. They work on whole vectors, so their arrays need room for 64
 * cells past the last.
 */
final class BruteForceLoops {
    /** How many queries are searched for together. */
    static final int LANES = INTS.length();

    /** Writes a bit for each position, whether it is in a box. Bits past the count are undefined. */
    void select(int[] latitudes, int[] longitudes, int count, Box box, long[] inside) {
        int height = box.north() - box.south();
        int width = box.width();
        Arrays.fill(inside, 0);
        for (int i = 0; i < count; i += INTS.length()) {
            IntVector north = IntVector.fromArray(INTS, latitudes, i).sub(box.south());
            IntVector east = IntVector.fromArray(INTS, longitudes, i).sub(box.west());
            east = east.add(east.lanewise(ASHR, 31).and(Microdegrees.FULL_TURN));
            inside[i / Long.SIZE] |=
                    north.compare(ULE, height).and(east.lt(width)).toLong() << i;
        }
    }

    /** Replaces the numbers of partners by their origins, and leaves negative outcomes as they are. */
    void toOrigins(int[] found, int count, int[] origins, int[] scratch) {
        for (int i = 0; i < count; i += INTS.length()) {
            IntVector outcomes = IntVector.fromArray(INTS, found, i);
            outcomes.max(0).intoArray(scratch, 0);
            IntVector.fromArray(INTS, origins, 0, scratch, 0)
                    .blend(outcomes, outcomes.lt(0))
                    .intoArray(found, i);
        }
    }

    /** Writes the sine, and one less the cosine, of the shorter angle from an origin to each coordinate. */
    void turn(int[] microdegrees, int count, int origin, float[] sines, float[] versines) {
        for (int i = 0; i < count; i += INTS.length()) {
            IntVector angle = IntVector.fromArray(INTS, microdegrees, i).sub(origin);
            angle = angle.add(
                    angle.add(Microdegrees.HALF_TURN).lanewise(ASHR, 31).and(Microdegrees.FULL_TURN));
            angle = angle.sub(Microdegrees.FULL_TURN, angle.compare(GT, Microdegrees.HALF_TURN));
            ((FloatVector) angle.convert(I2F, 0))
                    .mul((float) (Microdegrees.RADIANS / 2))
                    .intoArray(sines, i);
        }
        halfSines(sines, count, versines);
        wholeSines(sines, count, versines);
    }

    /** Taylor's series, which up to a quarter turn are cut off below a float's last bit. */
    private static void halfSines(float[] halves, int count, float[] sines) {
        for (int i = 0; i < count; i += FLOATS.length()) {
            FloatVector x = FloatVector.fromArray(FLOATS, halves, i);
            FloatVector square = x.mul(x);
            square.mul(-1f / 39916800)
                    .add(1f / 362880)
                    .mul(square)
                    .add(-1f / 5040)
                    .mul(square)
                    .add(1f / 120)
                    .mul(square)
                    .add(-1f / 6)
                    .mul(square)
                    .mul(x)
                    .add(x)
                    .intoArray(sines, i);
        }
    }

    /** Takes half angles and their sines, and replaces them by the sines and versines of the whole. */
    private static void wholeSines(float[] halves, int count, float[] sines) {
        for (int i = 0; i < count; i += FLOATS.length()) {
            FloatVector x = FloatVector.fromArray(FLOATS, halves, i);
            FloatVector square = x.mul(x);
            FloatVector twiceCosine = square.mul(2f / 479001600)
                    .add(-2f / 3628800)
                    .mul(square)
                    .add(2f / 40320)
                    .mul(square)
                    .add(-2f / 720)
                    .mul(square)
                    .add(2f / 24)
                    .mul(square)
                    .add(-1f)
                    .mul(square)
                    .add(2f);
            FloatVector sine = FloatVector.fromArray(FLOATS, sines, i);
            sine.mul(twiceCosine).intoArray(halves, i);
            sine.mul(sine.add(sine)).intoArray(sines, i);
        }
    }

    /**
     * Takes the {@link #turn}s in latitude from {@code across} and {@code down}, and in longitude from the other two.
     */
    void project(BruteForcePoints points, float[] eastVersines, BruteForcePoints.Frame frame) {
        for (int i = 0; i < points.count; i += FLOATS.length()) {
            FloatVector sine = FloatVector.fromArray(FLOATS, points.across, i);
            FloatVector versine = FloatVector.fromArray(FLOATS, points.down, i);
            FloatVector cosine =
                    versine.mul(-frame.cosine()).sub(sine.mul(frame.sine())).add(frame.cosine());
            FloatVector east = cosine.mul(FloatVector.fromArray(FLOATS, points.along, i));
            FloatVector inward = cosine.mul(FloatVector.fromArray(FLOATS, eastVersines, i));
            FloatVector north = inward.mul(frame.sine()).add(sine);
            inward.mul(frame.cosine()).add(versine).intoArray(points.down, i);
            east.mul(frame.eastward()).add(north.mul(frame.northward())).intoArray(points.along, i);
            north.mul(frame.eastward()).sub(east.mul(frame.northward())).intoArray(points.across, i);
        }
    }

    /** Finds how far across each vector of points reaches. */
    void bound(BruteForcePoints points) {
        for (int i = 0; i < points.count; i += FLOATS.length()) {
            IntVector bits = FloatVector.fromArray(FLOATS, points.across, i).reinterpretAsInts();
            IntVector ranks = bits.lanewise(XOR, bits.lanewise(ASHR, 31).lanewise(LSHR, 1));
            points.lefts[i / FLOATS.length()] = floatOf(ranks.reduceLanes(MIN));
            points.rights[i / FLOATS.length()] = floatOf(ranks.reduceLanes(MAX));
        }
    }

    /** Extremes of floats are slow to find, so they are turned into ints of the same order, and here back again. */
    private static float floatOf(int rank) {
        return Float.intBitsToFloat(rank ^ rank >> 31 >>> 1);
    }

    /** Lists the partners within a margin of the rectangle around a vector of queries, and returns their number. */
    int listAround(BruteForcePoints queries, int from, BruteForcePoints partners, float margin, int[] listed) {
        IntVector bits = FloatVector.fromArray(FLOATS, queries.along, from).reinterpretAsInts();
        IntVector ranks = bits.lanewise(XOR, bits.lanewise(ASHR, 31).lanewise(LSHR, 1));
        float first = floatOf(ranks.reduceLanes(MIN)) - margin;
        float last = floatOf(ranks.reduceLanes(MAX)) + margin;
        float left = queries.lefts[from / FLOATS.length()] - margin;
        float right = queries.rights[from / FLOATS.length()] + margin;
        int vectors = Math.ceilDiv(partners.count, FLOATS.length());
        int count = 0;
        for (int word = 0; word < vectors; word += Long.SIZE) {
            long near = overlapping(partners, word, Math.min(vectors - word, Long.SIZE), left, right);
            count = listWithin(partners, word, near, first, last, left, right, listed, count);
        }
        return count;
    }

    /** A bit for each of some vectors of points, whether it may have one from left to right. */
    private static long overlapping(BruteForcePoints points, int from, int count, float left, float right) {
        long near = 0;
        for (int i = 0; i < count; i += FLOATS.length()) {
            near |= FloatVector.fromArray(FLOATS, points.rights, from + i)
                            .compare(GE, left)
                            .and(FloatVector.fromArray(FLOATS, points.lefts, from + i)
                                    .compare(LE, right))
                            .toLong()
                    << i;
        }
        return near & -1L >>> -count;
    }

    private static int listWithin(
            BruteForcePoints points,
            int from,
            long vectors,
            float first,
            float last,
            float left,
            float right,
            int[] listed,
            int count) {
        IntVector lanes = IntVector.zero(INTS).addIndex(1);
        for (; vectors != 0; vectors &= vectors - 1) {
            int i = (from + Long.numberOfTrailingZeros(vectors)) * FLOATS.length();
            FloatVector along = FloatVector.fromArray(FLOATS, points.along, i);
            FloatVector across = FloatVector.fromArray(FLOATS, points.across, i);
            VectorMask<Integer> inside = along.compare(GE, first)
                    .and(along.compare(LE, last))
                    .and(across.compare(GE, left))
                    .and(across.compare(LE, right))
                    .cast(INTS);
            lanes.add(i).compress(inside).intoArray(listed, count);
            count += inside.trueCount();
        }
        return count;
    }

    /**
     * Writes for each query the two least <i>keys</i> of the eligible partners that are listed. A key is the bits of a
     * squared chord, with the partner's number for the lowest. A query's time is the earliest that is eligible for it.
     */
    void compare(
            BruteForcePoints queries,
            int from,
            BruteForcePoints partners,
            int[] listed,
            int count,
            int window,
            int[] firsts,
            int[] seconds) {
        FloatVector along = FloatVector.fromArray(FLOATS, queries.along, from);
        FloatVector across = FloatVector.fromArray(FLOATS, queries.across, from);
        FloatVector down = FloatVector.fromArray(FLOATS, queries.down, from);
        IntVector earliest = IntVector.fromArray(INTS, queries.times, from);
        IntVector nothing = IntVector.broadcast(INTS, BruteForceNearest.NO_KEY);
        IntVector first = nothing;
        IntVector second = nothing;
        for (int i = 0; i < count; i++) {
            int partner = listed[i];
            FloatVector x = along.sub(partners.along[partner]);
            FloatVector y = across.sub(partners.across[partner]);
            FloatVector z = down.sub(partners.down[partner]);
            IntVector key = x.fma(x, y.fma(y, z.mul(z)))
                    .reinterpretAsInts()
                    .and(-BruteForceSearch.MAX_PARTNERS)
                    .or(partner);
            key = nothing.blend(
                    key,
                    IntVector.broadcast(INTS, partners.times[partner])
                            .sub(earliest)
                            .compare(ULE, window));
            second = second.min(first.max(key));
            first = first.min(key);
        }
        first.intoArray(firsts, from);
        second.intoArray(seconds, from);
    }

    /**
     * Writes for each listed partner a bit for each query for which it is eligible and not beyond the outer chord; and,
     * 16 bits higher, one for each for which it is not within the inner chord either.
     */
    void findWithin(
            BruteForcePoints queries,
            int from,
            BruteForcePoints partners,
            int[] listed,
            int count,
            int window,
            float inner,
            float outer,
            int[] found) {
        FloatVector along = FloatVector.fromArray(FLOATS, queries.along, from);
        FloatVector across = FloatVector.fromArray(FLOATS, queries.across, from);
        FloatVector down = FloatVector.fromArray(FLOATS, queries.down, from);
        IntVector earliest = IntVector.fromArray(INTS, queries.times, from);
        for (int i = 0; i < count; i++) {
            int partner = listed[i];
            FloatVector x = along.sub(partners.along[partner]);
            FloatVector y = across.sub(partners.across[partner]);
            FloatVector z = down.sub(partners.down[partner]);
            FloatVector square = x.fma(x, y.fma(y, z.mul(z)));
            long possible = square.compare(LE, outer * outer).toLong()
                    & IntVector.broadcast(INTS, partners.times[partner])
                            .sub(earliest)
                            .compare(ULE, window)
                            .toLong();
            found[i] = (int)
                    (possible | (possible & square.compare(GE, inner * inner).toLong()) << Short.SIZE);
        }
    }

    /**
     * Replaces each query's first key by the number of its partner, by {@code beyond} if all are surely past the limit,
     * or else by {@link BruteForceNearest#DOUBTFUL}. Returns a bit for each of the last kind.
     */
    long decide(int[] firsts, int[] seconds, int from, float doubt, float limit, int beyond) {
        IntVector key = IntVector.fromArray(INTS, firsts, from);
        FloatVector first = key.reinterpretAsFloats().sqrt();
        FloatVector second =
                IntVector.fromArray(INTS, seconds, from).reinterpretAsFloats().sqrt();
        FloatVector farthest = first.mul(BruteForceSearch.SLACK).add(doubt);
        IntVector found = IntVector.broadcast(INTS, BruteForceNearest.DOUBTFUL)
                .blend(
                        key.and(BruteForceSearch.MAX_PARTNERS - 1),
                        farthest.lt(second).and(farthest.lt(limit)).cast(INTS))
                .blend(
                        beyond,
                        first.compare(GT, limit * BruteForceSearch.SLACK + doubt)
                                .cast(INTS));
        found.intoArray(firsts, from);
        return found.eq(BruteForceNearest.DOUBTFUL).toLong();
    }
}
