package org.trixel.storage.piece;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.storage.codec.Bytes;
import org.trixel.storage.piece.SamplePieces.Sample;
import org.trixel.testing.Search;

/**
 * Whatever the bytes, the decoder reads them or reports damage. Checksums are made right first, so that the fuzzer gets
 * past them. The suite replays the seeds; with {@code JAZZER_FUZZ=1} set, running this test searches for new inputs.
 */
class PieceFuzzTest {
    static Stream<byte[]> seeds() {
        return SamplePieces.ALL.stream().map(Sample::bytes);
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "2m")
    void onlyDamageIsEverReported(byte[] input) {
        if (input == null) {
            return;
        }
        byte[] bytes = input.clone();
        if (survives(() -> repairChecksums(bytes))) {
            survives(() -> Piece.verify(bytes));
            SamplePieces.ALL.forEach(sample -> survives(() -> SamplePieces.readFully(bytes, sample.dataset())));
        }
    }

    @Test
    void randomMutationsAreSurvived() {
        Random random = Search.random();
        for (int trial = 0; trial < Search.tries(3000); trial++) {
            byte[] bytes = SamplePieces.ALL
                    .get(trial % SamplePieces.ALL.size())
                    .bytes()
                    .clone();
            for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
            }
            onlyDamageIsEverReported(bytes);
        }
    }

    private static void repairChecksums(byte[] bytes) {
        int length = bytes.length < Header.PREFIX_BYTES ? -1 : Bytes.intAt(bytes, 2 * Integer.BYTES);
        if (length >= 0 && length <= bytes.length - Header.PREFIX_BYTES) {
            Bytes.putInt(bytes, 3 * Integer.BYTES, Bytes.checksum(bytes, Header.PREFIX_BYTES, length));
        }
        for (PatchEntry patch : Header.read(PieceBytes.of(bytes)).patches()) {
            for (int block = 0; block < patch.blockCount(); block++) {
                int start = patch.blockStarts()[block];
                int end = patch.blockStarts()[block + 1] - Integer.BYTES;
                Bytes.putInt(bytes, end, Bytes.checksum(bytes, start, end - start));
            }
        }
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
