package org.trixel.compute.point;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;
import org.trixel.storage.piece.Layer;

/** {@link PointLoops}, with the Vector API. */
final class VectorPointLoops extends PointLoops {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    private VectorPointLoops() {}

    static PointLoops create() {
        return new VectorPointLoops();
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
        for (int i = 0; i < Long.SIZE; i += INTS.length()) {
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
