package org.trixel.compute.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.exact.CentralMoments;
import org.trixel.compute.exact.ExactSums;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;

/**
 * The state behind {@code cov}, {@code slope} and {@code corr}: for each group, the count of its pairs, and the exact
 * sums of both values, of their products, and of whichever squares the job needs.
 */
public final class PairMoments implements PairState {
    /** Whose squares may be kept. */
    enum Side {
        FIRST,
        SECOND
    }

    /** For a fast path to add to. Squares that the job does not need are null. */
    public record Sums(
            ExactSums firsts,
            ExactSums seconds,
            ExactSums products,
            @Nullable ExactSums firstSquares,
            @Nullable ExactSums secondSquares) {}

    private final boolean squaresFirsts;
    private final boolean squaresSeconds;
    private final ExactSums firstSums = newSums();
    private final ExactSums secondSums = newSums();
    private final ExactSums products = newSums();
    private final ExactSums firstSquares = newSums();
    private final ExactSums secondSquares = newSums();
    private final List<ExactSums> kept = new ArrayList<>(List.of(firstSums, secondSums, products));
    private final CentralMoments joint = new CentralMoments(firstSums, secondSums, products);
    private final CentralMoments ofFirsts = new CentralMoments(firstSums, firstSums, firstSquares);
    private final CentralMoments ofSeconds = new CentralMoments(secondSums, secondSums, secondSquares);
    private long[] counts = {};

    PairMoments(Set<Side> squared) {
        squaresFirsts = squared.contains(Side.FIRST);
        squaresSeconds = squared.contains(Side.SECOND);
        if (squaresFirsts) {
            kept.add(firstSquares);
        }
        if (squaresSeconds) {
            kept.add(secondSquares);
        }
    }

    private static ExactSums newSums() {
        return new ExactSums(0, Moments::chargeWide);
    }

    static int bytesPerGroup(Set<Side> squared) {
        return Long.BYTES + (3 + squared.size()) * (2 * Double.BYTES + Integer.BYTES);
    }

    @Override
    public void grow(int capacity) {
        counts = Arrays.copyOf(counts, capacity);
        kept.forEach(sums -> sums.grow(capacity));
    }

    @Override
    public void add(int[] groupIndexes, double[] firsts, double[] seconds, int count) {
        for (int i = 0; i < count; i++) {
            int groupIndex = groupIndexes[i];
            double first = firsts[i];
            double second = seconds[i];
            if (groupIndex != NO_GROUP && first == (float) first && second == (float) second) {
                addFloats(groupIndex, first, second);
            } else if (groupIndex != NO_GROUP && !Double.isNaN(first) && !Double.isNaN(second)) {
                counts[groupIndex]++;
                firstSums.add(groupIndex, first);
                secondSums.add(groupIndex, second);
                products.addProduct(groupIndex, first, second);
                if (squaresFirsts) {
                    firstSquares.addProduct(groupIndex, first, first);
                }
                if (squaresSeconds) {
                    secondSquares.addProduct(groupIndex, second, second);
                }
            }
        }
    }

    public Sums sums() {
        return new Sums(
                firstSums,
                secondSums,
                products,
                squaresFirsts ? firstSquares : null,
                squaresSeconds ? secondSquares : null);
    }

    public void addCount(int groupIndex, long more) {
        counts[groupIndex] += more;
    }

    /** The products of float32 values are exact in float64. */
    private void addFloats(int groupIndex, double first, double second) {
        counts[groupIndex]++;
        firstSums.addShort(groupIndex, first);
        secondSums.addShort(groupIndex, second);
        products.addShort(groupIndex, first * second);
        if (squaresFirsts) {
            firstSquares.add(groupIndex, first * first);
        }
        if (squaresSeconds) {
            secondSquares.add(groupIndex, second * second);
        }
    }

    @Override
    public void markFilled(long[] bits, int used) {
        Bitmaps.addCounted(bits, counts, used);
    }

    @Override
    public int write(int[] groupIndexes, WireWriter out) {
        long[] column = out.column(groupIndexes.length);
        for (int i = 0; i < groupIndexes.length; i++) {
            column[i] = counts[groupIndexes[i]];
        }
        out.writeColumn(groupIndexes.length);
        kept.forEach(sums -> sums.write(groupIndexes, out));
        return 0;
    }

    @Override
    public void merge(int[] groupIndexes, WireReader in) {
        long[] more = in.readColumn(groupIndexes.length);
        for (int i = 0; i < groupIndexes.length; i++) {
            counts[groupIndexes[i]] += more[i];
        }
        kept.forEach(sums -> sums.merge(groupIndexes, in));
    }

    @Override
    public void clear(int used) {
        Arrays.fill(counts, 0, used, 0);
        kept.forEach(sums -> sums.clearBelow(used));
    }

    @Override
    public long bytesHeld() {
        return (long) Long.BYTES * counts.length
                + kept.stream().mapToLong(ExactSums::bytesHeld).sum();
    }

    double covariance(int groupIndex) {
        return covariance(joint, groupIndex);
    }

    /** Of the firsts against the seconds. */
    double slope(int groupIndex) {
        return counts[groupIndex] < 2
                ? Double.NaN
                : Moments.finite(joint.over(ofSeconds, groupIndex, counts[groupIndex]));
    }

    double correlation(int groupIndex) {
        double scale = Math.sqrt(covariance(ofFirsts, groupIndex)) * Math.sqrt(covariance(ofSeconds, groupIndex));
        return Moments.finite(covariance(groupIndex) / scale);
    }

    private double covariance(CentralMoments moments, int groupIndex) {
        return counts[groupIndex] == 0
                ? Double.NaN
                : Moments.finite(moments.covariance(groupIndex, counts[groupIndex]));
    }
}
