package org.trixel.piece.cut;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.trixel.mesh.Trixel;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.time.TimeRange;

/**
 * The last stage of the {@link PieceCutter}. It deals staged patches into as few {@link Batch}es as the limits on
 * pieces and batches allow, as a rule without reading them. A tile that has more than a piece can hold goes on in the next batch.
 * Not thread-safe.
 */
final class BatchPlanner {
    /** More than the header of one piece can name. */
    private static final int MAX_UNITS_OF_A_PIECE = 1 << 14;

    /**
     * Cells at a few distant times make a batch each, which is later compacted with the others of its bucket. More gaps,
     * and long steps, are the dataset's own rhythm.
     */
    private static final int MAX_GAPS = 15;

    /** A scan of some hours then reads one stretch of the piece, and a scan without halos reads none of them. */
    private static final Comparator<StagedPatches> ORDER_IN_A_PIECE = Comparator.comparing(
                    (StagedPatches patches) -> !patches.isOwned())
            .thenComparingLong(patches ->
                    patches.steps().entries().getFirst().unit() instanceof IngestUnit.Step step ? step.time() : 0);

    private final CutBudget budget;
    private final boolean isTimeless;
    private final Consumer<Batch> sink;

    private final List<PeriodPieces> periods = new ArrayList<>();
    private final BitSet units = new BitSet();
    private int unitCount;
    private int pieceCount;
    private int number;

    BatchPlanner(CutBudget budget, boolean isTimeless, Consumer<Batch> sink) {
        this.budget = budget;
        this.isTimeless = isTimeless;
        this.sink = sink;
    }

    /** @param release runs when the last of their batches is closed */
    void plan(List<StagedBand> bands, Runnable release) {
        NavigableMap<TimeRange, List<StagedBand>> byPeriod = new TreeMap<>(Comparator.comparingLong(TimeRange::start));
        for (StagedBand band : bands) {
            band.buckets()
                    .forEach(bucket -> byPeriod.computeIfAbsent(bucket, _ -> new ArrayList<>())
                            .add(band));
        }
        Set<TimeRange> afterGaps = byPeriod.keySet().stream()
                .skip(1)
                .filter(period -> requireNonNull(byPeriod.lowerKey(period)).end() < period.start())
                .collect(Collectors.toSet());
        boolean endsAtGaps = afterGaps.size() <= MAX_GAPS && !byPeriod.containsKey(TimeRange.ALWAYS);
        byPeriod.forEach((period, itsBands) -> {
            if (endsAtGaps && afterGaps.contains(period)) {
                flush(() -> {});
            }
            add(period, patchesOf(period, itsBands));
        });
        if (periods.isEmpty()) {
            release.run();
        } else {
            flush(release);
        }
    }

    private SortedMap<Trixel, Queue<StagedPatches>> patchesOf(TimeRange period, List<StagedBand> bands) {
        List<StagedPatches> all = new ArrayList<>();
        bands.forEach(band -> band.plan(period, budget, all::add));
        all.sort(ORDER_IN_A_PIECE);
        SortedMap<Trixel, Queue<StagedPatches>> byTrixel = new TreeMap<>();
        all.forEach(patches -> byTrixel.computeIfAbsent(patches.group().trixel(), _ -> new ArrayDeque<>())
                .add(patches));
        byTrixel.replaceAll((_, patches) -> measuredIfWorthwhile(patches));
        return byTrixel;
    }

    /**
     * The lengths of frames are a poor bound for blocks that compress well, as those of a field that seldom changes do.
     * If that would cost a tile further pieces, its patches are encoded twice.
     */
    private Queue<StagedPatches> measuredIfWorthwhile(Queue<StagedPatches> ofTile) {
        ToLongFunction<StagedPatches> bytes = patches -> patches.maxBlockBytes(budget.layers());
        if (ofTile.size() == 1 || ofTile.stream().mapToLong(bytes).sum() < budget.pieceBytes()) {
            return ofTile;
        }
        CutterLimits limits = budget.cutterLimits();
        UnaryOperator<StagedPatches> measure = patches -> patches.measured(budget.layers());
        StagedPatches largest = Collections.max(ofTile, Comparator.comparingLong(bytes));
        return limits.compute(() -> 2 * bytes.applyAsLong(measure.apply(largest)) > bytes.applyAsLong(largest)
                ? ofTile
                : ofTile.stream().map(measure).collect(Collectors.toCollection(ArrayDeque::new)));
    }

    /** Each round makes one piece for every trixel that has patches left. */
    private void add(TimeRange period, SortedMap<Trixel, Queue<StagedPatches>> waiting) {
        if (periods.size() == Batch.MAX_PERIODS || (pieceCount > 0 && pieceCount + waiting.size() > Batch.MAX_PIECES)) {
            flush(() -> {});
        }
        while (true) {
            PeriodPieces pieces = new PeriodPieces(period, isTimeless);
            for (Iterator<Map.Entry<Trixel, Queue<StagedPatches>>> trixels =
                            waiting.entrySet().iterator();
                    trixels.hasNext()
                            && pieceCount < Batch.MAX_PIECES
                            && unitCount + MAX_UNITS_OF_A_PIECE <= Batch.MAX_UNITS; ) {
                Map.Entry<Trixel, Queue<StagedPatches>> trixel = trixels.next();
                StagedPiece piece = StagedPiece.takeFrom(trixel.getValue(), budget);
                pieces.add(trixel.getKey(), piece);
                count(piece);
                if (trixel.getValue().isEmpty()) {
                    trixels.remove();
                }
            }
            if (!pieces.isEmpty()) {
                periods.add(pieces);
            }
            if (waiting.isEmpty()) {
                return;
            }
            flush(() -> {});
        }
    }

    private void count(StagedPiece piece) {
        pieceCount++;
        piece.stepLists()
                .forEach(steps -> steps.entries().forEach(entry -> {
                    unitCount += units.get(entry.index()) ? 0 : 1;
                    units.set(entry.index());
                }));
    }

    private void flush(Runnable release) {
        Batch batch = PeriodPieces.toBatch(number++, periods, release);
        periods.clear();
        units.clear();
        unitCount = 0;
        pieceCount = 0;
        sink.accept(batch);
    }
}
