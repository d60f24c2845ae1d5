package org.trixel.node.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
        LocalPieces pieces = new LocalPieces(Reflection.newProxy(PieceStore.class, (_, _, _) -> Optional.of(inParts)));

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
            assertThatThrownBy(() -> pieces.openCached(KEY, Piece::open)).hasMessageContaining("lacks");
        }
    }
}
