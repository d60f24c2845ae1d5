package org.trixel.node.maintenance.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.FakeNetwork.A1;
import static org.trixel.node.rpc.FakeNetwork.A2;
import static org.trixel.node.rpc.FakeNetwork.B1;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.disk.DiskPieceStore;
import org.trixel.disk.PieceStore;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.SamplePiece;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.piece.DerivedPiece;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.cut.Batch;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.Answers;
import org.trixel.protocol.v1.CopiedPiece;
import org.trixel.protocol.v1.CopiedPieces;
import org.trixel.protocol.v1.ExtractRequest;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/** Repair on a node whose parent budget has nothing to lend, and beside sources that fail. */
@Timeout(120)
class RepairProgressTest {
    private static final Halo WIDER = new Halo(1000, 0);
    private static final TimeRange PERIOD = Tiling.DEFAULT.bucketOf(0);
    private static final BatchId BATCH = new BatchId(UUID.randomUUID(), 0);
    private static final Dataset DATASET =
            new Dataset("rain", SamplePiece.dataset().schema(), WIDER, Map.of());

    private final ParentBudget fullParent = new ParentBudget(1 << 30, () -> 1 << 30);
    private final FakeNetwork network = new FakeNetwork();
    private final CpuScheduler cpu = new CpuScheduler(1);
    private final PieceTaskRunner work = new PieceTaskRunner(cpu, fullParent);
    private Predicate<PieceKey> isUnreadable = _ -> false;
    private UnreplicatedCatalog catalog;
    private PieceStore store;
    private HaloExchange exchange;
    private PieceFetcher pieceFetcher;

    @TempDir
    private Path scratch;

    @BeforeEach
    void open(@TempDir Path folder) {
        catalog = new UnreplicatedCatalog(folder.resolve("catalog"), new Federation(List.of(A1, A2), Tiling.DEFAULT));
        catalog.create(UUID.randomUUID(), DATASET, Duration.ZERO);
        store = DiskPieceStore.open(folder.resolve("pieces"));
        exchange = new HaloExchange(
                network, catalog.view(), new DatasetLookup(catalog), new LocalPieces(sources()), work, scratch);
        network.routes.stream(PeersGrpc.getExtractMethod(), PEER, RpcRoutes.forPeers(exchange::extract));
        pieceFetcher = new PieceFetcher(
                network, catalog.view(), new LocalPieces(store), exchange, cpu, work, fullParent, _ -> {});
    }

    @AfterEach
    void close() {
        store.close();
        catalog.close();
        cpu.close();
    }

    @Test
    void theLargestCopyArrives() {
        network.routes.unary(
                PeersGrpc.getCopyMethod(),
                PEER,
                _ -> CopiedPieces.newBuilder()
                        .addPieces(CopiedPiece.newBuilder().setPiece(ByteString.copyFrom(SamplePiece.bytes())))
                        .build());
        PieceKey key = new PieceKey(BATCH, tile(128));

        pieceFetcher.fetch(List.of(expectedOf(key, Batch.MAX_PIECE_BYTES)), /* defersToSitePeer= */ false, _ -> {});

        assertThat(store.has(key)).isTrue();
    }

    @Test
    void aHolderWhoseCallFailsIsToldApartFromOneThatLacksThePiece() {
        PieceKey key = new PieceKey(BATCH, tile(128));
        List<PieceKey> unheard = new CopyOnWriteArrayList<>();
        network.routes.unary(PeersGrpc.getCopyMethod(), PEER, _ -> CopiedPieces.getDefaultInstance());
        pieceFetcher.fetch(List.of(expectedOf(key, 1)), /* defersToSitePeer= */ false, unheard::add);
        assertThat(unheard).isEmpty();

        network.routes.unary(PeersGrpc.getCopyMethod(), PEER, _ -> {
            throw new TrixelException(ErrorCode.OVERLOADED, "Busy");
        });
        pieceFetcher.fetch(List.of(expectedOf(key, 1)), /* defersToSitePeer= */ false, unheard::add);
        assertThat(unheard).containsOnly(key);
    }

