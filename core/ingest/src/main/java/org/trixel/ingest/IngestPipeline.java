package org.trixel.ingest;

import com.google.common.primitives.Ints;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tiling;
import org.trixel.model.tile.UnitExtent;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.CutterLimits;
import org.trixel.piece.cut.PieceCutter;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.CutProto;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.Receipts;
import org.trixel.protocol.v1.ReplicateRequest;

/**
 * One attempt at an ingest, from cells to commit. It runs on the coordinator. The caller drives it in three steps:
 *
 * <ol>
 *   <li>{@link #add} each source. A {@link PieceCutter} cuts the cells into batches, each with one piece for every tile
 *       that it touches. While the next batch is cut, the previous batch's pieces are encoded, verified, packed into parcels of a few
 *       megabytes and replicated in parallel.
 *   <li>{@link #finish}, which returns when every piece has its copies.
 *   <li>{@link #commit}, which sends the catalog a manifest of the units, tiles and receipts, and so makes all the
 *       cells visible at once.
 * </ol>
 *
 * <p>Each attempt has a fresh ingest id, and holds an {@link IngestLease}. Closing it before it has committed aborts
 * it. A part of a bulk ingest is not committed: it {@link #stage}s its manifest instead, in pages. Only one thread may call it at a time.
 */
public final class IngestPipeline implements AutoCloseable {
    /** A parcel is sent once it holds this much. */
    public static final int PARCEL_BYTES = 4 << 20;

    /** What a unit is taken to add to the manifest, beside its name. */
    private static final int UNIT_BYTES = 32;

    private final IngestCalls calls;
    private final Dataset dataset;
    private final Duration timeout;
    private final Duration renewalPeriod;
    private final Optional<PageSink> pageSink;
    private final TaskGroup senders;

    /** A permit for each byte that the senders may hold. A parcel with more takes them all. */
    private final Semaphore sendable;

    private final int maxBytesInFlight;

    /** Hands one batch's parcels to the senders while the next is cut. The senders are its own until it has ended. */
    private final TaskGroup dispatcher = new TaskGroup(1);

    private final UnitSources sources = new UnitSources();

    /** By the index of a swath's unit. */
    private final Map<Integer, TimeRange> granuleTimes = new HashMap<>();

    private final AtomicLong storedBytes = new AtomicLong();

    private final PieceCutter cutter;
    private final long maxManifestBytes;
    private final AtomicLong unitBytes = new AtomicLong();
    private ManifestPage page;
    private int pagesStaged;
    private int unitsStaged;
    private volatile Optional<RuntimeException> sendFailure = Optional.empty();

    /** Stages the pages of one part of a bulk ingest. */
    public interface PageSink {
        /** @param pagesOfPart 0 unless it is the last */
        void stage(IngestManifest page, int pagesOfPart);
    }

    /**
     * The limits and timeouts of an attempt.
     *
     * @param batchBytes the {@link PieceCutter}'s budget. The pipeline holds up to three times as much, and one band of
     *     rows as it is read.
     * @param maxManifestBytes an ingest whose units and receipts come to more is refused, as soon as they do
     * @param renewalPeriod how often the ingest's lease is renewed
     * @param timeout how long a call may wait without progress
     */
    public record Settings(
            long batchBytes,
            CutterLimits cutterLimits,
            long maxManifestBytes,
            int parcelsInFlight,
            Duration renewalPeriod,
            Duration timeout) {}

    public IngestPipeline(IngestCalls calls, Dataset dataset, Tiling tiling, Settings settings) {
        this(calls, dataset, tiling, settings, Optional.empty());
    }

    /** @param pageSink present for a part of a bulk ingest */
    public IngestPipeline(
            IngestCalls calls, Dataset dataset, Tiling tiling, Settings settings, Optional<PageSink> pageSink) {
        this.calls = calls;
        this.pageSink = pageSink;
        this.renewalPeriod = settings.renewalPeriod();
        this.dataset = dataset;
        this.timeout = settings.timeout();
        this.maxManifestBytes = settings.maxManifestBytes();
        this.cutter = new PieceCutter(dataset, tiling, settings.batchBytes(), settings.cutterLimits(), this::send);
        this.maxBytesInFlight = Ints.saturatedCast(settings.batchBytes());
        this.sendable = new Semaphore(maxBytesInFlight);
        this.senders = new TaskGroup(settings.parcelsInFlight());
        this.page = new ManifestPage(calls, dataset, renewalPeriod);
    }

