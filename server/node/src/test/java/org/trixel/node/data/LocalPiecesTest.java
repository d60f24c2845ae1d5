package org.trixel.node.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.disk.DiskPieceStore;
import org.trixel.disk.PieceStore;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;

class LocalPiecesTest {
    private static final PieceKey KEY = new PieceKey(new BatchId(new UUID(1, 2), 0), Tile.timeless(new Trixel(128)));

    @Test
    void aLargeSupplementIsVerifiedWithoutBeingReadWhole() {
        byte[] supplement = Piece.concatenate(Collections.nCopies(50_000, SamplePiece.bytes()));
        PieceBytes inParts = new PieceBytes() {
            @Override
            public int length() {
                return supplement.length;
            }

            @Override
            public void read(int offset, int length, byte[] into) {
                assertThat(length).isLessThan(supplement.length);
                System.arraycopy(supplement, offset, into, 0, length);
            }
        };
        LocalPieces pieces = new LocalPieces(Reflection.newProxy(
                PieceStore.class, (_, method, _) -> method.getName().equals("has") ? true : Optional.of(inParts)));

        assertThat(pieces.verify(KEY)).hasValue(supplement.length);
        supplement[supplement.length - 1] ^= 1;
        assertThat(pieces.verify(KEY)).isEmpty();
    }

    @Test
    void aCachedPieceIsNotLookedForAgainUntilItIsForgottenOrFoundCorrupt(@TempDir Path folder) {
        try (PieceStore store = DiskPieceStore.open(folder)) {
            LocalPieces pieces = new LocalPieces(store);
            pieces.put(Map.of(KEY, SamplePiece.bytes()));
            pieces.openCached(KEY, Piece::open);
            store.remove(List.of(KEY));
            pieces.openCached(KEY, Piece::open);
            pieces.forget(KEY);
            assertThatThrownBy(() -> pieces.openCached(KEY, Piece::open)).hasMessageContaining("lacks");

            byte[] damaged = SamplePiece.bytes().clone();
            damaged[damaged.length - 1] ^= 1;
            pieces.put(Map.of(KEY, damaged));
            pieces.openCached(KEY, Piece::open);
            assertThat(pieces.readIntact(KEY)).isEmpty();
            assertThat(pieces.has(KEY)).isFalse();
            store.remove(List.of(KEY));
            assertThatThrownBy(() -> pieces.openCached(KEY, Piece::open)).hasMessageContaining("lacks");
        }
    }

    /** A folder in a file's place gives an error at each read, and a link to itself gives one when it is opened. */
    @ParameterizedTest
    @ValueSource(strings = {"read error", "open error", "gone", "zeros", "short"})
    void aPieceCountsAsMissingWhileItCannotBeReadAndIsBackAfterwards(String fault, @TempDir Path folder)
            throws IOException {
        Path segment = folder.resolve("segments/000000001.segment");
        try (PieceStore store = DiskPieceStore.open(folder)) {
            LocalPieces pieces = new LocalPieces(store);
            pieces.put(Map.of(KEY, SamplePiece.bytes()));
            byte[] intact = Files.readAllBytes(segment);
            Files.delete(segment);
            switch (fault) {
                case "read error" -> Files.createDirectory(segment);
                case "open error" -> Files.createSymbolicLink(segment, segment);
                case "zeros" -> Files.write(segment, new byte[intact.length]);
                case "short" -> Files.write(segment, Arrays.copyOf(intact, intact.length - 1));
                default -> {}
            }
            AtomicInteger losses = new AtomicInteger();
            pieces.onLoss(losses::incrementAndGet);
            assertThat(pieces.verify(KEY)).isEmpty();
            assertThat(losses).as("repair is told").hasValue(1);
            store.reclaimSpace();
            assertThat(pieces.has(KEY)).isFalse();
            assertThat(Files.exists(segment, LinkOption.NOFOLLOW_LINKS)).isEqualTo(!fault.equals("gone"));

            Files.deleteIfExists(segment);
            Files.write(segment, intact);
            assertThat(pieces.verify(KEY)).hasValue(SamplePiece.bytes().length);
            assertThat(pieces.has(KEY)).isTrue();
        }
    }

    @Test
    void aPieceOfAnotherFormatIsKept(@TempDir Path folder) {
        byte[] newer = SamplePiece.bytes().clone();
        newer[Integer.BYTES] = Byte.MAX_VALUE;
        try (PieceStore store = DiskPieceStore.open(folder)) {
            store.put(Map.of(KEY, newer));
            assertThat(new LocalPieces(store).verify(KEY)).isEmpty();
            store.reclaimSpace();
            assertThat(store.open(KEY).map(PieceBytes::readAll)).hasValue(newer);
        }
    }
}
