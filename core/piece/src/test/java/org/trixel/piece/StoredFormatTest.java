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
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.piece.cut.Cell;
import org.trixel.piece.cut.Scenario;

/** Pieces outlive releases. This one is worked through in {@code docs/storage-format.md}; it must stay readable. */
class StoredFormatTest {
    private static final byte[] EXAMPLE = HexFormat.ofDelimiter(" ").parseHex("""
            54 58 50 43 03 00 00 00 15 00 00 00 be e4 1f 3c \
            01 01 00 d0 0f 00 00 \
            01 00 00 00 05 00 00 00 02 00 02 00 01 11 \
            08 0a 04 0a 01 01 01 0a 02 00 00 00 00 5c d7 8b 4e""");

    /** The file has pieces of each geometry that the last release of format 3 wrote, with their cells' digests. */
    @Test
    void piecesOfFormat3AreReadAndWrittenAsTheyWere() throws IOException {
        List<String> lines = Resources.readLines(Resources.getResource(getClass(), "format-3.txt"), UTF_8);
        assertThat(lines).hasSizeGreaterThan(5);
        for (String line : lines) {
            int space = line.indexOf(' ');
            byte[] piece = Base64.getDecoder().decode(line.substring(space + 1));

            assertThat(CellHashes.digestOf(PieceBytes.of(piece))).isEqualTo(Long.parseLong(line.substring(0, space)));
            assertThat(Piece.concatenate(List.of(piece))).isEqualTo(piece);
        }
    }

    @Test
    void theDocumentedPieceIsStillRead() {
        RectilinearGrid grid = new RectilinearGrid(new int[] {1_000_000, 2_000_000}, new int[] {1_000_000, 2_000_000});
        Schema schema = Scenario.schema(grid, Schema.Timing.INSTANTS, 1);
        Dataset dataset = new Dataset("example", schema, Halo.NONE, Map.of());
        IngestUnit step = IngestUnit.Step.at(1000);

        assertThat(Cell.of(EXAMPLE, dataset, Patch::isOwned))
                .containsExactly(
                        new Cell(step, 1000, 1_000_000, 1_000_000, -1, List.of(0.0)),
                        new Cell(step, 1000, 1_000_000, 2_000_000, -1, List.of(5.0)),
                        new Cell(step, 1000, 2_000_000, 1_000_000, -1, List.of(Double.NaN)),
                        new Cell(step, 1000, 2_000_000, 2_000_000, -1, List.of(7.0)));
    }
}
