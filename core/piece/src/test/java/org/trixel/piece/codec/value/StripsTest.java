package org.trixel.piece.codec.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.cut.RandomValues;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;
import org.trixel.piece.simd.VectorModule;

class StripsTest {
    private static final int TRIALS = Integer.getInteger("trials", 300);

    private final StripWriter writer = new StripWriter();
    private final BlockRows rows = new BlockRows();

    private record Sample(CellMask cells, Slots slots, List<LayerValues> values, boolean wantsFewestBytes) {
        static Sample of(Random random) {
            CellMask cells = RowCheck.randomCells(random);
            Slots slots = RowCheck.randomSlots(random);
            List<LayerValues> values = random.nextBoolean()
                    ? RandomValues.steps(random, slots.steps(), cells.count())
                    : RandomValues.smooth(
                            random,
                            slots.steps(),
                            IntStream.range(0, CellMask.MAX_CELLS)
                                    .filter(place -> (cells.words()[place >> 6] >>> place & 1) != 0)
                                    .toArray(),
                            Long.SIZE);
            return new Sample(cells, slots, values, random.nextBoolean());
        }

        List<byte[]> frames() {
            FrameEncoder encoder = new FrameEncoder(CellMask.MAX_CELLS);
            int[] inOrder = IntStream.range(0, cells.count()).toArray();
            return values.stream()
                    .map(step -> encoder.encode(step, inOrder, cells))
                    .toList();
        }
    }

    @Test
    void stripsGiveBackEveryBit() {
        Set<String> forms = new HashSet<>();
        for (int seed = 0; seed < TRIALS; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            Sample sample = Sample.of(random);
            Optional<BlockParts> block = write(sample, new StripLoops());
            if (block.isPresent()) {
                byte[] bytes = block.get().join();
                checkRows(sample, bytes, new StripLoops(), random, seed);
                checkFrames(sample, bytes, block.get().bounds(), seed);
                StripHeader header = StripHeader.read(sample.slots(), ChecksummedBlock.open(bytes));
                forms.add(header.usesLeft() + " " + header.pace());
                forms.add(header.codings().getFirst().kind() + " "
                        + (header.codings().getFirst().origin() != 0));
            }
        }
        assertThat(forms)
                .as("both predictors at each pace, and four kinds of code")
                .hasSize(10);
    }

    @Test
    void theVectorLoopsWriteTheSameBytesAndReadThem() {
        assumeTrue(VectorModule.isUsable(), "The Vector API is not at hand");
        for (int seed = TRIALS; seed < TRIALS + TRIALS / 2; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            Sample sample = Sample.of(random);
            byte[] bytes =
                    write(sample, new VectorStripLoops()).map(BlockParts::join).orElse(null);
            assertThat(Arrays.equals(
                            bytes,
                            write(sample, new StripLoops())
                                    .map(BlockParts::join)
                                    .orElse(null)))
                    .as("seed %d", seed)
                    .isTrue();
            if (bytes != null) {
                checkRows(sample, bytes, new VectorStripLoops(), random, seed);
            }
        }
    }

    /** The checksum is left out, as it would be right in a block that a faulty writer made. */
    @Test
    void damageIsReportedAsCorruptionOrStaysWithinTheBounds() {
        int refused = 0;
        for (int seed = 0; seed < TRIALS / 3; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            Sample sample = Sample.of(random);
            byte[] sound = write(sample, new StripLoops()).map(BlockParts::join).orElse(null);
            for (int trial = 0; sound != null && trial < 30; trial++) {
                byte[] bytes = sound.clone();
                int end = bytes.length - ChecksummedBlock.TRAILER_BYTES;
                bytes[random.nextInt(2, trial % 2 == 0 ? end : Math.min(end, 60))] ^= (byte) random.nextInt(1, 256);
                ByteReader content = new ByteReader(bytes, 0, trial % 10 == 9 ? random.nextInt(2, end) : end);
                boolean usesVectors = trial % 3 == 0 && VectorModule.isUsable();
                try {
                    rows.open(
                            content,
                            sample.cells(),
                            sample.slots(),
                            sample.slots().visible(),
                            usesVectors ? new VectorStripLoops() : new StripLoops());
                    BlockBounds bounds = rows.verify(new Sheet(Long.SIZE));
                    FrameReader frames = new FrameReader(
                            content, new BlockBuffer(), sample.slots().steps(), sample.cells(), 1);
                    assertThat(covers(bounds, decode(frames.at(0))))
                            .as("seed %d", seed)
                            .isTrue();
                } catch (TrixelException e) {
                    assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT_DATA);
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThan(TRIALS);
    }

    private Optional<BlockParts> write(Sample sample, StripLoops loops) {
        FrameReader frames = new FrameReader(
                FrameEncoder.toBlock(sample.frames()), sample.slots().steps(), sample.cells());
        return writer.encode(frames, Integer.MAX_VALUE, sample.wantsFewestBytes(), loops);
    }

    private void checkRows(Sample sample, byte[] block, StripLoops loops, Random random, int seed) {
        int steps = sample.slots().visible() & (random.nextBoolean() ? -1 : random.nextInt());
        rows.open(ChecksummedBlock.open(block), sample.cells(), sample.slots(), steps, loops);
        for (int pass = 0; pass < 2; pass++) {
            assertThat(RowCheck.firstFault(rows, sample.cells(), sample.values(), steps, random))
                    .as("seed %d", seed)
                    .isEmpty();
        }
    }

    private static void checkFrames(Sample sample, byte[] block, BlockBounds bounds, int seed) {
        int steps = sample.slots().steps();
        assertThat(StripExpander.verify(ChecksummedBlock.open(block), steps, sample.cells()))
                .isEqualTo(bounds);
        FrameReader frames = new FrameReader(block, steps, sample.cells());
        for (int step = 0; step < steps; step++) {
            double[] values = IntStream.range(0, sample.cells().count())
                    .mapToDouble(sample.values().get(step)::value)
                    .toArray();
            frames.at(step).verifyValues();
            assertThat(Arrays.mismatch(decode(frames), values))
                    .as("seed %d", seed)
                    .isEqualTo(-1);
            assertThat(covers(bounds, values)).as("seed %d", seed).isTrue();
        }
    }

    private static double[] decode(FrameReader frame) {
        double[] values = new double[frame.cells().count()];
        frame.decode(values);
        return values;
    }

    private static boolean covers(BlockBounds bounds, double[] values) {
        return Arrays.stream(values)
                .allMatch(value -> Double.isNaN(value)
                        ? bounds.mayHaveMissing()
                        : Double.doubleToRawLongBits(value) == 0
                                ? bounds.mayHaveZero()
                                : value >= bounds.least() && value <= bounds.greatest());
    }
}
