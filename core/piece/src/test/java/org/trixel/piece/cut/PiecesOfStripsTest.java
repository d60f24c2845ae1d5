package org.trixel.piece.cut;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.Tile;
import org.trixel.piece.CellHashes;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.PieceCompactor;
import org.trixel.piece.PieceExcerpt;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.verify.PieceVerifier;

class PiecesOfStripsTest {
    private static final BlockStyle STRIPS = new BlockStyle(false, true);

    /** One tile's piece, as it is without strips and with them. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Pair(Scenario scenario, Tile tile, byte[] frames, byte[] strips) {}

    private static final List<Pair> PAIRS = LongStream.range(0, 12)
            .mapToObj(seed -> Scenario.smooth(seed, 40))
            .flatMap(scenario -> pairsOf(scenario).stream())
            .toList();

    private static List<Pair> pairsOf(Scenario scenario) {
        List<Batch> plain = scenario.cut();
        List<Batch> batches = scenario.cut(STRIPS);
        List<Pair> pairs = new ArrayList<>();
        for (int index = 0; index < batches.size(); index++) {
            Dataset dataset = scenario.dataset();
            new PieceVerifier(
                            dataset,
                            dataset.halo(),
                            scenario.tiling(),
                            new CellOwners(scenario.tiling().level(), 1 << 20))
                    .verify(batches.get(index));
            Batch other = plain.get(index);
            batches.get(index)
                    .pieces()
                    .forEach((tile, piece) -> pairs.add(new Pair(
                            scenario, tile, requireNonNull(other.pieces().get(tile)), piece)));
        }
        return pairs;
    }

    @Test
    void anIngestStoresTheSameCellsInFewerBytes() {
        for (Pair pair : PAIRS) {
            Piece.verify(pair.strips());
            assertThat(digestOf(pair.strips())).isEqualTo(digestOf(pair.frames()));
            assertThat(formatOf(pair.frames())).isEqualTo(4);
            assertThat(formatOf(pair.strips())).isEqualTo(pair.strips().length < pair.frames().length ? 5 : 4);
        }
        assertThat(PAIRS.stream().mapToInt(pair -> pair.strips().length).sum())
                .isLessThan(
                        PAIRS.stream().mapToInt(pair -> pair.frames().length).sum() * 85 / 100);
    }

    @Test
    void aCompactionTurnsEitherFormatIntoTheOther() {
        for (Pair pair : PAIRS) {
            byte[] strips = compact(pair.frames(), STRIPS);
            byte[] frames = compact(pair.strips(), BlockStyle.PLAIN);
            assertThat(strips).isEqualTo(compact(pair.strips(), STRIPS));
            assertThat(frames).isEqualTo(compact(pair.frames(), BlockStyle.PLAIN));
            assertThat(digestOf(strips)).isEqualTo(digestOf(pair.frames()));
            assertThat(formatOf(strips)).isEqualTo(strips.length < frames.length ? 5 : 4);
            assertThat(formatOf(frames)).isEqualTo(4);
        }
    }

    @Test
    void splitsAndSupplementsHaveTheSameCellsAndKeepTheFormat() {
        int withStrips = 0;
        for (Pair pair : PAIRS) {
            List<byte[]> plain = derive(pair, pair.frames());
            List<byte[]> derived = derive(pair, pair.strips());
            assertThat(derived.stream().map(PiecesOfStripsTest::digestOf).toList())
                    .isEqualTo(plain.stream().map(PiecesOfStripsTest::digestOf).toList());
            assertThat(plain).allMatch(piece -> formatOf(piece) == 4);
            assertThat(formatOf(derived.getFirst())).isEqualTo(formatOf(pair.strips()));
            withStrips += derived.stream().skip(1).anyMatch(piece -> formatOf(piece) == 5) ? 1 : 0;
        }
        assertThat(withStrips).isGreaterThan(PAIRS.size() / 8);
    }

    @Test
    void hiddenStepsStayHiddenAndAnExcerptHasNoStrips() {
        for (Pair pair : PAIRS) {
            for (int kept = 1; kept <= 2; kept++) {
                int every = kept;
                Dataset dataset = pair.scenario().dataset();
                List<Patch> patches =
                        Piece.open(PieceBytes.of(pair.strips())).patches(dataset, unit -> unit % every == 0);
                List<Patch> plain =
                        Piece.open(PieceBytes.of(pair.frames())).patches(dataset, unit -> unit % every == 0);
                assertThat(patches)
                        .allMatch(patch -> ((GridPatch) patch).mayHaveStrips() == (formatOf(pair.strips()) == 5));
                if (!patches.isEmpty()) {
                    byte[] excerpt = PieceExcerpt.of(patches);
                    assertThat(formatOf(excerpt)).isEqualTo(4);
                    assertThat(cellsOf(patches).equals(cellsOf(plain))).isTrue();
                    assertThat(Cell.of(excerpt, dataset, _ -> true)
                                    .equals(Cell.of(PieceExcerpt.of(plain), dataset, _ -> true)))
                            .isTrue();
                }
            }
        }
    }

    private static List<Cell> cellsOf(List<Patch> patches) {
        return patches.stream().flatMap(patch -> Cell.of(patch, 1).stream()).toList();
    }

    private static List<byte[]> derive(Pair pair, byte[] stored) {
        Scenario scenario = pair.scenario();
        Piece source = Piece.open(PieceBytes.of(stored));
        List<byte[]> pieces = new ArrayList<>(List.of(HaloSupplements.join(List.of(stored))));
        for (int corner = 0; corner < 4; corner++) {
            Tile child = new Tile(
                    new Trixel(4 * pair.tile().trixel().id() + corner),
                    pair.tile().period());
            pieces.add(PieceSplitter.to(
                    child, source, scenario.dataset(), scenario.dataset().halo(), scenario.tiling()));
            HaloSupplements.extract(source, scenario.dataset(), child, new Halo(500_000_000, 0), scenario.tiling())
                    .ifPresent(pieces::add);
        }
        return pieces;
    }

    private static byte[] compact(byte[] piece, BlockStyle style) {
        PieceCompactor compactor = new PieceCompactor();
        compactor.add(PieceBytes.of(piece), unit -> unit);
        return compactor.toBytes(style);
    }

    private static int formatOf(byte[] piece) {
        return piece[Integer.BYTES];
    }

    private static long digestOf(byte[] piece) {
        return CellHashes.digestOf(PieceBytes.of(piece));
    }
}
