package org.trixel.piece.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.DerivedPiece;
import org.trixel.piece.EncodedPatch;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.PatchSlicer;
import org.trixel.piece.PatchSteps;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.PieceCompactor;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.codec.value.FrameSlicer;
import org.trixel.testing.fixtures.ArraySource;

/** Faults in the making of a piece out of others. Most leave it well formed, so that no scrub would find them. */
class DerivedPiecesAreVerifiedTest {
    private static final int[] AXIS = {1_000_000, 2_000_000};
    private static final Schema SCHEMA = Scenario.schema(new RectilinearGrid(AXIS, AXIS), Schema.Timing.INSTANTS, 1);
    private static final Dataset DATASET = new Dataset("rain", SCHEMA, Halo.NONE, Map.of());
    private static final Tile TILE = cut(5, 7).getKey();
    private static final byte[] PIECE = cut(5, 7).getValue();

    @Test
    void aCompactionThatChangesAValueFails() {
        assertOnlySoundCopiesPass(source -> {
            PieceCompactor compactor = new PieceCompactor();
            compactor.add(source, unit -> unit);
            return compactor.toBytes(BlockStyle.PLAIN);
        });
    }

    @Test
    void aSplitThatChangesAValueFails() {
        assertOnlySoundCopiesPass(
                source -> PieceSplitter.to(TILE, Piece.open(source), DATASET, Halo.NONE, Tiling.DEFAULT));
    }

    @Test
    void aHaloSupplementThatChangesAValueFails() {
        Tile later =
                new Tile(TILE.trixel(), Tiling.DEFAULT.bucketOf(TILE.period().end()));
        Halo halo = new Halo(0, Tiling.DEFAULT.bucketMillis());
        assertOnlySoundCopiesPass(
                source -> HaloSupplements.extract(Piece.open(source), DATASET, later, halo, Tiling.DEFAULT)
                        .orElseThrow());
    }

    @Test
    void aCorruptPartIsNotJoinedIntoAHaloSupplement() {
        byte[] corrupt = PIECE.clone();
        corrupt[corrupt.length - 1] ^= 1;
        assertThatThrownBy(() -> HaloSupplements.join(List.of(PIECE, corrupt))).isInstanceOf(TrixelException.class);
    }

    @Test
    void aPatchThatIsLostDoubledDisownedRenumberedOrMalformedFails() {
        assertThat(copy(patches -> patches)).isEqualTo(PIECE);
        assertFails(() -> copy(_ -> List.of()));
        assertFails(() -> copy(patches -> List.of(patches.getFirst(), patches.getFirst())));
        assertFailsWith(patch -> new EncodedPatch(false, patch.shape(), patch.steps(), patch.blocks()));
        PatchSteps another = new PatchSteps(List.of(new PatchSteps.Entry(1, IngestUnit.Step.at(1000))));
        assertFailsWith(patch -> new EncodedPatch(true, patch.shape(), another, patch.blocks()));
        assertFailsWith(patch -> EncodedPatch.of(true, patch.shape(), patch.steps(), List.of(new byte[20])));
    }

    @Test
    void aSplitThatChoosesTooFewCellsFails() {
        assertThatThrownBy(() -> PieceSplitter.checkOwned(List.of(), onlyPatch(), TILE))
                .hasMessageContaining("which owns 4");
    }

    private static void assertOnlySoundCopiesPass(Function<PieceBytes, byte[]> make) {
        Piece.verify(make.apply(PieceBytes.of(PIECE)));
        assertFails(() -> make.apply(withOtherValuesOnceRead()));
    }

    private static void assertFailsWith(UnaryOperator<EncodedPatch> fault) {
        assertFails(() -> copy(patches -> patches.stream().map(fault).toList()));
    }

    /** Not as corruption, which would put the sources in doubt. */
    private static void assertFails(ThrowingCallable making) {
        assertThatThrownBy(making)
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INTERNAL));
    }

    private static byte[] copy(UnaryOperator<List<EncodedPatch>> fault) {
        GridPatch patch = (GridPatch) onlyPatch();
        DerivedPiece copy = new DerivedPiece();
        EncodedPatch whole = new PatchSlicer(patch, new FrameSlicer(Patch.MAX_CELLS))
                .slice(true, patch.rowMasks(), new int[] {0}, copy);
        fault.apply(List.of(whole)).forEach(copy::add);
        return copy.toBytes();
    }

    private static Patch onlyPatch() {
        return Piece.open(PieceBytes.of(PIECE)).patches(DATASET, _ -> true).getFirst();
    }

    /** A block that is read again has other values, under a sound checksum: as if copying had changed them. */
    private static PieceBytes withOtherValuesOnceRead() {
        byte[] other = cut(7, 5).getValue();
        assertThat(other).hasSameSizeAs(PIECE);
        Set<Integer> read = new HashSet<>();
        return new PieceBytes() {
            @Override
            public int length() {
                return PIECE.length;
            }

            @Override
            public void read(int offset, int length, byte[] into) {
                System.arraycopy(read.add(offset) ? PIECE : other, offset, into, 0, length);
            }
        };
    }

    private static Map.Entry<Tile, byte[]> cut(float first, float second) {
        LayerValues values = new LayerValues.Floats(new float[] {0, first, Float.NaN, second}, Packing.NONE);
        CellSource file = ArraySource.ofGrid(SCHEMA, List.of(IngestUnit.Step.at(1000)), List.of(List.of(values)));
        return new Scenario(DATASET, Tiling.DEFAULT, 1 << 20, List.of(file))
                .cut()
                .getFirst()
                .pieces()
                .firstEntry();
    }
}
