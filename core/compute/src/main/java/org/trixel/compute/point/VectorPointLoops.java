package org.trixel.compute.point;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.F2I;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.S2I;
import static jdk.incubator.vector.VectorOperators.UGE;
import static org.trixel.piece.simd.PreferredSpecies.FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.INTS;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;

/** {@link PointLoops} with the Vector API. */
final class VectorPointLoops extends PointLoops {
    private static final int LANES = INTS.length();
    private static final VectorSpecies<Short> HALF_SHORTS =
            VectorSpecies.of(short.class, VectorShape.forBitSize(LANES * Short.SIZE));

    @Override
    void divide(int[] values, int count, IntervalDivider divider, int[] intervals) {
        IntVector origin = IntVector.broadcast(INTS, divider.origin());
        IntVector size = IntVector.broadcast(INTS, divider.size());
        IntVector shift = IntVector.broadcast(INTS, divider.shift());
        IntVector factor = IntVector.broadcast(INTS, divider.factor());
        IntVector added = IntVector.broadcast(INTS, divider.added());
        for (int i = 0; i < count; i += LANES) {
            IntVector offset = IntVector.fromArray(INTS, values, i).sub(origin);
            IntVector guess = offset.lanewise(ASHR, shift).mul(factor).lanewise(ASHR, IntervalDivider.FRACTION_BITS);
            guess.add(added)
                    .add(1, offset.sub(guess.mul(size)).compare(GE, size))
                    .intoArray(intervals, i);
        }
    }

    @Override
    void toBoxes(int[] rows, int[] columns, int count, int boxesInRow) {
        for (int i = 0; i < count; i += LANES) {
            IntVector.fromArray(INTS, rows, i)
                    .mul(boxesInRow)
                    .add(IntVector.fromArray(INTS, columns, i))
                    .intoArray(rows, i);
        }
    }

    @Override
    void toLinks(int[] rows, int[] columns, int count, int blocksInRow) {
        for (int i = 0; i < count; i += LANES) {
            IntVector row = IntVector.fromArray(INTS, rows, i);
            IntVector column = IntVector.fromArray(INTS, columns, i);
            row.lanewise(ASHR, CellLinker.ROW_BITS)
                    .mul(blocksInRow)
                    .add(column.lanewise(ASHR, CellLinker.COLUMN_BITS))
                    .add(1)
                    .lanewise(LSHL, CellLinker.ROW_BITS + CellLinker.COLUMN_BITS)
                    .or(row.and(GridPatch.ROWS - 1).lanewise(LSHL, CellLinker.COLUMN_BITS))
                    .or(column.and(GridPatch.COLUMNS - 1))
                    .intoArray(rows, i);
        }
    }

    @Override
    void keepInside(int[] latitudes, int[] longitudes, int count, Box box, long[] cells) {
        int height = box.north() - box.south() + (box.north() == Box.WORLD.north() ? 1 : 0);
        int width = box.width();
        for (int i = 0; i < count; i += LANES) {
            IntVector north = IntVector.fromArray(INTS, latitudes, i).sub(box.south());
            IntVector east = IntVector.fromArray(INTS, longitudes, i).sub(box.west());
            east = east.add(east.lanewise(ASHR, 31).and(Microdegrees.FULL_TURN));
            cells[i / Long.SIZE] &=
                    ~(north.compare(UGE, height).or(east.compare(GE, width)).toLong() << i);
        }
    }

    @Override
    void pick(int[] values, long[] chosen, int[] picked) {
        for (int i = 0, end = endOf(chosen), count = 0; i < end; i += LANES) {
            VectorMask<Integer> mask = VectorMask.fromLong(INTS, chosen[i / Long.SIZE] >>> i);
            IntVector.fromArray(INTS, values, i).compress(mask).intoArray(picked, count);
            count += mask.trueCount();
        }
    }

    @Override
    void pickUnits(float[] values, long[] chosen, float factor, int[] picked) {
        for (int i = 0, end = endOf(chosen), count = 0; i < end; i += LANES) {
            VectorMask<Integer> mask = VectorMask.fromLong(INTS, chosen[i / Long.SIZE] >>> i);
            IntVector units = (IntVector)
                    FloatVector.fromArray(FLOATS, values, i).mul(factor).convert(F2I, 0);
            units.compress(mask).intoArray(picked, count);
            count += mask.trueCount();
        }
    }

    /** The end, in bits, of the last word that is not zero. */
    private static int endOf(long[] bitmap) {
        int words = Layer.WORDS;
        while (words > 0 && bitmap[words - 1] == 0) {
            words--;
        }
        return words * Long.SIZE;
    }

    @Override
    void expand(long[] starts, char[] runs, int count, int[] links) {
        IntVector upToLane = IntVector.broadcast(INTS, 2)
                .lanewise(LSHL, IntVector.zero(INTS).addIndex(1))
                .sub(2);
        for (int i = 0, run = 0; i < count; i += LANES) {
            int bits = (int) (starts[i / Long.SIZE] >>> i) & (1 << LANES) - 1;
            IntVector some = (IntVector) ShortVector.fromCharArray(HALF_SHORTS, runs, run + (bits & 1))
                    .convertShape(S2I, INTS, 0);
            upToLane.and(bits)
                    .lanewise(BIT_COUNT)
                    .selectFrom(some)
                    .and(Character.MAX_VALUE)
                    .intoArray(links, i);
            run += Integer.bitCount(bits);
        }
    }

    @Override
    boolean lookUp(int[] links, int[] outcomes, long[] cells, int[] scratch) {
        long absent = 0;
        for (int word = 0; word < Layer.WORDS; word++) {
            if (cells[word] != 0) {
                absent |= lookUp(links, outcomes, cells, word, scratch);
            }
        }
        return absent == 0;
    }

    private static long lookUp(int[] links, int[] outcomes, long[] cells, int word, int[] places) {
        long passed = 0;
        long present = 0;
        for (int i = 0; i < Long.SIZE; i += LANES) {
            IntVector link = IntVector.fromArray(INTS, links, word * Long.SIZE + i);
            link.lanewise(LSHR, 4).intoArray(places, i);
            IntVector found = IntVector.fromArray(INTS, outcomes, 0, places, i).lanewise(LSHR, link.add(link));
            passed |= found.and(1).compare(NE, 0).toLong() << i;
            present |= found.and(2).compare(NE, 0).toLong() << i;
        }
        long absent = cells[word] & ~present;
        cells[word] &= passed;
        return absent;
    }
}