    @Test
    void theLargestPieceIsServedOrCompacted() {
        work.run(
                () -> {
                    MemoryAccount.current().add(MemoryUse.PIECES, DerivedPiece.MAX_BYTES);
                    return MemoryAccount.current().total();
                },
                charged -> assertThat(charged).isEqualTo(DerivedPiece.MAX_BYTES));
    }

    @Test
    void aSmallSupplementOfLargePiecesIsGathered() {
        assertThat(gather(Batch.MAX_PIECE_BYTES, 128)).containsExactly(tile(128));
    }

    @Test
    void aSourceThatTheDiskCannotReadFailsOnlyItsOwnSupplements() {
        Tile source = HaloExchange.sources(DATASET, batchOf(1), tile(128), WIDER, Tiling.DEFAULT)
                .findFirst()
                .orElseThrow();
        isUnreadable = key -> key.tile().equals(source);

        assertThat(gather(1, 128, 175, 223)).containsExactly(tile(175), tile(223));
    }

    @Test
    void aSourceThatFailsItsCallFailsOnlyItsOwnSupplements() {
        network.routes.stream(PeersGrpc.getExtractMethod(), PEER, (caller, request, replies) -> {
            if (request.getTargetsList().stream()
                    .anyMatch(target -> ModelWire.decode(target.getTile()).equals(tile(175)))) {
                throw new TrixelException(ErrorCode.INTERNAL, "A bug");
            }
            RpcRoutes.forPeers(exchange::extract).handle(caller, request, replies);
        });

        assertThat(gather(1, 128, 175, 223)).containsExactly(tile(128), tile(223));
    }

    @Test
    void aBackfillLeavesASupplementForLaterOnlyIfItCannotBeTooLarge() {
        isUnreadable = _ -> true;
        PieceKey supplement = new PieceKey(BATCH, tile(128), WIDER);

        pieceFetcher.backfill(List.of(expectedOf(supplement, 1)), 0, () -> {});
        assertThatThrownBy(() -> pieceFetcher.backfill(List.of(expectedOf(supplement, 8 << 20)), 0, () -> {}))
                .hasMessageContaining("stays pending");
    }

    @Test
    void aJobWithinTheHaloWaitsForSupplementsThatAreTooLargeToFetch() {
        Answer tooLarge = Answer.newBuilder()
                .addItems(0)
                .setContent(UnsafeByteOperations.unsafeWrap(new byte[(int) HaloExchange.MAX_SUPPLEMENT_BYTES + 1]))
                .build();
        network.routes.unary(
                PeersGrpc.getExtractMethod(),
                PEER,
                _ -> JobFrame.newBuilder()
                        .setHalo(Answers.newBuilder().addAnswers(tooLarge))
                        .build());

        assertThat(failureToFetch(WIDER)).isEqualTo(ErrorCode.DATA_UNAVAILABLE);
        assertThat(failureToFetch(new Halo(2000, 0))).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }

    @Test
    void aBackfillFailsIfTheDiskFillsAndIfItIsFull() {
        AtomicBoolean isFull = new AtomicBoolean();
        PieceStore filling = Reflection.newProxy(PieceStore.class, (_, method, arguments) -> switch (method.getName()) {
            case "hasRoom" -> !isFull.get();
            case "put" -> {
                isFull.set(true);
                throw new TrixelException(ErrorCode.DISK_FULL, "Full");
            }
            default -> method.invoke(store, arguments);
        });
        PieceFetcher fetcher = new PieceFetcher(
                network, catalog.view(), new LocalPieces(filling), exchange, cpu, work, fullParent, _ -> {});
        List<ExpectedPiece> supplements = List.of(expectedOf(new PieceKey(BATCH, tile(128), WIDER), 1));

        for (int tries = 0; tries < 2; tries++) {
            assertThatThrownBy(() -> fetcher.backfill(supplements, SupplementDonors.ROUNDS - 1, () -> {}))
                    .hasMessageContaining("does not fit");
        }
    }

