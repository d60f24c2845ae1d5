package org.trixel.compute.stencil;

import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.NE;
import static org.trixel.compute.stencil.FloatCanvas.MARGIN;
import static org.trixel.compute.stencil.StripSource.STRIP_WIDTH;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.HALF_FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.model.cells.Packing;
import org.trixel.piece.GridPatch;

/** {@link BoxLoops} with the Vector API. */
final class VectorBoxLoops extends BoxLoops {
    private static final int LANES = DOUBLES.length();

    @Override
    int rowsMeeting(long[] first, long[] second, long columns) {
        long rows = 0;
        for (int row = 0; row < GridPatch.ROWS; row += LANES) {
            rows |= LongVector.fromArray(LONGS, first, row)
                            .or(LongVector.fromArray(LONGS, second, row))
                            .and(columns)
                            .compare(NE, 0)
                            .toLong()
                    << row;
        }
        return (int) rows;
    }

    @Override
    void place(
            float[] numbers, long[] nonZero, long[] missing, long[] wanted, int rows, int[] rowStarts, float[] canvas) {
        FloatVector none = FloatVector.broadcast(FLOATS, Float.NaN);
        for (int row = 0, rank = 0; rows != 0; rows >>>= 1, rank += Long.bitCount(nonZero[row++])) {
            if ((nonZero[row] & wanted[row] & -(rows & 1)) == -1) {
                System.arraycopy(numbers, rank, canvas, MARGIN + rowStarts[row], GridPatch.COLUMNS);
            } else if ((rows & 1) != 0) {
                int at = MARGIN + rowStarts[row];
                long coded = nonZero[row];
                for (int column = 0; column < GridPatch.COLUMNS; column += 2 * LANES) {
                    FloatVector found = FloatVector.fromArray(
                                    FLOATS, numbers, rank + Long.bitCount(coded & (1L << column) - 1))
                            .expand(VectorMask.fromLong(FLOATS, coded >>> column))
                            .blend(none, VectorMask.fromLong(FLOATS, missing[row] >>> column));
                    FloatVector.fromArray(FLOATS, canvas, at + column)
                            .blend(found, VectorMask.fromLong(FLOATS, wanted[row] >>> column))
                            .intoArray(canvas, at + column);
                }
            }
        }
    }

