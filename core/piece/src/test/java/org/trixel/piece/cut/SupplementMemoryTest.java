package org.trixel.piece.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.mesh.Trixel;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.work.CacheAllowance;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.DerivedPiece;
import org.trixel.piece.EncodedPatch;
import org.trixel.piece.GridShape;
import org.trixel.piece.PatchSteps;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.PieceWriter;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;

/**
 * A halo supplement may be far larger than its source, since some cells of a block need not compress as all of them
 * did.
 */
class SupplementMemoryTest {
    private static final int ROWS = 32;
    private static final int COLUMNS = Long.SIZE;

    /** The grid begins just beyond its corner, at 0 N, 90 E. */
    private static final Tile TARGET = new Tile(new Trixel(8), Tiling.DEFAULT.bucketOf(0));

    /** It takes a part of each row. */
    private static final Halo HALO = new Halo(120_000_000, 0);

    private final AtomicLong peakBytes = new AtomicLong();
    private final MemoryAccount account = new MemoryAccount(
            Long.MAX_VALUE,
            total -> peakBytes.accumulateAndGet(total, Math::max),
            new CacheAllowance(new AtomicLong()));

    @Test
    void aSupplementIsChargedForItsOwnSizeAndNotItsSources() {
        byte[] source = piece(500);

        byte[] supplement = supplementOf(source, 500);

        assertThat(supplement.length).isGreaterThan(10 * source.length);
        account.release(MemoryUse.OPEN_BLOCKS);
        assertThat(account.total()).isGreaterThanOrEqualTo(supplement.length);
    }

    /** Its source has 3 MB, and decodes to 120 MB. */
    @Test
    void aSupplementThatGrowsTooLargeIsRefusedWithinBoundedMemory() {
        assertThatThrownBy(() -> supplementOf(piece(10_000), 10_000))
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
        assertThat(peakBytes).hasValueBetween(DerivedPiece.MAX_BYTES, 48 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 10_000})
    void cellsThatWouldOutgrowTheirSourceAreTakenInWholePatches(int layers) {
        byte[] source = piece(layers);
        Dataset dataset = datasetOf(layers);

        byte[] supplement = HaloSupplements.extractWithoutGrowth(
                        Piece.open(PieceBytes.of(source)), dataset, TARGET, HALO, Tiling.DEFAULT)
                .orElseThrow();

        assertThat(supplement).hasSameSizeAs(source);
        Piece.verify(supplement);
        assertThat(Piece.open(PieceBytes.of(supplement)).patches(dataset, _ -> true))
                .singleElement()
                .matches(patch -> !patch.isOwned() && patch.cellCount() == ROWS * COLUMNS);
    }

    private static Dataset datasetOf(int layers) {
        Schema schema = Scenario.schema(
                new RectilinearGrid(axis(10_000, ROWS), axis(90_010_000, COLUMNS)), Schema.Timing.INSTANTS, layers);
        return new Dataset("dense", schema, Halo.NONE, Map.of());
    }

    private byte[] supplementOf(byte[] source, int layers) {
        Dataset dataset = datasetOf(layers);
        return account.call(() -> HaloSupplements.extract(
                        Piece.open(PieceBytes.of(source)), dataset, TARGET, HALO, Tiling.DEFAULT))
                .orElseThrow();
    }

    private static int[] axis(int first, int count) {
        return IntStream.range(0, count).map(line -> first + 20_000 * line).toArray();
    }

    private static byte[] piece(int layers) {
        long[] allCells = new long[ROWS];
        Arrays.fill(allCells, -1);
        PatchSteps steps = new PatchSteps(List.of(new PatchSteps.Entry(0, IngestUnit.Step.at(0))));
        PieceWriter writer = new PieceWriter();
        writer.add(EncodedPatch.of(
                true, new GridShape(0, 0, allCells), steps, Collections.nCopies(layers, compressedBlock())));
        return writer.toBytes();
    }

    /** 12 KB of 48-bit codes with a short period, in 300 bytes. All byte values are equally common, as in noise. */
    private static byte[] compressedBlock() {
        ByteWriter frame = new ByteWriter(256);
        frame.write(new byte[] {0b0100, 48, 0, -1});
        frame.writeSigned(1);
        IntStream.range(0, 6 * ROWS * COLUMNS).forEach(at -> frame.write(new byte[] {(byte) at}));
        ByteWriter content = new ByteWriter(256);
        content.writeVarint(frame.size());
        content.write(frame.toByteArray());
        return ChecksummedBlock.encode(content);
    }
}
