package org.trixel.piece;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.piece.cut.Cell;
import org.trixel.piece.cut.Scenario;

/** Pieces outlive releases. These must stay readable; {@code docs/reference/storage-format.md} works through the first. */
class StoredFormatTest {
    private static final byte[] EXAMPLE = HexFormat.ofDelimiter(" ").parseHex("""
            54 58 50 43 04 00 00 00 1e 00 00 00 8f bb 49 72 01 01 00 d0 0f 00 00 64 00 \
            00 00 00 01 00 00 00 00 01 00 00 00 00 00 00 00 01 00 00 00 16 44 00 00 00 \
            01 0a 00 00 05 00 00 00 02 00 02 00 01 00 19 51 59 09 0f 00 00 00 00 00 80 \
            3f 00 00 e0 40 03 8d 4c 80 ba 06 32 04 2a 02 02 0a 00 00 00 00 a7 e4 f0 6a""");

    private static final byte[] EXAMPLE_OF_FORMAT_3 = HexFormat.ofDelimiter(" ").parseHex("""
            54 58 50 43 03 00 00 00 15 00 00 00 be e4 1f 3c \
            01 01 00 d0 0f 00 00 \
            01 00 00 00 05 00 00 00 02 00 02 00 01 11 \
            08 0a 04 0a 01 01 01 0a 02 00 00 00 00 5c d7 8b 4e""");

    /** Each line has a digest of cells and their piece: one of each geometry, or with each kind of differences. */
    @ParameterizedTest
    @ValueSource(strings = {"format-3.txt", "format-4.txt"})
    void keptPiecesAreReadAndWrittenAsTheyWere(String file) throws IOException {
        List<String> lines = Resources.readLines(Resources.getResource(getClass(), file), UTF_8);
        assertThat(lines).isNotEmpty();
        for (String line : lines) {
            int space = line.indexOf(' ');
            byte[] piece = Base64.getDecoder().decode(line.substring(space + 1));

            assertThat(CellHashes.digestOf(PieceBytes.of(piece))).isEqualTo(Long.parseLong(line.substring(0, space)));
            byte[] again = Piece.concatenate(List.of(piece));
            assertThat(CellHashes.digestOf(PieceBytes.of(again))).isEqualTo(CellHashes.digestOf(PieceBytes.of(piece)));
            assertThat(file.equals("format-3.txt") ? Format3Writer.rewrite(piece) : again)
                    .isEqualTo(piece);
        }
    }

    @Test
    void theDocumentedPieceIsStillRead() {
        RectilinearGrid grid = new RectilinearGrid(new int[] {1_000_000, 2_000_000}, new int[] {1_000_000, 2_000_000});
        Schema schema = Scenario.schema(grid, Schema.Timing.INSTANTS, 1);
        Dataset dataset = new Dataset("example", schema, Halo.NONE, Map.of());
        IngestUnit step = IngestUnit.Step.at(1000);

        assertThat(Cell.of(EXAMPLE, dataset, Patch::isOwned))
                .isEqualTo(Cell.of(EXAMPLE_OF_FORMAT_3, dataset, Patch::isOwned))
                .containsExactly(
                        new Cell(step, 1000, 1_000_000, 1_000_000, -1, List.of(0.0)),
                        new Cell(step, 1000, 1_000_000, 2_000_000, -1, List.of(5.0)),
                        new Cell(step, 1000, 2_000_000, 1_000_000, -1, List.of(Double.NaN)),
                        new Cell(step, 1000, 2_000_000, 2_000_000, -1, List.of(7.0)));
    }
}
