package org.trixel.compute.stencil;

import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.ULT;
import static org.trixel.piece.simd.PreferredSpecies.BYTES;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.HALF_FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.compute.cell.RankIndex;
import org.trixel.model.cells.Packing;
import org.trixel.piece.GridPatch;

/** {@link StencilLoops} with the Vector API. A slide takes four vectors together, since most have too few terms to repay a loop. */
final class VectorStencilLoops extends StencilLoops {
    private static final int LANES = DOUBLES.length();
    /** For each byte of {@link IndexedLine#fromRises}, how far each lane has risen above the first. */
    private static final long[] RISEN = IntStream.range(0, LANES * (1 << LANES))
            .mapToLong(at -> Integer.bitCount(at / LANES & (2 << at % LANES) - 2))
            .toArray();

    @Override
    void spread(
            float[] numbers, RankIndex cells, Packing packing, long[] wanted, int rows, int[] rowStarts, double[] out) {
        // The JIT would broadcast a double again at each use, but not its bits.
        DoubleVector scale = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(packing.scale()))
                .reinterpretAsDoubles();
        DoubleVector offset = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(packing.offset()))
                .reinterpretAsDoubles();
        for (; rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            int column = Long.numberOfTrailingZeros(cells.bitmap()[row] & wanted[row]);
            long coded = cells.bitmap()[row] >>> column;
            int rank = cells.rankOf(row, column);
            int at = rowStarts[row] + column;
            for (long left = coded & wanted[row] >>> column;
                    left != 0;
                    left >>>= LANES, coded >>>= LANES, at += LANES) {
                DoubleVector found = ((DoubleVector) FloatVector.fromArray(HALF_FLOATS, numbers, rank)
                                .convertShape(F2D, DOUBLES, 0))
                        .mul(scale)
                        .add(offset)
                        .expand(VectorMask.fromLong(DOUBLES, coded));
                DoubleVector.fromArray(DOUBLES, out, at)
                        .blend(found, VectorMask.fromLong(DOUBLES, left))
                        .intoArray(out, at);
                rank += Long.bitCount(coded & (1 << LANES) - 1);
            }
        }
    }

    @Override
    void slideSum(double[] in, Slide slide, int rows, double[] out) {
        int stride = slide.stride();
        int reach = (slide.terms() - 1) * stride;
        for (; rows != 0; rows &= rows - 1) {
            int first = slide.start() + Integer.numberOfTrailingZeros(rows) * slide.pitch();
            int at = Integer.numberOfTrailingZeros(rows) * slide.columns();
            int column = 0;
            for (; column + 4 * LANES <= slide.columns(); column += 4 * LANES) {
                int from = first + column;
                DoubleVector a = DoubleVector.fromArray(DOUBLES, in, from);
                DoubleVector b = DoubleVector.fromArray(DOUBLES, in, from + LANES);
                DoubleVector c = DoubleVector.fromArray(DOUBLES, in, from + 2 * LANES);
                DoubleVector d = DoubleVector.fromArray(DOUBLES, in, from + 3 * LANES);
                for (int last = from + reach; from != last; ) {
                    from += stride;
                    a = a.add(DoubleVector.fromArray(DOUBLES, in, from));
                    b = b.add(DoubleVector.fromArray(DOUBLES, in, from + LANES));
                    c = c.add(DoubleVector.fromArray(DOUBLES, in, from + 2 * LANES));
                    d = d.add(DoubleVector.fromArray(DOUBLES, in, from + 3 * LANES));
                }
                a.intoArray(out, at + column);
                b.intoArray(out, at + column + LANES);
                c.intoArray(out, at + column + 2 * LANES);
                d.intoArray(out, at + column + 3 * LANES);
            }
            for (; column < slide.columns(); column += LANES) {
                int from = first + column;
                DoubleVector a = DoubleVector.fromArray(DOUBLES, in, from);
                for (int last = from + reach; from != last; ) {
                    from += stride;
                    a = a.add(DoubleVector.fromArray(DOUBLES, in, from));
                }
                a.intoArray(out, at + column);
            }
        }
    }

    @Override
    void slideGreatest(double[] in, Slide slide, int rows, double[] out) {
        int stride = slide.stride();
        int reach = (slide.terms() - 1) * stride;
        for (; rows != 0; rows &= rows - 1) {
            int first = slide.start() + Integer.numberOfTrailingZeros(rows) * slide.pitch();
            int at = Integer.numberOfTrailingZeros(rows) * slide.columns();
            int column = 0;
            for (; column + 4 * LANES <= slide.columns(); column += 4 * LANES) {
                int from = first + column;
                DoubleVector a = DoubleVector.fromArray(DOUBLES, in, from);
                DoubleVector b = DoubleVector.fromArray(DOUBLES, in, from + LANES);
                DoubleVector c = DoubleVector.fromArray(DOUBLES, in, from + 2 * LANES);
                DoubleVector d = DoubleVector.fromArray(DOUBLES, in, from + 3 * LANES);
                for (int last = from + reach; from != last; ) {
                    from += stride;
                    DoubleVector next = DoubleVector.fromArray(DOUBLES, in, from);
                    a = a.blend(next, a.lt(next));
                    next = DoubleVector.fromArray(DOUBLES, in, from + LANES);
                    b = b.blend(next, b.lt(next));
                    next = DoubleVector.fromArray(DOUBLES, in, from + 2 * LANES);
                    c = c.blend(next, c.lt(next));
                    next = DoubleVector.fromArray(DOUBLES, in, from + 3 * LANES);
                    d = d.blend(next, d.lt(next));
                }
                a.intoArray(out, at + column);
                b.intoArray(out, at + column + LANES);
                c.intoArray(out, at + column + 2 * LANES);
                d.intoArray(out, at + column + 3 * LANES);
            }
            for (; column < slide.columns(); column += LANES) {
                int from = first + column;
                DoubleVector a = DoubleVector.fromArray(DOUBLES, in, from);
                for (int last = from + reach; from != last; ) {
                    from += stride;
                    DoubleVector next = DoubleVector.fromArray(DOUBLES, in, from);
                    a = a.blend(next, a.lt(next));
                }
                a.intoArray(out, at + column);
            }
        }
    }

    /** Gradual runs end within one vector of sums, so a permutation does for a gather. */
    @Override
    void addRuns(double[] prefixSums, IndexedLine line, double[] out) {
        if (!line.isGradual) {
            super.addRuns(prefixSums, line, out);
            return;
        }
        int[] from = line.from;
        int[] to = line.to;
        for (int column = 0, at = line.row * GridPatch.COLUMNS; column < GridPatch.COLUMNS; column += LANES) {
            LongVector firsts =
                    LongVector.fromArray(LONGS, RISEN, (int) (line.fromRises >>> column & (1 << LANES) - 1) * LANES);
            LongVector ends =
                    LongVector.fromArray(LONGS, RISEN, (int) (line.toRises >>> column & (1 << LANES) - 1) * LANES);
            DoubleVector before = firsts.selectFrom(DoubleVector.fromArray(DOUBLES, prefixSums, from[column])
                            .reinterpretAsLongs())
                    .reinterpretAsDoubles();
            DoubleVector after = ends.selectFrom(DoubleVector.fromArray(DOUBLES, prefixSums, to[column])
                            .reinterpretAsLongs())
                    .reinterpretAsDoubles();
            DoubleVector.fromArray(DOUBLES, out, at + column)
                    .add(after.sub(before))
                    .intoArray(out, at + column);
        }
    }

    @Override
    int byteLanes() {
        return BYTES.length();
    }

    @Override
    void findPassing(
            byte[] prefixSums,
            byte[] prefixCounts,
            ByteRuns runs,
            PassingSums passing,
            long[] asked,
            long[] bitmaps,
            int at) {
        ByteVector firsts = ByteVector.fromArray(BYTES, passing.firsts(), 0);
        ByteVector lengths = ByteVector.fromArray(BYTES, passing.lengths(), 0);
        int width = runs.partWidth;
        int shift = Integer.numberOfTrailingZeros(width);
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long found = 0;
            int end = runs.firstLines[row + 1] * GridPatch.COLUMNS;
            for (long left = asked[row]; left != 0; ) {
                int column = Long.numberOfTrailingZeros(left) & -width;
                ByteVector sums = ByteVector.zero(BYTES);
                ByteVector counts = sums;
                for (int run = runs.firstLines[row] * GridPatch.COLUMNS + column; run < end; run += GridPatch.COLUMNS) {
                    ByteVector from = ByteVector.fromArray(BYTES, runs.from, run);
                    ByteVector to = ByteVector.fromArray(BYTES, runs.to, run);
                    int base = runs.bases[run >> shift];
                    ByteVector prefixes = ByteVector.fromArray(BYTES, prefixSums, base);
                    sums = sums.add(to.selectFrom(prefixes)).sub(from.selectFrom(prefixes));
                    prefixes = ByteVector.fromArray(BYTES, prefixCounts, base);
                    counts = counts.add(to.selectFrom(prefixes)).sub(from.selectFrom(prefixes));
                }
                long part = left & -1L >>> -width << column;
                found |= part
                        & sums.sub(counts.selectFrom(firsts))
                                        .compare(ULT, counts.selectFrom(lengths))
                                        .toLong()
                                << column;
                left ^= part;
            }
            bitmaps[at + row] = found;
        }
    }

    @Override
    void divide(double[] sums, double[] counts, int rows) {
        for (; rows != 0; rows &= rows - 1) {
            int at = Integer.numberOfTrailingZeros(rows) * GridPatch.COLUMNS;
            for (int column = 0; column < GridPatch.COLUMNS; column += LANES) {
                DoubleVector.fromArray(DOUBLES, sums, at + column)
                        .div(DoubleVector.fromArray(DOUBLES, counts, at + column))
                        .add(0.0)
                        .intoArray(sums, at + column);
            }
        }
    }

    @Override
    void findNotZero(double[] values, int rows, long[] bitmap) {
        for (; rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            long found = 0;
            for (int column = 0; column < GridPatch.COLUMNS; column += LANES) {
                found |= DoubleVector.fromArray(DOUBLES, values, row * GridPatch.COLUMNS + column)
                                .reinterpretAsLongs()
                                .compare(NE, 0)
                                .toLong()
                        << column;
            }
            bitmap[row] = found;
        }
    }
}
