package org.trixel.piece.cut;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.EncodedPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.PatchSteps;
import org.trixel.piece.PieceWriter;
import org.trixel.piece.codec.ChecksummedBlock;

/**
 * The last stage of the {@link PieceCutter}. It adds each encoded patch to its tile's piece, and emits what it has
 * whenever that, or one of the pieces, is full: as one {@link Batch}, or as several if it has many periods. Not
 * thread-safe.
 */
final class BatchBuilder {
    /** What a piece costs in memory beyond its bytes; it bounds the number of tiny pieces in a batch. */
    private static final int PIECE_OVERHEAD_BYTES = 256;

    /** Room for a patch's steps and shape in the header. The lengths of its blocks take less than their trailers. */
    private static final int MAX_ENTRY_BYTES = 16 << 10;

    private final long budgetBytes;
    private final boolean isTimeless;
    private final Consumer<Batch> sink;
    private final NavigableMap<TimeRange, PeriodPieces> periods =
            new TreeMap<>(Comparator.comparingLong(TimeRange::start));
    private final BitSet units = new BitSet();

    private @Nullable PatchSteps lastCounted;
    private int unitCount;
    private int pieceCount;
    private long bytes;
    private int number;

    BatchBuilder(long budgetBytes, boolean isTimeless, Consumer<Batch> sink) {
        this.budgetBytes = budgetBytes;
        this.isTimeless = isTimeless;
        this.sink = sink;
    }

    void add(Tile tile, EncodedPatch patch) {
        PeriodPieces ofPeriod = periods.get(tile.period());
        PieceWriter existing = ofPeriod == null ? null : ofPeriod.writerOf(tile.trixel());
        if (bytes + patch.size() > budgetBytes
                || unitCount + Patch.MAX_STEPS > Batch.MAX_UNITS
                || (existing == null ? pieceCount == Batch.MAX_PIECES : !hasRoom(existing, patch))) {
            flush();
            existing = null;
        }
        pieceCount += existing == null ? 1 : 0;
        bytes += existing == null ? PIECE_OVERHEAD_BYTES : -existing.size();
        bytes += periods.computeIfAbsent(tile.period(), period -> new PeriodPieces(period, isTimeless))
                .add(tile.trixel(), patch)
                .size();
        countUnits(patch.steps());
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
        units.clear();
        lastCounted = null;
        unitCount = 0;
        pieceCount = 0;
        bytes = 0;
        while (!periods.isEmpty()) {
            sink.accept(takeEarliest());
        }
    }

    private Batch takeEarliest() {
        List<PeriodPieces> earliest = new ArrayList<>();
        while (earliest.size() < Batch.MAX_PERIODS && !periods.isEmpty()) {
            earliest.add(periods.pollFirstEntry().getValue());
        }
        return PeriodPieces.toBatch(number++, earliest);
    }

    private void countUnits(PatchSteps steps) {
        if (steps.equals(lastCounted)) {
            return;
        }
        lastCounted = steps;
        for (PatchSteps.Entry entry : steps.entries()) {
            unitCount += units.get(entry.index()) ? 0 : 1;
            units.set(entry.index());
        }
    }
}
