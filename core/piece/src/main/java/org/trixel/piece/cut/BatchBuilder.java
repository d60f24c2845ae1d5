package org.trixel.piece.cut;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.EncodedPatch;
import org.trixel.piece.GridShape;
import org.trixel.piece.Patch;
import org.trixel.piece.PatchSteps;
import org.trixel.piece.PieceWriter;
import org.trixel.piece.PointShape;
import org.trixel.piece.codec.ChecksummedBlock;

/**
 * The last stage of the {@link PieceCutter}. It adds each encoded patch to its tile's piece, and emits a {@link Batch}
 * whenever the batch, or one of its pieces, is full. Not thread-safe.
 */
final class BatchBuilder {
    /** What a piece costs in memory beyond its bytes; it bounds the number of tiny pieces in a batch. */
    private static final int PIECE_OVERHEAD_BYTES = 256;

    /** Room for a patch's steps and shape in the header. The lengths of its blocks take less than their trailers. */
    private static final int MAX_ENTRY_BYTES = 16 << 10;

    private final long budgetBytes;
    private final boolean isTimeless;
    private final Consumer<Batch> sink;
    private final Map<Tile, PieceWriter> writers = new HashMap<>();
    private final Map<TimeRange, TimeRange> ownedTimes = new TreeMap<>(Comparator.comparingLong(TimeRange::start));
    private final BitSet units = new BitSet();

    private @Nullable TimeRange times;
    private @Nullable PatchSteps lastNoted;
    private @Nullable PatchSteps lastOwned;
    private @Nullable TimeRange lastOwnedPeriod;
    private int unitCount;
    private long bytes;
    private long cells;
    private int number;

    BatchBuilder(long budgetBytes, boolean isTimeless, Consumer<Batch> sink) {
        this.budgetBytes = budgetBytes;
        this.isTimeless = isTimeless;
        this.sink = sink;
    }

    void add(Tile tile, EncodedPatch patch) {
        PieceWriter existing = writers.get(tile);
        if (bytes + patch.size() > budgetBytes
                || unitCount + Patch.MAX_STEPS > Batch.MAX_UNITS
                || (existing == null ? writers.size() == Batch.MAX_PIECES : !hasRoom(existing, patch))) {
            flush();
        }
        PieceWriter writer = writers.computeIfAbsent(tile, _ -> new PieceWriter());
        bytes += writer.isEmpty() ? PIECE_OVERHEAD_BYTES : -writer.size();
        writer.add(patch);
        bytes += writer.size();
        note(patch);
        if (patch.isOwned() && tile.isTimeless() == isTimeless) {
            noteOwned(tile.period(), patch);
        }
    }

    private static boolean hasRoom(PieceWriter piece, EncodedPatch patch) {
        long entryBytes = (long) patch.blocks().size() * ChecksummedBlock.TRAILER_BYTES + MAX_ENTRY_BYTES;
        return piece.size() + patch.size() + entryBytes < Batch.MAX_PIECE_BYTES
                && piece.headerSize() + entryBytes <= Batch.MAX_HEADER_BYTES;
    }

    /** Hands the batch over unless it is so small that more should join it. */
    void flushIfHalfFull() {
        if (bytes >= budgetBytes / 2) {
            flush();
        }
    }

    void flush() {
        if (times == null) {
            return;
        }
        SortedMap<Tile, List<byte[]>> pieces = new TreeMap<>();
        writers.forEach((tile, writer) -> pieces.put(tile, writer.toParts()));
        writers.clear();
        List<OwnedTimes> owned = ownedTimes.entrySet().stream()
                .map(entry -> new OwnedTimes(entry.getKey(), entry.getValue()))
                .toList();
        Batch batch = new Batch(
                number++, pieces, units.stream().toArray(), isTimeless ? TimeRange.ALWAYS : times, owned, cells);
        ownedTimes.clear();
        units.clear();
        unitCount = 0;
        times = null;
        lastNoted = null;
        lastOwned = null;
        bytes = 0;
        cells = 0;
        sink.accept(batch);
    }

    private void noteOwned(TimeRange period, EncodedPatch patch) {
        cells += (long) patch.shape().cellCount() * patch.steps().entries().size();
        if (patch.shape() instanceof GridShape && patch.steps().equals(lastOwned) && period.equals(lastOwnedPeriod)) {
            return;
        }
        lastOwned = patch.steps();
        lastOwnedPeriod = period;
        for (PatchSteps.Entry entry : patch.steps().entries()) {
            TimeRange reached = switch (entry.unit()) {
                case IngestUnit.Granule _ -> ((PointShape) patch.shape()).times();
                case IngestUnit.Step _ when isTimeless -> TimeRange.ALWAYS;
                case IngestUnit.Step step
                when step.isLong(period.length()) ->
                    IngestUnit.Step.at(step.time()).span();
                case IngestUnit.Step step -> step.span();
            };
            ownedTimes.merge(period, reached, TimeRange::span);
        }
    }

    private void note(EncodedPatch patch) {
        if (patch.shape() instanceof PointShape points) {
            include(points.times());
        }
        if (!patch.steps().equals(lastNoted)) {
            lastNoted = patch.steps();
            lastNoted.entries().forEach(this::note);
        }
    }

    private void note(PatchSteps.Entry entry) {
        unitCount += units.get(entry.index()) ? 0 : 1;
        units.set(entry.index());
        if (entry.unit() instanceof IngestUnit.Step step) {
            include(step.span());
        }
    }

    private void include(TimeRange range) {
        if (range.start() < range.end()) {
            times = times == null ? range : times.span(range);
        }
    }
}