    @Override
    void expand(
            float[] numbers,
            int[] firstRanks,
            long[] nonZero,
            long[] missing,
            Packing packing,
            int column,
            int rows,
            double[] out,
            int at) {
        // The JIT would broadcast a double again at each use, but not its bits.
        DoubleVector scale = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(packing.scale()))
                .reinterpretAsDoubles();
        DoubleVector offset = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(packing.offset()))
                .reinterpretAsDoubles();
        DoubleVector none = DoubleVector.broadcast(DOUBLES, Double.NaN);
        for (; rows != 0; rows &= rows - 1, at += STRIP_WIDTH) {
            int row = Integer.numberOfTrailingZeros(rows);
            int rank = firstRanks[row] + Long.bitCount(nonZero[row] & (1L << column) - 1);
            long coded = nonZero[row] >>> column;
            long absent = missing[row] >>> column;
            for (int lane = 0; lane < STRIP_WIDTH; lane += LANES) {
                ((DoubleVector) FloatVector.fromArray(
                                        HALF_FLOATS, numbers, rank + Long.bitCount(coded & (1L << lane) - 1))
                                .convertShape(F2D, DOUBLES, 0))
                        .mul(scale)
                        .add(offset)
                        .expand(VectorMask.fromLong(DOUBLES, coded >>> lane))
                        .blend(none, VectorMask.fromLong(DOUBLES, absent >>> lane))
                        .intoArray(out, at + lane);
            }
        }
    }

    @Override
    void widen(float[] canvas, int pitch, int column, int rows, double[] out, int at) {
        for (; rows != 0; rows &= rows - 1, at += STRIP_WIDTH) {
            int from = MARGIN + Integer.numberOfTrailingZeros(rows) * pitch + column;
            for (int lane = 0; lane < STRIP_WIDTH; lane += LANES) {
                ((DoubleVector) FloatVector.fromArray(HALF_FLOATS, canvas, from + lane)
                                .convertShape(F2D, DOUBLES, 0))
                        .intoArray(out, at + lane);
            }
        }
    }

    /** This and the next two take two vectors of columns together: a western and an eastern one. */
    @Override
    void sweep(float[] canvas, Window window, int corner, int rows, double[] scratch, double[] out, int at) {
        DoubleVector zeros = DoubleVector.zero(DOUBLES);
        DoubleVector ones = DoubleVector.broadcast(DOUBLES, 1);
        DoubleVector most = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(window.maxDivisor()))
                .reinterpretAsDoubles();
        for (int lane = 0; lane < STRIP_WIDTH; lane += 2 * LANES) {
            DoubleVector westSum = zeros;
            DoubleVector eastSum = zeros;
            DoubleVector westCount = zeros;
            DoubleVector eastCount = zeros;
            for (int row = 0, top = 1 - window.height(); top < rows; row++, top++) {
                DoubleVector west = zeros;
                DoubleVector east = zeros;
                DoubleVector westPresent = zeros;
                DoubleVector eastPresent = zeros;
                int index = corner + row * window.pitch() + lane;
                // Not a counted loop, which the JIT would prepare for many turns.
                for (long left = 1L << window.width() - 1; left != 0; left >>>= 1, index++) {
                    DoubleVector term = (DoubleVector)
                            FloatVector.fromArray(HALF_FLOATS, canvas, index).convertShape(F2D, DOUBLES, 0);
                    VectorMask<Double> isPresent = term.eq(term);
                    west = west.add(term, isPresent);
                    westPresent = westPresent.add(ones, isPresent);
                    term = (DoubleVector) FloatVector.fromArray(HALF_FLOATS, canvas, index + LANES)
                            .convertShape(F2D, DOUBLES, 0);
                    isPresent = term.eq(term);
                    east = east.add(term, isPresent);
                    eastPresent = eastPresent.add(ones, isPresent);
                }
                west.intoArray(scratch, 4 * LANES * row);
                east.intoArray(scratch, 4 * LANES * row + LANES);
                westPresent.intoArray(scratch, 4 * LANES * row + 2 * LANES);
                eastPresent.intoArray(scratch, 4 * LANES * row + 3 * LANES);
                westSum = westSum.add(west);
                eastSum = eastSum.add(east);
                westCount = westCount.add(westPresent);
                eastCount = eastCount.add(eastPresent);
                if (top >= 0) {
                    westSum.div(westCount.blend(most, most.lt(westCount)))
                            .intoArray(out, at + top * STRIP_WIDTH + lane);
                    eastSum.div(eastCount.blend(most, most.lt(eastCount)))
                            .intoArray(out, at + top * STRIP_WIDTH + lane + LANES);
                    westSum = westSum.sub(DoubleVector.fromArray(DOUBLES, scratch, 4 * LANES * top));
                    eastSum = eastSum.sub(DoubleVector.fromArray(DOUBLES, scratch, 4 * LANES * top + LANES));
                    westCount = westCount.sub(DoubleVector.fromArray(DOUBLES, scratch, 4 * LANES * top + 2 * LANES));
                    eastCount = eastCount.sub(DoubleVector.fromArray(DOUBLES, scratch, 4 * LANES * top + 3 * LANES));
                }
            }
        }
    }

    /** A window's width is odd, so the terms after the first come in pairs. */
    @Override
    void sweepWithoutGaps(float[] canvas, Window window, int corner, int rows, double[] scratch, double[] out, int at) {
        DoubleVector divisor = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(window.maxDivisor()))
                .reinterpretAsDoubles();
        for (int lane = 0; lane < STRIP_WIDTH; lane += 2 * LANES) {
            DoubleVector westSum = DoubleVector.zero(DOUBLES);
            DoubleVector eastSum = westSum;
            for (int row = 0, top = 1 - window.height(); top < rows; row++, top++) {
                int index = corner + row * window.pitch() + lane;
                DoubleVector west = (DoubleVector)
                        FloatVector.fromArray(HALF_FLOATS, canvas, index).convertShape(F2D, DOUBLES, 0);
                DoubleVector east = (DoubleVector) FloatVector.fromArray(HALF_FLOATS, canvas, index + LANES)
                        .convertShape(F2D, DOUBLES, 0);
                for (long left = 1L << window.width() - 1; left != 1; left >>>= 2, index += 2) {
                    west = west.add((DoubleVector) FloatVector.fromArray(HALF_FLOATS, canvas, index + 1)
                                    .convertShape(F2D, DOUBLES, 0))
                            .add((DoubleVector) FloatVector.fromArray(HALF_FLOATS, canvas, index + 2)
                                    .convertShape(F2D, DOUBLES, 0));
                    east = east.add((DoubleVector) FloatVector.fromArray(HALF_FLOATS, canvas, index + LANES + 1)
                                    .convertShape(F2D, DOUBLES, 0))
                            .add((DoubleVector) FloatVector.fromArray(HALF_FLOATS, canvas, index + LANES + 2)
                                    .convertShape(F2D, DOUBLES, 0));
                }
                west.intoArray(scratch, 2 * LANES * row);
                east.intoArray(scratch, 2 * LANES * row + LANES);
                westSum = westSum.add(west);
                eastSum = eastSum.add(east);
                if (top >= 0) {
                    westSum.div(divisor).intoArray(out, at + top * STRIP_WIDTH + lane);
                    eastSum.div(divisor).intoArray(out, at + top * STRIP_WIDTH + lane + LANES);
                    westSum = westSum.sub(DoubleVector.fromArray(DOUBLES, scratch, 2 * LANES * top));
                    eastSum = eastSum.sub(DoubleVector.fromArray(DOUBLES, scratch, 2 * LANES * top + LANES));
                }
            }
        }
    }

    @Override
    long addUp(double[] values, int at, int column, int rows, int[] firstPlaces, long[] cells, StripBins bins) {
        DoubleVector splitter = LongVector.broadcast(
                        LONGS, Double.doubleToRawLongBits(StripBins.SPLITTER * bins.ceiling))
                .reinterpretAsDoubles();
        DoubleVector fine = LongVector.broadcast(
                        LONGS, Double.doubleToRawLongBits(StripBins.FINE_SPLITTER * bins.ceiling))
                .reinterpretAsDoubles();
        DoubleVector ceiling = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(bins.ceiling))
                .reinterpretAsDoubles();
        long any = 0;
        for (int lane = 0; lane < STRIP_WIDTH; lane += 2 * LANES) {
            int first = column + lane;
            for (int left = rows, index = at + lane; left != 0; ) {
                int row = Integer.numberOfTrailingZeros(left);
                int bin = firstPlaces[row] + first;
                DoubleVector westHighs = DoubleVector.fromArray(DOUBLES, bins.highs, bin);
                DoubleVector eastHighs = DoubleVector.fromArray(DOUBLES, bins.highs, bin + LANES);
                DoubleVector westLows = DoubleVector.fromArray(DOUBLES, bins.lows, bin);
                DoubleVector eastLows = DoubleVector.fromArray(DOUBLES, bins.lows, bin + LANES);
                do {
                    long kept = cells[row] >>> first & (1L << 2 * LANES) - 1;
                    DoubleVector west = DoubleVector.fromArray(DOUBLES, values, index);
                    DoubleVector high = west.add(splitter).sub(splitter);
                    DoubleVector low = west.sub(high);
                    VectorMask<Double> fits = west.abs()
                            .lt(ceiling)
                            .and(low.add(fine).sub(fine).eq(low))
                            .and(VectorMask.fromLong(DOUBLES, kept));
                    westHighs = westHighs.add(high, fits);
                    westLows = westLows.add(low, fits);
                    long others = kept ^ fits.toLong();
                    DoubleVector east = DoubleVector.fromArray(DOUBLES, values, index + LANES);
                    high = east.add(splitter).sub(splitter);
                    low = east.sub(high);
                    fits = east.abs()
                            .lt(ceiling)
                            .and(low.add(fine).sub(fine).eq(low))
                            .and(VectorMask.fromLong(DOUBLES, kept >>> LANES));
                    eastHighs = eastHighs.add(high, fits);
                    eastLows = eastLows.add(low, fits);
                    others ^= fits.toLong() << LANES;
                    if (others != 0) {
                        cells[row] ^= others << first;
                        any |= bins.strays[row] |= (others
                                        & (west.eq(west).toLong()
                                                | east.eq(east).toLong() << LANES))
                                << first;
                    }
                    left &= left - 1;
                    row = Integer.numberOfTrailingZeros(left);
                    index += STRIP_WIDTH;
                } while (left != 0 && firstPlaces[row] + first == bin);
                westHighs.intoArray(bins.highs, bin);
                eastHighs.intoArray(bins.highs, bin + LANES);
                westLows.intoArray(bins.lows, bin);
                eastLows.intoArray(bins.lows, bin + LANES);
            }
        }
        return any;
    }
}
