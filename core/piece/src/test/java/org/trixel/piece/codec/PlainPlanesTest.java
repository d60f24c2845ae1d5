package org.trixel.piece.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.bitmap.PlainPlanes;
import org.trixel.piece.codec.value.FrameEncoder;
import org.trixel.piece.codec.value.FrameReader;
import org.trixel.piece.codec.value.StoredFrames;

class PlainPlanesTest {
    private static final int TRIALS = 3_000;

    @Test
    void itSetsTheCellsOfSomeClassesOrDeclines() {
        int taken = 0;
        for (int seed = 0; seed < TRIALS; seed++) {
            taken += check(seed) ? 1 : 0;
        }
        assertThat(taken).isBetween(TRIALS / 4, TRIALS - 1);
    }

    private static boolean check(int seed) {
        Random random = new Random(seed);
        long[] words = new long[BitStreams.WORDS];
        words[random.nextInt(words.length)] = -1L >>> (random.nextBoolean() ? 0 : random.nextInt(Long.SIZE));
        random.ints(random.nextInt(90), 0, CellMask.MAX_CELLS).forEach(place -> words[place >> 6] |= 1L << place);
        CellMask cells = CellMask.of(words);
        int least = random.nextInt(4);
        int end = least + 1 + random.nextInt(5 - least);
        int classes = random.nextInt(1 << 16);
        long whenMissing = -random.nextInt(2);
        double gaps = new double[] {0, 0, 0.3, 1}[random.nextInt(4)];
        float[] values = new float[cells.count()];
        long[] before = random.longs(2L * words.length).toArray();
        Arrays.setAll(before, word -> before[word] & ~words[word % words.length]);
        long[] expected = before.clone();
        for (int place = 0, cell = 0; place < CellMask.MAX_CELLS; place++) {
            if ((words[place >> 6] >>> place & 1) != 0) {
                int number = random.nextInt(least, end);
                boolean isMissing = random.nextDouble() < gaps;
                values[cell++] = isMissing ? Float.NaN : number;
                expected[words.length + (place >> 6)] |= ((isMissing ? whenMissing : classes >> number) & 1) << place;
            }
        }
        byte[] block = FrameEncoder.toBlock(List.of(new FrameEncoder(CellMask.MAX_CELLS).encode(values, cells)));
        long[] passing = before.clone();

        StoredFrames frames = new StoredFrames(new FrameReader(block, 1, cells), new int[2]);
        boolean isTaken = frames.addClasses(2, classes, whenMissing, new PlainPlanes(), passing, 0) == 0;
        assertThat(passing).as("seed %d", seed).isEqualTo(isTaken ? expected : before);
        return isTaken;
    }
}