    @Test
    void aSupplementThatIsTooLargeToStoreIsFetchedByJobsAndIsNotMissing() {
        ByteString tooLarge = letFirstSourceBeTooLarge();

        assertThat(gather(1, 128)).isEmpty();

        assertThat(pieceFetcher.lacks(new PieceKey(BATCH, tile(128), WIDER))).isFalse();
        List<HaloExchange.Target> targets = List.of(new HaloExchange.Target(tile(128), List.of(batchOf(1))));
        assertThat(exchange.gather(DATASET, targets, WIDER, job()).values())
                .singleElement()
                .satisfies(fetched -> assertThat(fetched.parts().get(BATCH))
                        .singleElement()
                        .matches(part -> part.bytes().length() == tooLarge.size()));
        assertThat(failureToFetch(new Halo(2000, 0))).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }

    @Test
    void aJobWithLittleMemoryFetchesASupplementThatIsTooLargeToStore() {
        ByteString tooLarge = letFirstSourceBeTooLarge();
        assertThat(gather(1, 128)).isEmpty();
        List<HaloExchange.Target> targets = List.of(new HaloExchange.Target(tile(128), List.of(batchOf(1))));
        HaloExchange.Asker job = job();

        var fetched =
                MemoryAccount.currentOrLimitedTo(1 << 20).call(() -> exchange.gather(DATASET, targets, WIDER, job));

        assertThat(fetched.values())
                .singleElement()
                .satisfies(supplements -> assertThat(supplements.parts().get(BATCH))
                        .singleElement()
                        .matches(part -> UnsafeByteOperations.unsafeWrap(
                                        part.bytes().readAll())
                                .equals(tooLarge)));
        job.scratch().close();
        assertThat(scratch).isEmptyDirectory();
    }

    private HaloExchange.Asker job() {
        return new HaloExchange.Asker(
                new JobTrafficCounter(network), (_, _) -> true, exchange.newScratch(), /* mayCrossSites= */ true);
    }

    @Test
    void aJobWithLittleMemoryReadsASupplementThatIsTooLargeToStoreInPlace() {
        var _ = letFirstSourceBeTooLarge();
        assertThat(gather(1, 128)).isEmpty();
        List<Tile> opened = new ArrayList<>();

        Optional<List<Piece>> parts = MemoryAccount.currentOrLimitedTo(1 << 20)
                .call(() -> exchange.inPlace(DATASET, batchOf(1), tile(128), WIDER, source -> {
                    opened.add(source);
                    return Piece.open(PieceBytes.of(SamplePiece.bytes()));
                }));

        assertThat(exchange.isOversized(DATASET, BATCH, tile(128), WIDER)).isTrue();
        assertThat(parts).isPresent();
        assertThat(opened)
                .isEqualTo(HaloExchange.sources(DATASET, batchOf(1), tile(128), WIDER, Tiling.DEFAULT)
                        .toList());
    }

    @Test
    void anUncutPieceIsGivenWholeOnlyWithinItsSite() {
        ByteString uncut =
                ByteString.copyFrom(Piece.markUncut(SamplePiece.bytes().clone()));

        assertThat(answersWhenHaloIsTooLarge(uncut, A2)).containsExactly(uncut);
        assertThat(answersWhenHaloIsTooLarge(uncut, B1)).doesNotContain(uncut);
    }

    @Test
    void aHaloThatCannotBeCutEvenInPartsLeavesTheTileToThisSite() {
        ByteString uncut =
                ByteString.copyFrom(Piece.markUncut(SamplePiece.bytes().clone()));

        assertThat(answersWhenHaloIsTooLarge(uncut, B1)).isEmpty();
        assertThat(answersWhenHaloIsTooLarge(ByteString.copyFrom(SamplePiece.bytes()), B1))
                .isEmpty();
        assertThatThrownBy(() -> answersWhenHaloIsTooLarge(ByteString.copyFrom(SamplePiece.bytes()), A2))
                .hasMessage("Too large");
    }

