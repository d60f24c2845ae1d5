package org.trixel.compute.exact;

/**
 * Finishes variances, covariances and slopes from {@link ExactSums}, as exact quotients that are rounded once. Each is
 * first tried in double-double arithmetic with a bound on its error, and is redone in big integers only if that bound
 * leaves the rounding in doubt. A result that is too large is infinite.
 */
public final class CentralMoments {
    /** Of the sizes of a spread's two terms. Its few roundings come to under 2^-102 of them. */
    private static final double ERROR = 0x1p-99;

    /** Sums between this and its inverse can be multiplied and divided without overflow or underflow. */
    private static final double MAX_QUICK = 0x1p200;

    private final ExactSums xs;
    private final ExactSums ys;
    private final ExactSums products;

    /** The number {@code high + low}, give or take {@code error}, with the low part under an ulp of the high. */
    private record Estimate(double high, double low, double error) {
        static Estimate ofSum(double a, double b, double error) {
            return new Estimate(a + b, ExactSums.errorOfSum(a, b, a + b), error);
        }
    }

    /** For a variance, both sums are the same, and the products are its squares. */
    public CentralMoments(ExactSums xs, ExactSums ys, ExactSums products) {
        this.xs = xs;
        this.ys = ys;
        this.products = products;
    }

    /** The population covariance of at least one pair. */
    public double covariance(int index, long count) {
        double n = (double) count;
        double quick = quotient(estimate(index, count), new Estimate(n * n, Math.fma(n, n, -(n * n)), 0));
        return Double.isNaN(quick)
                ? spread(index, count)
                        .roundDividedBy(DyadicRational.of(1).times(count).times(count))
                : quick;
    }

    /** This covariance over another of the same pairs, or NaN if that is zero. */
    public double over(CentralMoments divisor, int index, long count) {
        double quick = quotient(estimate(index, count), divisor.estimate(index, count));
        return Double.isNaN(quick) ? spread(index, count).roundDividedBy(divisor.spread(index, count)) : quick;
    }

    /** The covariance times the square of the count. */
    private DyadicRational spread(int index, long count) {
        return products.value(index)
                .times(count)
                .plus(xs.value(index).times(ys.value(index)).times(-1));
    }

    /** Of the {@link #spread}. Its error is NaN if the sums do not suit. */
    private Estimate estimate(int index, long count) {
        Estimate x = estimate(xs, index);
        Estimate y = estimate(ys, index);
        Estimate xy = estimate(products, index);
        double n = count < 1L << Double.PRECISION ? (double) count : Double.NaN;
        double first = n * xy.high;
        double firstLow = Math.fma(n, xy.high, -first) + n * xy.low;
        double second = x.high * y.high;
        double secondLow = Math.fma(x.high, y.high, -second) + (x.high * y.low + x.low * y.high);
        return Estimate.ofSum(
                first - second,
                ExactSums.errorOfSum(first, -second, first - second) + (firstLow - secondLow),
                ERROR * (Math.abs(first) + Math.abs(second)) + x.error + y.error + xy.error);
    }

    private static Estimate estimate(ExactSums sums, int index) {
        double size = Math.abs(sums.high(index) + sums.low(index));
        boolean suits = !sums.isWide(index) && (size == 0 || (size > 1 / MAX_QUICK && size < MAX_QUICK));
        return Estimate.ofSum(sums.high(index), sums.low(index), suits ? 0 : Double.NaN);
    }

    /** NaN unless every quotient that the errors allow rounds to the same number. */
    private static double quotient(Estimate above, Estimate below) {
        if (!(Math.abs(below.high) > 0x1p50 * below.error)) {
            return Double.NaN;
        }
        if (above.high == 0 && above.error == 0) {
            return 0;
        }
        double quotient = above.high / below.high;
        double rest = (Math.fma(-quotient, below.high, above.high) + above.low - quotient * below.low) / below.high;
        double doubt = 2
                * Math.abs(quotient)
                * (above.error / Math.abs(above.high) + below.error / Math.abs(below.high) + ERROR);
        double least = quotient + (rest - doubt);
        return least == quotient + (rest + doubt) ? least : Double.NaN;
    }
}
