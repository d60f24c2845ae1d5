package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.peer.HeldPieces;
import org.trixel.catalog.v1.Bootstrap;

class HeldPiecesTest {
    @Test
    void theRefusalOfForeignPiecesNamesEveryFolderThatHasThem(@TempDir Path dir) {
        HeldPieces pieces = new HeldPieces(true, dir.resolve("origin"), List.of(Path.of("/mnt/a"), Path.of("/mnt/b")));
        pieces.claimFor(Bootstrap.newBuilder().setId("first").build());

        assertThatThrownBy(() ->
                        pieces.claimFor(Bootstrap.newBuilder().setId("second").build()))
                .hasMessageContaining(dir + ", /mnt/a, /mnt/b");
    }
}