    public UUID id() {
        return page.id;
    }

    /** Reads all of a source, which may be closed afterwards. */
    public void add(CellSource source) {
        for (IngestUnit unit : source.units()) {
            countInManifest(
                    unitBytes,
                    UNIT_BYTES
                            + (unit instanceof IngestUnit.Granule granule
                                    ? granule.name().length()
                                    : 0)
                            + source.experiment().name().length());
        }
        countInManifest(unitBytes, sources.add(source));
        cutter.add(source);
    }

    /** Returns when every piece has its copies. No source may be added afterwards. */
    public void finish() {
        cutter.finish();
        dispatcher.awaitAll();
        senders.awaitAll();
    }

    /**
     * Call {@link #finish} first. After a {@code WRITE_CONFLICT} the attempt is still open, and this may be called
     * again.
     */
    public Committed commit() {
        List<IngestUnit> units = cutter.units();
        Committed outcome = commitOrAbort(page.manifest(units, sources, 0, units.size()));
        page.lease.committed();
        return outcome;
    }

    /** Ends a part of a bulk ingest, by staging its last page. Call {@link #finish} first. */
    public void stage() {
        stagePage(sources.unitCount(), pagesStaged + 1);
    }

    private void stagePage(int endOfUnits, int pagesOfPart) {
        pageSink.orElseThrow().stage(page.manifest(cutter.units(), sources, unitsStaged, endOfUnits), pagesOfPart);
        page.lease.committed();
        page.lease.close();
        pagesStaged++;
        unitsStaged = Math.max(unitsStaged, endOfUnits);
    }

    /** The cells that have been cut so far, each counted once at each step. Dropped cells are left out. */
    public long cells() {
        return cutter.cells();
    }

    /** Gives each granule's name, and the span of its cells' times if it has any. Call {@link #finish} first. */
    public void forEachGranule(BiConsumer<String, Optional<TimeRange>> action) {
        List<IngestUnit> units = cutter.units();
        for (int unit = 0; unit < units.size(); unit++) {
            if (units.get(unit) instanceof IngestUnit.Granule(String name)) {
                action.accept(name, Optional.ofNullable(granuleTimes.get(unit)));
            }
        }
    }

    /** Its steps that have bounds. Call {@link #finish} first. */
    public Stream<IngestUnit.Step> boundedSteps() {
        return cutter.units().stream()
                .flatMap(unit ->
                        unit instanceof IngestUnit.Step step && step.bounds().length() > 0
                                ? Stream.of(step)
                                : Stream.empty());
    }

    /** A manifest of nothing but all its units, and their descriptions. Call {@link #finish} first. */
    public IngestManifest units() {
        return sources.list(cutter.units(), 0, sources.unitCount()).build();
    }

    /** Of all its sources, in their order. */
    public List<IngestUnit> ingestUnits() {
        return cutter.units();
    }

    /** The cells without a usable position or time. */
    public long dropped() {
        return cutter.dropped();
    }

    /** Of one copy of the pieces that have been cut so far. */
    public long bytes() {
        return storedBytes.get();
    }

    /**
     * Commits; on a {@code STALE_INGEST} refusal, aborts and asks again. Such a refusal is not final: an earlier try,
     * held up at another node, may yet commit with renewed receipts. Were the ingest started again before this attempt
     * is aborted, it could take effect twice, and undo a later one.
     */
    private Committed commitOrAbort(IngestManifest manifest) {
        try {
            return calls.commit(manifest);
        } catch (TrixelException refusal) {
            if (refusal.code() != ErrorCode.STALE_INGEST) {
                throw refusal;
            }
            page.lease.abort(timeout);
            try {
                return calls.commit(manifest);
            } catch (TrixelException e) {
                throw e.code() == ErrorCode.STALE_INGEST ? refusal : e;
            }
        }
    }

