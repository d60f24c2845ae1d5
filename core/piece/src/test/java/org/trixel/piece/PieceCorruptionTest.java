package org.trixel.piece;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.SamplePieces.Sample;

class PieceCorruptionTest {
    @Test
    void theSamplesAreSoundAndOfEveryGeometry() {
        for (Sample sample : SamplePieces.ALL) {
            Piece.verify(sample.bytes());
            SamplePieces.readFully(sample.bytes(), sample.dataset());
        }
        assertThat(SamplePieces.ALL.stream()
                        .map(sample -> sample.dataset().schema().geometry().getClass())
                        .distinct())
                .hasSize(3);
    }

    @Test
    void everyFlippedByteIsDetected() {
        for (Sample sample : SamplePieces.ALL) {
            for (int offset = 0; offset < sample.bytes().length; offset++) {
                byte[] damaged = sample.bytes().clone();
                damaged[offset] ^= (byte) (1 << offset % 8);
                assertCorrupt(() -> Piece.verify(damaged));
                assertCorrupt(() -> SamplePieces.readFully(damaged, sample.dataset()));
            }
        }
    }

    @Test
    void everyOtherLengthIsDetectedOnOpening() {
        byte[] piece = SamplePieces.ALL.getFirst().bytes();
        IntStream.range(0, piece.length + 20)
                .filter(length -> length != piece.length)
                .forEach(length -> assertCorrupt(() -> Piece.open(PieceBytes.of(Arrays.copyOf(piece, length)))));
    }

    @Test
    void aPieceOfAnotherGeometryIsRefused() {
        for (Sample sample : SamplePieces.ALL) {
            Class<?> geometry = sample.dataset().schema().geometry().getClass();
            SamplePieces.ALL.stream()
                    .filter(other ->
                            !geometry.isInstance(other.dataset().schema().geometry()))
                    .forEach(other -> assertCorrupt(() -> SamplePieces.readFully(sample.bytes(), other.dataset())));
        }
    }

    private static void assertCorrupt(Runnable read) {
        assertThat(assertThrows(TrixelException.class, read::run).code()).isEqualTo(ErrorCode.CORRUPT_DATA);
    }
}
