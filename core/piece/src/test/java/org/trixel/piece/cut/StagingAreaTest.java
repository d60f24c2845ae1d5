package org.trixel.piece.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.model.time.Calendar.DAY_MILLIS;
import static org.trixel.model.time.Calendar.HOUR_MILLIS;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.verify.PieceVerifier;
import org.trixel.testing.fixtures.ArraySource;

/** A bucket of the grid here takes 43 MB, and the cutter's heap is 4 MiB. */
class StagingAreaTest {
    private static final long HEAP = 4 << 20;
    private static final Tiling TILING = new Tiling(1, 4 * DAY_MILLIS);
    private static final Schema SCHEMA = Scenario.schema(Scenario.globe(180, 360), Schema.Timing.INSTANTS, 1);
    private static final Dataset DATASET = new Dataset("data", SCHEMA, Halo.DEFAULT, Map.of());
    private static final LayerValues NOISE =
            new LayerValues.Doubles(new Random(1).doubles(180 * 360).toArray(), Packing.NONE);

    private record Cut(int batches, Map<Tile, List<byte[]>> pieces) {}

    @Example
    void hourlyFilesGiveABatchABucketAndOnePieceATileOnAnyHeap() {
        TemporaryScratch disk = new TemporaryScratch(HEAP, 1 << 30);
        Cut cut = cut(hours(2 * 96, hour -> hour), HEAP, disk);

        assertThat(cut.batches()).isEqualTo(2);
        assertHasFinalLayout(cut);
        assertThat(disk.files()).hasSize(2).noneMatch(FileChannel::isOpen);
        assertThat(bytesOf(cut).equals(bytesOf(cut(hours(2 * 96, hour -> hour), 1 << 30, CutterLimits.NONE))))
                .isTrue();
    }

    @Example
    void filesInAnyOrderGiveTheSameLayout() {
        assertHasFinalLayout(cut(hours(2 * 96, file -> file * 101 % 192), HEAP, new TemporaryScratch(HEAP, 1 << 30)));
    }

    /** Every step is the same, so a tile's frames take several times a piece, and its blocks far less. */
    @Example
    void piecesAreFilledByWhatTheirBlocksTakeOnceCompressed() {
        assertHasFinalLayout(cut(hours(96, hour -> hour), 1 << 20, new TemporaryScratch(HEAP, 1 << 30)));
    }

    @Example
    void littleScratchSpaceOrNoneCostsOnlyTheLengthOfPatches() {
        for (long room : new long[] {0, 8 << 20}) {
            TemporaryScratch disk = new TemporaryScratch(HEAP, room);
            assertThat(cut(hours(40, hour -> hour), HEAP, disk).batches()).isBetween(2, 8);
            assertThat(disk.files().isEmpty()).isEqualTo(room == 0);
        }
    }

    @Example
    void bytesThatTheDiskHasChangedNeverBecomeAPiece() throws IOException {
        TemporaryScratch disk = new TemporaryScratch(HEAP, 1 << 30);
        List<Batch> batches = new ArrayList<>();
        try (PieceCutter cutter = new PieceCutter(DATASET, TILING, HEAP, disk, batches::add)) {
            hours(8, hour -> hour).forEach(cutter::add);
            cutter.finish();
            disk.files().getFirst().write(ByteBuffer.allocate(16), 100_000);

            assertThatThrownBy(() -> List.copyOf(batches.getFirst().pieces().values()))
                    .isInstanceOfSatisfying(
                            TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NODE_UNREACHABLE));
        }
        assertThat(disk.files()).noneMatch(FileChannel::isOpen);
    }

    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void scratchSpaceOfAnySizeChangesNoTilesCells(@ForAll long seed) {
        Scenario scenario = Scenario.random(seed);
        Random random = new Random(seed);
        Map<Tile, List<Cell>> found = new HashMap<>();
        CellOwners owners = new CellOwners(scenario.tiling().level(), 32 << 20);
        Dataset dataset = scenario.dataset();
        TemporaryScratch disk = new TemporaryScratch(Long.MAX_VALUE, 1L << random.nextInt(12, 30));
        try (PieceCutter cutter =
                new PieceCutter(dataset, scenario.tiling(), 1L << random.nextInt(18, 23), disk, batch -> {
                    new PieceVerifier(dataset, dataset.ingestHalo(), scenario.tiling(), owners).verify(batch);
                    batch.pieces()
                            .forEach((tile, piece) -> found.computeIfAbsent(tile, _ -> new ArrayList<>())
                                    .addAll(Cell.of(piece, dataset, _ -> true)));
                    batch.close();
                })) {
            scenario.sources().forEach(cutter::add);
            cutter.finish();
            assertThat(disk.files()).noneMatch(FileChannel::isOpen);
        }
        Map<Tile, List<Cell>> expected = scenario.storedCells(_ -> true);
        assertThat(found.keySet()).isEqualTo(expected.keySet());
        found.forEach(
                (tile, cells) -> CutterPropertiesTest.assertSameCells(cells, expected.getOrDefault(tile, List.of())));
    }

    private static Map<Tile, ByteBuffer> bytesOf(Cut cut) {
        return Maps.transformValues(cut.pieces(), ofTile -> ByteBuffer.wrap(ofTile.getFirst()));
    }

    private static void assertHasFinalLayout(Cut cut) {
        assertThat(cut.pieces().values()).allMatch(ofTile -> ofTile.size() == 1);
        assertThat(cut.pieces().values().stream()
                        .flatMap(ofTile ->
                                Piece.open(PieceBytes.of(ofTile.getFirst())).patches(DATASET, _ -> true).stream())
                        .filter(Patch::isOwned))
                .isNotEmpty()
                .allMatch(patch -> patch.stepCount() == Patch.MAX_STEPS);
    }

    private static List<CellSource> hours(int files, IntUnaryOperator hourOf) {
        return IntStream.range(0, files)
                .<CellSource>mapToObj(file -> ArraySource.ofGrid(
                        SCHEMA,
                        List.of(IngestUnit.Step.at(hourOf.applyAsInt(file) * HOUR_MILLIS)),
                        List.of(List.of(NOISE))))
                .toList();
    }

    private static Cut cut(List<CellSource> files, long heap, CutterLimits limits) {
        Map<Tile, List<byte[]>> pieces = new HashMap<>();
        List<Long> cells = new ArrayList<>();
        PieceCutter cutter = new PieceCutter(DATASET, TILING, heap, limits, batch -> {
            try (batch) {
                batch.pieces()
                        .forEach((tile, piece) -> pieces.computeIfAbsent(tile, _ -> new ArrayList<>())
                                .add(piece));
                cells.add(batch.cells());
            }
        });
        files.forEach(cutter::add);
        cutter.finish();
        assertThat(cells.stream().mapToLong(Long::longValue).sum()).isEqualTo(files.size() * 180L * 360);
        return new Cut(cells.size(), pieces);
    }
}
