package org.trixel.piece.verify;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;
import org.trixel.mesh.Htm;
import org.trixel.mesh.Trixel;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Accumulation;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.DerivedPiece;
import org.trixel.piece.EncodedPatch;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.PatchDigest;
import org.trixel.piece.PatchSlicer;
import org.trixel.piece.PatchSteps;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.PieceWriter;
import org.trixel.piece.PointShape;
import org.trixel.piece.PointWriter;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.value.FrameEncoder;
import org.trixel.piece.codec.value.FrameSlicer;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.CellOwners;
import org.trixel.piece.cut.PlannedPiece;
import org.trixel.piece.cut.Scenario;
import org.trixel.testing.fixtures.ArraySource;

/** Lies about values are in {@code CodeCheckTest} and {@code PieceFuzzTest}. */
@PropertyDefaults(tries = 100, shrinking = ShrinkingMode.OFF)
class PieceVerifierTest {
    private static final Scenario TRACK = emptyTrack();
    private static final Tile TRACK_TILE = new Tile(Htm.trixelOf(1000, 1000, 2), Tiling.DEFAULT.bucketOf(0));

    @Example
    void theHeapThatIsAskedForFollowsTheHeadersAndTheLargestPiece() {
        assertThat(heapFor(1000, 1 << 20)).isLessThan(PieceVerifier.MAX_HEAP_BYTES / 3);
        assertThat(heapFor(Batch.MAX_HEADER_BYTES, 7))
                .isEqualTo(PieceVerifier.MAX_HEAP_BYTES + Batch.MAX_HEADER_BYTES + 7);
    }

    private static long heapFor(int header, int blocks) {
        record Sized(long maxBytes, int maxHeaderBytes) implements PlannedPiece {
            @Override
            public byte[] encode() {
                throw new AssertionError("Its size alone must do");
            }
        }
        return PieceVerifier.maxHeapBytes(TRACK.dataset(), new Sized(header + blocks, header));
    }

    @Property(tries = 200)
    void allThatTheCutterMakesIsAcceptedAndFoundToBeWhatItSays(@ForAll long seed) {
        assertAccepted(Scenario.random(seed));
    }

    @Property
    void aPatchThatIsFlaggedWronglyIsRefused(@ForAll long seed) {
        Sample sample = Sample.random(seed);
        assertRefused(sample.changingOne(
                patch -> new EncodedPatch(!patch.isOwned(), patch.shape(), patch.steps(), patch.blocks())));
    }

    @Property
    void aCellTwiceIsRefusedEvenUnderAnotherListOfSteps(@ForAll long seed) {
        Sample sample = Sample.random(seed);
        Patch patch = sample.patches().getLast();
        long[] oneCell = cellsOf(patch).clone();
        int word = IntStream.range(0, oneCell.length)
                .filter(at -> oneCell[at] != 0)
                .findFirst()
                .orElseThrow();
        long cell = Long.highestOneBit(oneCell[word]);
        Arrays.fill(oneCell, 0);
        oneCell[word] = cell;
        List<EncodedPatch> patches = sample.encodedPatches();
        patches.add(
                slicerOf(patch).slice(patch.isOwned(), oneCell, new int[] {patch.stepCount() - 1}, new DerivedPiece()));

        assertThat(assertRefused(sample.with(patches))).contains("twice");
    }

    @Property
    void ownedCellsUnderAnotherTileAreRefused(@ForAll long seed) {
        Sample sample = Sample.random(seed);
        Trixel trixel = sample.tile().trixel();
        TimeRange period = sample.tile().period();
        if (sample.patches().stream().anyMatch(Patch::isOwned)) {
            assertRefused(sample.under(new Tile(new Trixel(trixel.id() ^ 1), period)));
            assertRefused(
                    sample.under(new Tile(trixel, sample.scenario().tiling().bucketOf(period.end()))));
        }
        assertRefused(sample.under(new Tile(new Trixel(trixel.id() << 2), period)));
        assertRefused(sample.under(new Tile(trixel, period.widenedBy(1))));
    }

    @Property
    void aPatchWithALayerTooManyIsRefused(@ForAll long seed) {
        Sample sample = Sample.random(seed);
        assertRefused(sample.changingOne(patch -> {
            var blocks = new ArrayList<>(patch.blocks());
            blocks.add(blocks.getLast());
            return new EncodedPatch(patch.isOwned(), patch.shape(), patch.steps(), blocks);
        }));
    }