    private void send(Batch batch) {
        if (pageSink.isPresent() && page.isFull(maxManifestBytes / 4)) {
            dispatcher.awaitAll();
            senders.awaitAll();
            stagePage(page.endOfUnits(), 0);
            page = new ManifestPage(calls, dataset, renewalPeriod);
        }
        SentBatch sent = new SentBatch(batch, extentsToRecord(batch));
        BatchId id = page.add(batch, sent);
        if (dataset.schema().geometry() instanceof Geometry.Swath) {
            for (int place = 0; place < batch.units().length; place++) {
                granuleTimes.merge(
                        batch.units()[place], batch.unitExtents().get(place).times(), TimeRange::span);
            }
        }
        dispatcher.start(() -> dispatch(batch, id, sent));
    }

    /** The last parcel waits until the whole batch is verified, so nothing of a small one is sent before that. */
    private void dispatch(Batch batch, BatchId id, SentBatch sent) {
        Parcel.Builder parcel = Parcel.newBuilder().setBatch(ModelWire.encode(id));
        AtomicInteger piecesLeft = new AtomicInteger(batch.planned().size());
        AtomicLong bytes = new AtomicLong();
        try (batch) {
            calls.verify(dataset, batch, (tile, piece) -> {
                sent.addPiece(piece.length);
                storedBytes.addAndGet(piece.length);
                parcel.addPiecesBuilder()
                        .setTile(ModelWire.encode(tile))
                        .setPiece(UnsafeByteOperations.unsafeWrap(piece));
                if (bytes.addAndGet(piece.length) >= PARCEL_BYTES
                        && !tile.equals(batch.planned().lastKey())) {
                    startSending(parcel.build(), sent, piecesLeft);
                    parcel.clearPieces();
                    bytes.set(0);
                }
            });
        }
        startSending(parcel.build(), sent, piecesLeft);
    }

    private void startSending(Parcel parcel, SentBatch sent, AtomicInteger piecesLeft) {
        int permits = Math.min(maxBytesInFlight, parcel.getSerializedSize());
        InterruptibleWaits.acquire(sendable, permits);
        // A parcel that has failed makes room too, and the next would wait as long again.
        sendFailure.ifPresent(failure -> {
            throw failure;
        });
        senders.start(() -> {
            try {
                sent.add(replicate(parcel));
            } catch (RuntimeException e) {
                sendFailure = Optional.of(e);
                throw e;
            } finally {
                sendable.release(permits);
            }
            if (piecesLeft.addAndGet(-parcel.getPiecesCount()) == 0) {
                countInManifest(page.bytes, sent.manifest().getSerializedSize());
            }
        });
    }

    /** The catalog knows where a lone step is by its batch, and one without bounds by its time. */
    private List<UnitExtent> extentsToRecord(Batch batch) {
        Schema schema = dataset.schema();
        boolean isKnownByBatch = batch.units().length == 1
                && batch.unitExtents().getFirst().detachedBounds().isEmpty();
        return schema.geometry() instanceof Geometry.Swath
                        || (!isKnownByBatch && (schema.timing() == Schema.Timing.BOUNDED || batch.hasUnequalUnits()))
                ? batch.unitExtents()
                : List.of();
    }

    private void countInManifest(AtomicLong counter, long bytes) {
        counter.addAndGet(bytes);
        if (unitBytes.get() + page.bytes.get() > maxManifestBytes) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The ingest has too many steps or granules, or covers too many tiles, for one commit. Nothing was"
                            + " ingested. Ingest fewer files at a time, or save a shorter range.");
        }
    }

    private Receipts replicate(Parcel parcel) {
        return calls.replicate(ReplicateRequest.newBuilder()
                .setParcel(parcel)
                .setCut(CutProto.newBuilder()
                        .setDataset(dataset.id().toString())
                        .setHalo(ModelWire.encode(dataset.ingestHalo())))
                .setTimeoutMillis(timeout.toMillis())
                .build());
    }

    @Override
    public void close() {
        dispatcher.close();
        senders.close();
        cutter.close();
        page.lease.close();
    }
}
