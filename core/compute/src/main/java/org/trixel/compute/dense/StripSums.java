package org.trixel.compute.dense;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.UGE;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/**
 * The Vector API loops of {@link StripTotals}, which add the values of {@link CellStrips} to bins. The first loop of a
 * step leaves a mask, for each strip, of the cells that it has taken, and the other loops add those cells only.
 */
final class StripSums {
    private static final int LANES = DOUBLES.length();

    /** What a square's rounding loses is under this share of the ceiling's square. */
    private static final double SQUARE_ERROR = 0x1p-53;

    private final CellStrips strips;
    private final RowBands bands;
    final int[] taken = new int[CellStrips.MAX_STRIPS];

    StripSums(CellStrips strips, RowBands bands) {
        this.strips = strips;
        this.bands = bands;
    }

    /**
     * Takes the kept values that are zero, or in size from a floor up to a ceiling, and adds and counts them. Returns
     * how many others there are.
     */
    int add(double[] values, double floor, double ceiling, SplitBins sums, double[] counts) {
        double[] highs = sums.high();
        double[] lows = sums.low();
        DoubleVector splitter = LongVector.broadcast(LONGS, bitsOf(SplitBins.SPLITTER * ceiling))
                .reinterpretAsDoubles();
        DoubleVector ones = DoubleVector.broadcast(DOUBLES, 1);
        LongVector ceilings = LongVector.broadcast(LONGS, bitsOf(ceiling));
        LongVector floors = LongVector.broadcast(LONGS, bitsOf(floor) - 1);
        int others = 0;
        for (int strip = 0; strip < strips.count; strip++) {
            int bin = binOf(strip);
            int kept = strips.masks[strip];
            int found = 0;
            for (int lane = 0; lane < CellStrips.WIDTH; lane += LANES) {
                DoubleVector value = DoubleVector.fromArray(DOUBLES, values, strip * CellStrips.WIDTH + lane);
                LongVector size = value.reinterpretAsLongs().and(Long.MAX_VALUE);
                // Zero less one is the largest number of all.
                VectorMask<Double> mask = size.compare(LT, ceilings)
                        .and(size.sub(1).compare(UGE, floors))
                        .and(VectorMask.fromLong(LONGS, kept >>> lane))
                        .cast(DOUBLES);
                DoubleVector high = value.add(splitter).sub(splitter);
                DoubleVector.fromArray(DOUBLES, highs, bin + lane)
                        .add(high, mask)
                        .intoArray(highs, bin + lane);
                DoubleVector.fromArray(DOUBLES, lows, bin + lane)
                        .add(value.sub(high), mask)
                        .intoArray(lows, bin + lane);
                DoubleVector.fromArray(DOUBLES, counts, bin + lane)
                        .add(ones, mask)
                        .intoArray(counts, bin + lane);
                found |= (int) mask.toLong() << lane;
            }
            taken[strip] = found;
            others += Integer.bitCount(kept ^ found);
        }
        return others;
    }

    /** Takes the kept values that are not missing, and counts them. */
    void count(double[] values, double[] counts) {
        for (int strip = 0; strip < strips.count; strip++) {
            int bin = binOf(strip);
            int found = 0;
            for (int lane = 0; lane < CellStrips.WIDTH; lane += LANES) {
                DoubleVector value = DoubleVector.fromArray(DOUBLES, values, strip * CellStrips.WIDTH + lane);
                VectorMask<Double> mask =
                        value.eq(value).and(VectorMask.fromLong(DOUBLES, strips.masks[strip] >>> lane));
                DoubleVector.fromArray(DOUBLES, counts, bin + lane).add(1, mask).intoArray(counts, bin + lane);
                found |= (int) mask.toLong() << lane;
            }
            taken[strip] = found;
        }
    }

    /** Adds the squares of the values taken, as float64 rounds them. */
    void addSquares(double[] values, double ceiling, SplitBins squares) {
        double[] highs = squares.high();
        double[] lows = squares.low();
        DoubleVector splitter = LongVector.broadcast(LONGS, bitsOf(SplitBins.SPLITTER * ceiling * ceiling))
                .reinterpretAsDoubles();
        for (int strip = 0; strip < strips.count; strip++) {
            int bin = binOf(strip);
            for (int lane = 0; lane < CellStrips.WIDTH; lane += LANES) {
                DoubleVector value = DoubleVector.fromArray(DOUBLES, values, strip * CellStrips.WIDTH + lane);
                VectorMask<Double> mask = VectorMask.fromLong(DOUBLES, taken[strip] >>> lane);
                DoubleVector square = value.mul(value);
                DoubleVector high = square.add(splitter).sub(splitter);
                DoubleVector.fromArray(DOUBLES, highs, bin + lane)
                        .add(high, mask)
                        .intoArray(highs, bin + lane);
                DoubleVector.fromArray(DOUBLES, lows, bin + lane)
                        .add(square.sub(high), mask)
                        .intoArray(lows, bin + lane);
            }
        }
    }

    /** Adds the rounding errors of {@link #addSquares}. */
    void addSquareErrors(double[] values, double ceiling, SplitBins errors) {
        double[] highs = errors.high();
        double[] lows = errors.low();
        DoubleVector splitter = LongVector.broadcast(
                        LONGS, bitsOf(SplitBins.SPLITTER * SQUARE_ERROR * ceiling * ceiling))
                .reinterpretAsDoubles();
        for (int strip = 0; strip < strips.count; strip++) {
            int bin = binOf(strip);
            for (int lane = 0; lane < CellStrips.WIDTH; lane += LANES) {
                DoubleVector value = DoubleVector.fromArray(DOUBLES, values, strip * CellStrips.WIDTH + lane);
                VectorMask<Double> mask = VectorMask.fromLong(DOUBLES, taken[strip] >>> lane);
                DoubleVector error = value.fma(value, value.mul(value).neg());
                DoubleVector high = error.add(splitter).sub(splitter);
                DoubleVector.fromArray(DOUBLES, highs, bin + lane)
                        .add(high, mask)
                        .intoArray(highs, bin + lane);
                DoubleVector.fromArray(DOUBLES, lows, bin + lane)
                        .add(error.sub(high), mask)
                        .intoArray(lows, bin + lane);
            }
        }
    }

    /** Updates the extremes with the values taken. */
    void addExtremes(double[] values, double[] minima, double[] maxima) {
        for (int strip = 0; strip < strips.count; strip++) {
            int bin = binOf(strip);
            for (int lane = 0; lane < CellStrips.WIDTH; lane += LANES) {
                DoubleVector value = DoubleVector.fromArray(DOUBLES, values, strip * CellStrips.WIDTH + lane);
                VectorMask<Double> mask = VectorMask.fromLong(DOUBLES, taken[strip] >>> lane);
                DoubleVector least = DoubleVector.fromArray(DOUBLES, minima, bin + lane);
                DoubleVector greatest = DoubleVector.fromArray(DOUBLES, maxima, bin + lane);
                least.blend(value, value.compare(LT, least).and(mask)).intoArray(minima, bin + lane);
                greatest.blend(value, value.compare(GT, greatest).and(mask)).intoArray(maxima, bin + lane);
            }
        }
    }

    /** The JIT would broadcast a double again at each use, but not its bits. */
    static long bitsOf(double value) {
        return Double.doubleToRawLongBits(value);
    }

    private int binOf(int strip) {
        int place = strips.places[strip];
        return bands.firstBins[place >> 6] + (place & 63);
    }
}