    @Example
    void oneIndexCannotNameTwoUnits() {
        Sample sample = track(points("a", 0), points("b", 1));
        assertThat(assertRefused(sample)).contains("as unit 0");
    }

    @Example
    void anAccumulationOfAnotherLengthIsRefused() {
        Schema bounded =
                Scenario.schema(new RectilinearGrid(new int[] {1, 2}, new int[] {1, 2}), Schema.Timing.BOUNDED, 1);
        List<IngestUnit> step = List.of(new IngestUnit.Step(6000, new TimeRange(0, 6000)));
        List<LayerValues> zeros = List.of(new LayerValues.Floats(new float[4], Packing.NONE));
        LongFunction<Scenario> sumsOver = millis -> new Scenario(
                new Dataset(
                        "data",
                        new Schema(
                                bounded.geometry(),
                                bounded.timing(),
                                bounded.calendar(),
                                bounded.variables(),
                                Optional.of(new Accumulation(millis))),
                        Halo.NONE,
                        Map.of()),
                Tiling.DEFAULT,
                1 << 20,
                List.of(ArraySource.ofGrid(bounded, step, List.of(zeros))));

        assertAccepted(sumsOver.apply(6000));
        Map.Entry<Tile, byte[]> piece = sumsOver.apply(6000)
                .cut()
                .getFirst()
                .pieces()
                .entrySet()
                .iterator()
                .next();
        assertThat(assertRefused(new Sample(sumsOver.apply(1000), piece.getKey(), piece.getValue())))
                .contains("accumulation");
    }

    @Example
    void aFalseDigestIsRefused() {
        EncodedPatch patch = points("a", 0);
        PointShape shape = (PointShape) patch.shape();
        PointShape forged = new PointShape(shape.cellCount(), shape.extent(), shape.times(), new PatchDigest(1, 2));
        assertThat(assertRefused(track(new EncodedPatch(true, forged, patch.steps(), patch.blocks()))))
                .contains("digest");
    }

    @Example
    void cellsAreToldApartHoweverLongTheirFile() {
        long far = 1L << 40;
        track(points("a", 5, far), points("a", 6, far + 5, 2 * far)).verify();
        assertThat(assertRefused(track(points("a", 5, far), points("a", 6, far))))
                .contains("twice");
        assertThat(assertRefused(track(points("a", 5, 5)))).contains("out of order");
    }

    @Example
    void aHeaderThatWouldFillTheHeapIsNotRead() {
        Sample sample = track().with(Collections.nCopies(20_000, points("a", 0)));
        assertThat(assertRefused(sample)).contains("header is longer");
    }

    @Example
    void theCutterKeepsWithinTheLimitOnUnitsAndOnHeaders() {
        Schema schema = Scenario.schema(
                new RectilinearGrid(new int[] {10_000_000, 10_000_001}, new int[] {20_000_000, 20_000_001}),
                Schema.Timing.INSTANTS,
                1);
        for (long spacing : new long[] {1, 1_000_000}) {
            List<IngestUnit> steps = LongStream.range(0, Batch.MAX_UNITS + 1)
                    .<IngestUnit>mapToObj(step -> IngestUnit.Step.at(step * spacing))
                    .toList();
            List<LayerValues> zeros = List.of(new LayerValues.Floats(new float[4], Packing.NONE));
            assertAccepted(new Scenario(
                    new Dataset("data", schema, Halo.NONE, Map.of()),
                    Tiling.DEFAULT,
                    1 << 28,
                    List.of(ArraySource.ofGrid(schema, steps, Collections.nCopies(steps.size(), zeros)))));
        }
    }

