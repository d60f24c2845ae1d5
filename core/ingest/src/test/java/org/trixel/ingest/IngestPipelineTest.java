package org.trixel.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.CellOwners;
import org.trixel.piece.cut.CutterLimits;
import org.trixel.piece.verify.PieceVerifier;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.ReplicateRequest;
import org.trixel.testing.fixtures.ArraySource;

/** An ingest of two cells, which lie in two tiles. */
class IngestPipelineTest {
    private static final Schema SCHEMA = new Schema(
            new Geometry.Swath(),
            Schema.Timing.INSTANTS,
            Calendar.STANDARD,
            List.of(new Variable("v", "K", List.of())));

    private final List<ReplicateRequest> sent = new CopyOnWriteArrayList<>();
    private final List<String> committed = new ArrayList<>();
    private Consumer<NavigableMap<Tile, byte[]>> faultOfTheCutter = _ -> {};
    private boolean lacksCopies;
    private boolean refusesCommits;
    private boolean earlierTryBeatsTheAbort;
    private boolean canAbort = true;
    private boolean isAborted;

    @Test
    void aSoundBatchIsCommitted() {
        assertThat(ingest().getVersion()).isEqualTo(1);
        assertThat(sent).hasSize(1);
    }

    @Test
    void aMalformedPieceIsNeitherSentNorCommitted() {
        faultOfTheCutter = pieces -> {
            byte[] last = pieces.lastEntry().getValue();
            last[last.length - 1] ^= 1;
        };
        assertNothingLeavesTheNode("cannot take the piece");
    }

    @Test
    void aPieceUnderTheWrongTileIsNeitherSentNorCommitted() {
        faultOfTheCutter =
                pieces -> pieces.put(pieces.firstKey(), pieces.lastEntry().getValue());
        assertNothingLeavesTheNode("outside its tile");
    }

    @Test
    void aBatchThatHasLostCellsIsNeitherSentNorCommitted() {
        faultOfTheCutter = NavigableMap::pollLastEntry;
        assertNothingLeavesTheNode("1 cells in its pieces, of 2");
    }

    @Test
    void aRefusedAttemptIsAbortedBeforeAnotherMayBegin() {
        refusesCommits = true;
        assertThatThrownBy(this::ingest).hasMessageContaining("Too few receipts");
        assertThat(isAborted).isTrue();
        assertThat(committed).isEmpty();
    }

    @Test
    void anAttemptThatCommitsAfterItsRefusalIsNotRepeated() {
        refusesCommits = true;
        earlierTryBeatsTheAbort = true;
        assertThat(ingest().getVersion()).isEqualTo(1);
        assertThat(committed).hasSize(1);
    }

    @Test
    void noRefusalIsFinalWhileTheAttemptMayStillCommit() {
        refusesCommits = true;
        canAbort = false;
        assertThatThrownBy(this::ingest).hasMessageContaining("No catalog");
        assertThat(committed).isEmpty();
    }

    @Test
    void noParcelTakesTheRoomOfOneThatHasFailed() {
        lacksCopies = true;
        Duration day = Duration.ofDays(1);
        IngestPipeline.Settings roomForOne =
                new IngestPipeline.Settings(1, CutterLimits.NONE, BlockStyle.PLAIN, 1 << 20, 4, day, day);
        Dataset dataset = new Dataset("track", SCHEMA, Halo.NONE, Map.of());

        try (IngestPipeline pipeline = new IngestPipeline(new Calls(), dataset, Tiling.DEFAULT, roomForOne)) {
            assertThatThrownBy(() -> {
                        List.of("a", "b", "c").forEach(name -> pipeline.add(granule(name)));
                        pipeline.finish();
                    })
                    .hasMessage("Too few copies.");
        }

        assertThat(sent).hasSize(1);
    }

    private static CellSource granule(String name) {
        int[] places = {-41_000_000, 41_000_000};
        return ArraySource.ofPoints(
                SCHEMA,
                List.of(new IngestUnit.Granule(name)),
                new CellPositions(places, places, new long[2]),
                List.of(List.of(new LayerValues.Doubles(new double[] {1, 2}, Packing.NONE))));
    }

    private void assertNothingLeavesTheNode(String why) {
        assertThatThrownBy(this::ingest).hasMessageContaining(why);
        assertThat(sent).isEmpty();
        assertThat(committed).isEmpty();
    }

    private Committed ingest() {
        Duration day = Duration.ofDays(1);
        IngestPipeline.Settings settings =
                new IngestPipeline.Settings(1 << 20, CutterLimits.NONE, BlockStyle.PLAIN, 1 << 20, 1, day, day);
        Dataset dataset = new Dataset("track", SCHEMA, Halo.NONE, Map.of());
        try (IngestPipeline pipeline = new IngestPipeline(new Calls(), dataset, Tiling.DEFAULT, settings)) {
            pipeline.add(granule("g"));
            pipeline.finish();
            return pipeline.commit();
        }
    }

    private final class Calls implements IngestCalls {
        @Override
        public void verify(Dataset dataset, Batch batch, BiConsumer<Tile, byte[]> valid) {
            NavigableMap<Tile, byte[]> pieces = new TreeMap<>(batch.pieces());
            faultOfTheCutter.accept(pieces);
            CellOwners owners = new CellOwners(Tiling.DEFAULT.level(), 1 << 20);
            PieceVerifier verifier = new PieceVerifier(dataset, dataset.halo(), Tiling.DEFAULT, owners);
            pieces.forEach((tile, piece) -> {
                verifier.verify(tile, PieceBytes.of(piece));
                valid.accept(tile, piece);
            });
            verifier.checkHasSeenAllOf(batch);
        }

        @Override
        public Receipts replicate(ReplicateRequest request) {
            sent.add(request);
            if (lacksCopies) {
                throw new TrixelException(ErrorCode.TOO_FEW_COPIES, "Too few copies.");
            }
            return Receipts.getDefaultInstance();
        }

        @Override
        public void renew(UUID ingest, Duration timeout) {}

        @Override
        public void abort(UUID ingest, Duration timeout) {
            if (!canAbort) {
                throw new TrixelException(ErrorCode.CATALOG_UNAVAILABLE, "No catalog.");
            }
            isAborted = !earlierTryBeatsTheAbort;
            if (earlierTryBeatsTheAbort) {
                committed.add(ingest.toString());
            }
        }

        @Override
        public Committed commit(IngestManifest manifest) {
            if (!committed.contains(manifest.getIngest())) {
                if (refusesCommits) {
                    throw new TrixelException(ErrorCode.STALE_INGEST, "Too few receipts.");
                }
                committed.add(manifest.getIngest());
            }
            return Committed.newBuilder().setVersion(committed.size()).build();
        }
    }
}
