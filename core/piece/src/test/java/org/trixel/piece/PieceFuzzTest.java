package org.trixel.piece;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.SamplePieces.Sample;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.PieceFormat;
import org.trixel.piece.cut.CellOwners;
import org.trixel.piece.verify.PieceVerifier;
import org.trixel.testing.RandomSearch;

/**
 * Whatever the bytes, the decoder reads them or reports corruption; and if the verifier accepts them, all that scans
 * are told about their values is true. Checksums are made right first, so that the fuzzer gets past them. The suite
 * replays the seeds; with {@code JAZZER_FUZZ=1} set, running this test searches for new inputs.
 */
class PieceFuzzTest {
    static Stream<byte[]> seeds() {
        return SamplePieces.ALL.stream().map(Sample::bytes);
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "2m")
    void onlyCorruptionIsEverReported(byte[] input) {
        if (input == null) {
            return;
        }
        byte[] bytes = input.clone();
        if (survives(() -> repairChecksums(bytes))) {
            survives(() -> Piece.verify(bytes));
            for (Sample sample : SamplePieces.ALL) {
                boolean isReadable = survives(() -> SamplePieces.readFully(bytes, sample.dataset()));
                if (isAccepted(bytes, sample)) {
                    assertThat(isReadable).isTrue();
                    Piece.verify(bytes);
                    assertTruthful(bytes, sample.dataset());
                }
            }
        }
    }

    @Test
    void randomMutationsAreSurvived() {
        Random random = RandomSearch.random();
        for (int trial = 0; trial < RandomSearch.tries(3000); trial++) {
            byte[] bytes = SamplePieces.ALL
                    .get(trial % SamplePieces.ALL.size())
                    .bytes()
                    .clone();
            for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
            }
            onlyCorruptionIsEverReported(bytes);
        }
    }

    private static boolean isAccepted(byte[] bytes, Sample as) {
        CellOwners owners = new CellOwners(as.tiling().level(), 1 << 20);
        try {
            new PieceVerifier(as.dataset(), as.dataset().halo(), as.tiling(), owners)
                    .verify(as.tile(), PieceBytes.of(bytes));
            return true;
        } catch (TrixelException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.INTERNAL);
            return false;
        }
    }

    private static void assertTruthful(byte[] bytes, Dataset dataset) {
        for (Patch patch : Piece.open(PieceBytes.of(bytes)).patches(dataset, _ -> true)) {
            for (int index = 0; index < dataset.schema().layerCount(); index++) {
                Layer layer = patch.layer(index);
                IntStream.range(0, patch.stepCount()).forEach(step -> assertTruthful(layer, step));
            }
        }
    }

    private static void assertTruthful(Layer layer, int step) {
        double[] values = new double[Patch.MAX_CELLS];
        int count = layer.nonZeros(step, values);
        double[] bounds = new double[2];
        layer.bound(step, bounds);
        double[] palette = new double[Layer.MAX_PALETTE];
        int paletteSize = layer.palette(step, palette);
        double quantum = layer.floatQuantum(step);
        float[] floats = new float[Patch.MAX_CELLS + 16];
        if (quantum > 0) {
            layer.floats(step, floats, 0);
        }
        for (int rank = 0; rank < count; rank++) {
            double value = values[rank];
            boolean isAsTold = Double.isFinite(value)
                    && (value != 0 || layer.mayHideZeros(step))
                    && !(value < bounds[0] || value > bounds[1])
                    && (paletteSize == 0
                            || Arrays.stream(palette, 0, paletteSize).anyMatch(one -> one == value))
                    && (quantum == 0 || (value % quantum == 0 && value == floats[rank]));
            assertThat(isAsTold).as("%s, in the bounds %s", value, bounds).isTrue();
        }
    }

    private static void repairChecksums(byte[] bytes) {
        int length = bytes.length < PieceHeader.PREFIX_BYTES ? -1 : LittleEndian.intAt(bytes, 2 * Integer.BYTES);
        if (length >= 0 && length <= bytes.length - PieceHeader.PREFIX_BYTES) {
            LittleEndian.putInt(
                    bytes, 3 * Integer.BYTES, LittleEndian.checksum(bytes, PieceHeader.PREFIX_BYTES, length));
        }
        PieceBytes piece = PieceBytes.of(bytes);
        if (length >= 0
                && length <= bytes.length - PieceHeader.PREFIX_BYTES
                && LittleEndian.intAt(bytes, Integer.BYTES) >= PieceFormat.V4.number()) {
            repairPages(bytes, PieceHeader.PREFIX_BYTES + length);
        }
        for (PatchEntry patch : PieceHeader.read(piece, bytes.length).patches()) {
            for (int block = 0; block < patch.blockCount(); block++) {
                repair(bytes, patch.start(piece, block), patch.end(piece, block));
            }
        }
    }

    private static void repairPages(byte[] bytes, int headerEnd) {
        ByteReader in = new ByteReader(bytes, PieceHeader.PREFIX_BYTES, headerEnd);
        IntStream.range(0, in.readCount()).forEach(_ -> PatchSteps.read(in));
        in.readInt();
        for (int start = headerEnd; in.remaining() > 0; ) {
            DirectoryPage.Summary summary = DirectoryPage.Summary.read(in, bytes.length);
            repair(bytes, start, (long) start + summary.length());
            ByteReader page = new ByteReader(bytes, start, start + summary.length());
            int[] indexStarts = IntStream.generate(page::readInt)
                    .limit(summary.blockCount())
                    .toArray();
            int indexLength = BlockIndex.length(page.readBetween(1, DirectoryPage.MAX_PATCHES));
            Arrays.stream(indexStarts).forEach(index -> repair(bytes, index, (long) index + indexLength));
            start += summary.length();
        }
    }

    /** Of a part that ends in its checksum. */
    private static void repair(byte[] bytes, int start, long end) {
        Corruption.check(start >= 0 && end <= bytes.length, "it is cut short");
        int checked = (int) end - Integer.BYTES;
        LittleEndian.putInt(bytes, checked, LittleEndian.checksum(bytes, start, checked - start));
    }

    private static boolean survives(Runnable read) {
        try {
            read.run();
            return true;
        } catch (TrixelException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT_DATA);
            return false;
        }
    }
}