    @Example
    void workCanBeCancelled() {
        // Each index is in a window of its own, so there is a pass for each.
        Sample sample = track(
                points("a", LongStream.range(0, 2000).map(cell -> cell << 30).toArray()));
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(sample::verify)
                    .isInstanceOfSatisfying(
                            TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CANCELLED));
        } finally {
            Thread.interrupted();
        }
    }

    private static void assertAccepted(Scenario scenario) {
        CellOwners owners = ownersFor(scenario);
        for (Batch batch : scenario.cut()) {
            PieceVerifier verifier = verifierFor(scenario, owners);
            verifier.verify(batch);
            BatchContents found = verifier.contents();
            assertThat(List.copyOf(found.units().keySet())).isEqualTo(Ints.asList(batch.units()));
            assertThat(found.times()).isEqualTo(batch.times());
            assertThat(found.ownedTimes()).isEqualTo(batch.ownedTimes());
            assertThat(found.cells()).isEqualTo(batch.cells());
        }
    }

    /** Returns the message. */
    private static String assertRefused(Sample sample) {
        TrixelException refusal = catchThrowableOfType(TrixelException.class, sample::verify);
        assertThat(refusal).isNotNull().extracting(TrixelException::code).isEqualTo(ErrorCode.INTERNAL);
        return requireNonNull(refusal.getMessage());
    }

    private static CellOwners ownersFor(Scenario scenario) {
        return new CellOwners(scenario.tiling().level(), 8 << 20);
    }

    private static PieceVerifier verifierFor(Scenario scenario, CellOwners owners) {
        return new PieceVerifier(scenario.dataset(), scenario.dataset().halo(), scenario.tiling(), owners);
    }

    private static Scenario emptyTrack() {
        Schema schema = Scenario.schema(new Geometry.Swath(), Schema.Timing.INSTANTS, 1);
        return new Scenario(new Dataset("data", schema, Halo.NONE, Map.of()), Tiling.DEFAULT, 1, List.of());
    }

    private static Sample track(EncodedPatch... patches) {
        return new Sample(TRACK, TRACK_TILE, new byte[0]).with(List.of(patches));
    }

    /** Cells at one place and time, of a granule that is unit 0. */
    private static EncodedPatch points(String granule, long... indexesInFile) {
        int count = indexesInFile.length;
        int[] coordinates = IntStream.generate(() -> 1000).limit(count).toArray();
        byte[] frame = new FrameEncoder(count).encode(new float[count], CellMask.first(count));
        return PointWriter.encode(
                        new CellPositions(coordinates, coordinates, new long[count]),
                        IntStream.range(0, count).toArray(),
                        cell -> indexesInFile[cell])
                .toPatch(
                        true,
                        new PatchSteps(List.of(new PatchSteps.Entry(0, new IngestUnit.Granule(granule)))),
                        List.of(FrameEncoder.toBlock(List.of(frame))));
    }

    private static PatchSlicer slicerOf(Patch patch) {
        return new PatchSlicer(patch, new FrameSlicer(Patch.MAX_CELLS));
    }

    private static long[] cellsOf(Patch patch) {
        return patch instanceof GridPatch grid
                ? grid.rowMasks()
                : CellMask.first(patch.cellCount()).words();
    }

    private record Sample(Scenario scenario, Tile tile, byte[] bytes) {
        /** An honest piece. */
        static Sample random(long seed) {
            Random random = new Random(seed);
            while (true) {
                Scenario scenario = Scenario.random(random.nextLong());
                List<Sample> all = scenario.cut().stream()
                        .flatMap(batch -> batch.pieces().entrySet().stream())
                        .map(piece -> new Sample(scenario, piece.getKey(), piece.getValue()))
                        .toList();
                if (!all.isEmpty()) {
                    return all.get(random.nextInt(all.size()));
                }
            }
        }

        void verify() {
            verifierFor(scenario, ownersFor(scenario)).verify(tile, PieceBytes.of(bytes));
        }

        List<Patch> patches() {
            return Piece.open(PieceBytes.of(bytes)).patches(scenario.dataset(), _ -> true);
        }

        List<EncodedPatch> encodedPatches() {
            List<EncodedPatch> encoded = new ArrayList<>();
            for (Patch patch : patches()) {
                int[] steps = IntStream.range(0, patch.stepCount()).toArray();
                encoded.add(slicerOf(patch).slice(patch.isOwned(), cellsOf(patch), steps, new DerivedPiece()));
            }
            return encoded;
        }

        Sample changingOne(UnaryOperator<EncodedPatch> change) {
            List<EncodedPatch> patches = encodedPatches();
            int index = bytes.length % patches.size();
            patches.set(index, change.apply(patches.get(index)));
            return with(patches);
        }

        Sample with(List<EncodedPatch> patches) {
            PieceWriter writer = new PieceWriter();
            patches.forEach(writer::add);
            return new Sample(scenario, tile, writer.toBytes());
        }

        Sample under(Tile other) {
            return new Sample(scenario, other, bytes);
        }
    }
}
