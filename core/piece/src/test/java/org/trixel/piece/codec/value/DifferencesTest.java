package org.trixel.piece.codec.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.simd.VectorModule;
import org.trixel.testing.RandomSearch;

class DifferencesTest {
    /** How smooth fields are saved. */
    private static final List<DoubleUnaryOperator> ROUNDINGS = List.of(
            x -> (float) x,
            x -> Math.rint(x * 100),
            x -> Math.rint(x * 3e5),
            x -> Math.rint(x * 8) * 0x1p16,
            x -> (float) (Math.rint(x * 100) * 0.01),
            x -> (float) (Math.rint(x * 512) / 512 + 0.123456789),
            x -> (float) (Math.rint(x * 160) / 160 - 0.000777),
            x -> (float) Math.exp(x % 80),
            x -> x);

    private final Random random = RandomSearch.random();

    private record Sample(CellMask cells, List<LayerValues> steps) {
        BlockParts encode(boolean triesDifferences) {
            FrameEncoder encoder = new FrameEncoder(CellMask.MAX_CELLS);
            int[] all = IntStream.range(0, cells.count()).toArray();
            return ByteAlignedCodes.toBlock(
                    steps.stream().map(step -> encoder.encode(step, all, cells)).toList(),
                    cells,
                    new BlockStyle(triesDifferences, false));
        }
    }

    @Test
    void everyValueReturnsBitForBit() {
        int differenced = 0;
        int trials = RandomSearch.tries(600);
        for (int trial = 0; trial < trials; trial++) {
            Sample sample = sample(randomCells(), ROUNDINGS.get(trial % ROUNDINGS.size()), random.nextInt(3) == 0);
            BlockParts block = sample.encode(/* triesDifferences= */ true);
            byte[] plain = sample.encode(/* triesDifferences= */ false).join();
            differenced += hasDifferences(block.join()) ? 1 : 0;

            assertThat(hasDifferences(plain)).isFalse();
            assertThat(block.length()).isLessThanOrEqualTo(plain.length);
            FrameReader frames = new FrameReader(block.join(), sample.steps().size(), sample.cells());
            for (int step = 0; step < sample.steps().size(); step++) {
                double[] values = new double[CellMask.MAX_CELLS + Long.SIZE];
                frames.at(step).verifyValues();
                FrameBounds.verify(frames, sample.cells(), block.bounds());
                frames.decode(values);
                double[] expected = IntStream.range(0, sample.cells().count())
                        .mapToDouble(sample.steps().get(step)::value)
                        .toArray();
                assertThat(Arrays.mismatch(Arrays.copyOf(values, expected.length), expected))
                        .as("the first wrong cell of trial %d", trial)
                        .isEqualTo(-1);
            }
        }
        assertThat(differenced).isGreaterThan(trials / 3);
    }

    @Test
    void aFieldThatCameThroughGribTakesWhatItsWholeNumbersWould() {
        CellMask all = CellMask.first(CellMask.MAX_CELLS);
        int[] lengths = new int[2];
        for (int kind = 0; kind < 2; kind++) {
            double step = kind == 0 ? 1 : 0x1p-6;
            double offset = kind == 0 ? 0 : -0.123456789;
            random.setSeed(1);
            lengths[kind] = sample(all, x -> (float) (Math.rint(x * 64 + 0.5) * step + offset), false)
                    .encode(/* triesDifferences= */ true)
                    .length();
        }
        assertThat(lengths[1]).isLessThan(lengths[0] * 21 / 20);
    }

    @Test
    void aFieldThatIsMostlyZeroIsLeftAsItIs() {
        float[] rain = new float[CellMask.MAX_CELLS];
        IntStream.range(0, rain.length / 2).forEach(cell -> rain[cell] = 1 + cell);
        Sample sample = new Sample(CellMask.first(rain.length), List.of(new LayerValues.Floats(rain, Packing.NONE)));

        assertThat(sample.encode(/* triesDifferences= */ true).join())
                .isEqualTo(sample.encode(/* triesDifferences= */ false).join());
    }