    /** The first reading of the piece fails as it would if it gave over 32 MiB. */
    private List<ByteString> answersWhenHaloIsTooLarge(ByteString piece, Member caller) {
        AtomicBoolean wasRead = new AtomicBoolean();
        PieceStore source = Reflection.newProxy(PieceStore.class, (_, method, _) -> {
            if (method.getName().equals("open") && !wasRead.getAndSet(true)) {
                throw new TrixelException(ErrorCode.LIMIT_EXCEEDED, "Too large");
            }
            return Optional.of(PieceBytes.of(piece.toByteArray()));
        });
        ExtractRequest.Builder request = ExtractRequest.newBuilder()
                .setDataset(DATASET.id().toString())
                .setHalo(ModelWire.encode(WIDER))
                .setJob(UUID.randomUUID().toString());
        request.addTargetsBuilder()
                .setTile(ModelWire.encode(tile(128)))
                .addSources(ModelWire.encode(new PieceKey(BATCH, firstSource())));
        List<ByteString> answers = new ArrayList<>();
        new HaloExchange(network, catalog.view(), new DatasetLookup(catalog), new LocalPieces(source), work, scratch)
                .extract(
                        caller,
                        request.build(),
                        frame -> frame.getHalo().getAnswersList().forEach(answer -> answers.add(answer.getContent())));
        return answers;
    }

    private ByteString letFirstSourceBeTooLarge() {
        ByteString tooLarge = UnsafeByteOperations.unsafeWrap(new byte[(int) HaloExchange.MAX_SUPPLEMENT_BYTES + 1]);
        network.routes.unary(PeersGrpc.getExtractMethod(), PEER, request -> {
            Answers.Builder answers = Answers.newBuilder();
            for (int item = 0; item < request.getTargets(0).getSourcesCount(); item++) {
                boolean isFirst = ModelWire.decode(request.getTargets(0).getSources(item))
                        .tile()
                        .equals(firstSource());
                answers.addAnswersBuilder().addItems(item).setContent(isFirst ? tooLarge : ByteString.EMPTY);
            }
            return JobFrame.newBuilder().setHalo(answers).build();
        });
        return tooLarge;
    }

    private static Tile firstSource() {
        return HaloExchange.sources(DATASET, batchOf(1), tile(128), WIDER, Tiling.DEFAULT)
                .findFirst()
                .orElseThrow();
    }

    private ErrorCode failureToFetch(Halo reach) {
        return catchThrowableOfType(
                        TrixelException.class,
                        () -> exchange.gather(
                                DATASET,
                                List.of(new HaloExchange.Target(tile(128), List.of(batchOf(1)))),
                                reach,
                                job()))
                .code();
    }

    /** Returns the tiles whose halo supplements were stored. */
    private List<Tile> gather(long pieceBytes, long... trixels) {
        List<PieceKey> supplements = LongStream.of(trixels)
                .mapToObj(trixel -> new PieceKey(BATCH, tile(trixel), WIDER))
                .toList();
        pieceFetcher.gather(
                supplements.stream().map(key -> expectedOf(key, pieceBytes)).toList(),
                /* mayCrossSites= */ true,
                () -> {});
        return supplements.stream().filter(store::has).map(PieceKey::tile).toList();
    }

    private PieceStore sources() {
        byte[] piece = SamplePiece.bytes();
        return Reflection.newProxy(PieceStore.class, (_, method, arguments) -> {
            if (method.getName().startsWith("hasRoom")) {
                return true;
            }
            if (method.getName().equals("open") && isUnreadable.test((PieceKey) arguments[0])) {
                throw new TrixelException(ErrorCode.IO_FAILURE, "A bad sector");
            }
            return Optional.of(PieceBytes.of(piece));
        });
    }

    private static Tile tile(long trixel) {
        return new Tile(new Trixel(trixel), PERIOD);
    }

    private static ExpectedPiece expectedOf(PieceKey key, long pieceBytes) {
        return new ExpectedPiece(DATASET, batchOf(pieceBytes), key, 0, false);
    }

    private static StoredBatch batchOf(long pieceBytes) {
        return Reflection.newProxy(StoredBatch.class, (_, method, _) -> switch (method.getName()) {
            case "id" -> BATCH;
            case "halo" -> Halo.NONE;
            case "has", "isPlaced" -> true;
            case "largestPiece" -> pieceBytes;
            case "bytes" -> 128 * pieceBytes;
            case "ownedTimes" -> List.of(new OwnedTimes(PERIOD, PERIOD));
            case "handoffNodes" -> List.of();
            case "equals" -> true;
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }
}