    /** With its checksum made right again, a block may give other values, but nothing worse. */
    @Test
    void damageGivesAnError() {
        for (int trial = 0; trial < RandomSearch.tries(150); trial++) {
            Sample sample = sample(randomCells(), ROUNDINGS.get(trial % ROUNDINGS.size()), false);
            byte[] block = sample.encode(/* triesDifferences= */ true).join();
            for (int turn = 0; turn < 40; turn++) {
                byte[] damaged = block.clone();
                damaged[random.nextInt(turn % 2 == 0 ? damaged.length : Math.min(60, damaged.length))] ^=
                        (byte) random.nextInt(1, 256);
                assertThat(assertThrows(TrixelException.class, () -> read(damaged, sample))
                                .code())
                        .isEqualTo(ErrorCode.CORRUPT_DATA);
                int checked = damaged.length - Integer.BYTES;
                LittleEndian.putInt(damaged, checked, LittleEndian.checksum(damaged, 0, checked));
                try {
                    read(damaged, sample);
                } catch (TrixelException e) {
                    assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT_DATA);
                }
            }
        }
    }

    @Test
    void bothKindsOfLoopsUndoErrorsOfEveryWidth() {
        assumeTrue(VectorModule.isUsable(), "The Vector API is not at hand");
        for (int trial = 0; trial < RandomSearch.tries(400); trial++) {
            long[] cells = randomCells().words();
            int bits = trial % 33;
            int[] numbers = random.longs(BitStreams.count(cells))
                    .mapToInt(noise -> (int) (noise >> -bits >> random.nextInt(20) / 19 * 9) * Integer.signum(bits))
                    .toArray();
            ByteWriter stored = new ByteWriter(1 << 14);
            new DifferenceWriter().write(numbers, cells, random.nextBoolean(), null, stored);
            int size = random.nextInt(1, 5);
            int shift = random.nextInt(3);
            Quantiser quantiser = new Quantiser(random.nextGaussian(), random.nextDouble());
            for (DifferenceLoops loops : List.of(new DifferenceLoops(), new VectorDifferenceLoops())) {
                Differences frame = new Differences(new int[Differences.scratchFor(numbers.length)]);
                frame.read(new ByteReader(stored.array(), 0, stored.size()), numbers.length);
                frame.checkEnd(loops.sum(frame), numbers.length);
                frame.findRowConstants(cells);
                byte[] out = new byte[1 << 14];
                loops.addRows(frame, cells, shift, size, out, 0);
                assertHolds(out, size, Arrays.stream(numbers).map(number -> number << shift));

                loops.addRows(frame, cells, 0, Integer.BYTES, out, 0);
                loops.toOffsets(quantiser, numbers.length, 77, shift, size, out, 0);
                assertHolds(
                        out,
                        size,
                        Arrays.stream(numbers)
                                .map(multiple ->
                                        Integer.rotateLeft(Float.floatToRawIntBits(quantiser.numberOf(multiple)), 1)
                                                        - 77
                                                >>> shift));
            }
        }
    }

    private static void assertHolds(byte[] bytes, int size, IntStream numbers) {
        ByteWriter expected = new ByteWriter(bytes.length);
        numbers.forEach(number -> expected.writeLowBytes(number, size));
        assertThat(Arrays.mismatch(bytes, 0, expected.size(), expected.array(), 0, expected.size()))
                .isEqualTo(-1);
    }

    private static void read(byte[] block, Sample sample) {
        FrameReader frames = new FrameReader(block, sample.steps().size(), sample.cells());
        for (int step = 0; step < sample.steps().size(); step++) {
            frames.at(step).verifyValues();
            frames.decode(new double[CellMask.MAX_CELLS + Long.SIZE]);
        }
    }

    private static boolean hasDifferences(byte[] block) {
        return ChecksummedBlock.open(block).readByte() == DifferencedBlock.MARK;
    }

    /** Whole rectangles, parts of trixels, runs of points, and scatter. */
    private CellMask randomCells() {
        int kind = random.nextInt(5);
        int slope = random.nextInt(1, 4);
        long[] words = new long[BitStreams.WORDS];
        Arrays.setAll(words, row -> switch (kind) {
            case 0 -> -1;
            case 1 -> -1L << Math.max(0, 60 - slope * row) & -1L >>> row / slope;
            case 2 -> row % 7 == 3 ? 0 : -1L >>> Math.max(0, 63 - slope * row);
            default -> random.nextLong() | random.nextLong() >>> 9 | 1;
        });
        return kind == 4 ? CellMask.first(random.nextInt(1, CellMask.MAX_CELLS)) : CellMask.of(words);
    }

    private Sample sample(CellMask cells, DoubleUnaryOperator rounding, boolean hasOddities) {
        double[] oddities = {Double.NaN, Double.NaN, 0, -0.0, Float.MAX_VALUE, -Float.MAX_VALUE, Float.MIN_VALUE};
        Packing packing = hasOddities && random.nextBoolean() ? new Packing(0.01, 5) : Packing.NONE;
        double level = random.nextInt(-1, 2) * 280;
        List<LayerValues> steps = new ArrayList<>();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            double phase = random.nextDouble() * 6;
            int kinds = hasOddities ? random.nextInt(oddities.length + 1) : 0;
            double[] values = IntStream.range(0, CellMask.MAX_CELLS)
                    .filter(place -> (cells.words()[place / Long.SIZE] >>> place & 1) != 0)
                    .mapToDouble(place -> kinds > 0 && random.nextInt(40) == 0
                            ? oddities[random.nextInt(kinds)]
                            : rounding.applyAsDouble(level
                                    + 9 * Math.sin(place % Long.SIZE * 0.05 + phase) * Math.cos((place >> 6) * 0.07)
                                    + 0.01 * random.nextGaussian()))
                    .toArray();
            steps.add(new LayerValues.Doubles(values, packing));
        }
        return new Sample(cells, steps);
    }
}
