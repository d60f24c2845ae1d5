package org.trixel.compute.grid;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.Moments;
import org.trixel.job.Job;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.codec.value.FrameReader;
import org.trixel.piece.codec.value.SparseAdder;
import org.trixel.piece.codec.value.StoredFrames;

/**
 * A fast path for the count and sum of a {@link LinearSum}, as in {@code mean(rain.rate)} or {@code mean(a.t - b.t)}, which
 * takes a run of steps at a time. Cells are counted from bitmaps. Each term's values are added as plain doubles, one for
 * each column of a band of {@link CellClasses}, and groups are looked up only at the end.
 *
 * <p>Nothing rounds: the {@link TermSums} are drained before one could need more bits than a double has, and a step is
 * declined unless its frames' bounds prove that the expression itself is exact.
 */
final class ColumnTotals {
    private static final Set<Moments.Part> SUPPORTED_PARTS = EnumSet.of(Moments.Part.SUM);
    /** With fewer steps in a run, sums by rank cost more to fold than they save. */
    private static final int MIN_STEPS_TO_DEFER = 3;
    /** Any whole number of quanta below this is a double. */
    private static final double MAX_QUANTA = 0x1p53;

    private static final long[] NO_CELLS = new long[GridPatch.ROWS];

    private final LinearSum sum;
    private final double constantQuantum;
    private final Moments state;
    private final GroupRouter router;
    private final ClassCounts counts = new ClassCounts();
    private final TermSums[] terms;
    private final FrameReader[] frames;
    private final long[] present = new long[GridPatch.ROWS];
    private final double[] totals = new double[RowBitmaps.LIST_LENGTH];
    private final int[] places = new int[RowBitmaps.LIST_LENGTH];
    private final long[] times = new long[RowBitmaps.LIST_LENGTH];

    /** @param range of the values that it takes, which must be all unless it sums one value as it is */
    ColumnTotals(LinearSum sum, Moments state, ThresholdRange range, GroupRouter router) {
        MemoryAccount.current().add(MemoryUse.FORMULAS, GridCollector.SCRATCH_BYTES / 2);
        this.sum = sum;
        this.state = state;
        this.router = router;
        constantQuantum = FrameReader.lowestBit(sum.constant());
        terms = sum.terms().stream()
                .map(term -> new TermSums(term, range, counts.bitmaps()))
                .toArray(TermSums[]::new);
        frames = new FrameReader[terms.length];
    }

    /** Empty unless these totals can serve a target. */
    static Optional<LinearSum> sumOf(ScanState.Target target, Job job) {
        return target.state() instanceof Moments moments && moments.needsOnly(SUPPORTED_PARTS)
                ? LinearSum.of(target.argument(), job)
                : Optional.empty();
    }

    /**
     * Takes a run of steps that read the same layers, and returns a bit for each that it leaves to the caller.
     *
     * @param kept a row bitmap for each step of the patch
     */
    int add(GridStep at, int from, int to, long[] kept) {
        if (!state.needsSums()
                && sum.isOneValue()
                && !at.boundsOf(terms[0].term.value()).mayHaveMissing()) {
            countKept(at, from, to, kept);
            return 0;
        }
        CellClasses classes = at.layout().classes(CellClasses.Grain.GROUP);
        boolean mayDefer = to - from >= MIN_STEPS_TO_DEFER;
        Layer only = sum.isOneValue() ? at.driver(terms[0].term.value()).layer() : null;
        StoredFrames stored = only == null ? null : only.frames();
        int left = -1 >>> from - to << from;
        if (stored != null && (mayDefer ? SparseAdder.suits(stored, from, to) : SparseAdder.mayTake(stored, from))) {
            left &= addSparse(stored, from, to, classes, kept);
        }
        int declined = 0;
        for (; left != 0; left &= left - 1) {
            int step = Integer.numberOfTrailingZeros(left);
            if (only == null
                    ? addTerms(at, step, classes, kept, mayDefer)
                    : addValue(only, step, classes, kept, mayDefer)) {
                counts.addNext();
            } else {
                declined |= 1 << step;
            }
            if (counts.isFull()) {
                drain(classes);
            }
        }
        return declined;
    }

    /** Returns a bit for each step that it has not taken. */
    private int addSparse(StoredFrames stored, int from, int to, CellClasses classes, long[] kept) {
        if (!counts.makeRoomFor(to - from)) {
            drain(classes);
        }
        TermSums only = terms[0];
        int declined = only.sparseAdder.select(stored, from, to, kept, classes.firstPlaces(), counts.nextStart());
        if (only.sparseAdder.hasValues() && state.needsSums()) {
            if (!only.examineRun(to - from, classes)) {
                return -1;
            }
            if (!only.hasRoom()) {
                drain(classes);
                only.sparseAdder.select(stored, from, to, kept, classes.firstPlaces(), counts.nextStart());
            }
            only.addRun();
        }
        counts.addNext(to - from);
        return declined;
    }

    private boolean addValue(Layer layer, int step, CellClasses classes, long[] kept, boolean mayDefer) {
        FrameReader frame = layer.frame(step);
        if (frame == null) {
            return false;
        }
        TermSums only = terms[0];
        if (only.adder.select(frame, kept, step * GridPatch.ROWS, counts.nextStart()) && state.needsSums()) {
            if (!only.examine(frame, classes.tallestBand())) {
                return false;
            }
            if (!only.hasRoom()) {
                drain(classes);
                only.adder.select(frame, kept, step * GridPatch.ROWS, counts.nextStart());
            }
            only.add(frame, classes, mayDefer);
        }
        return true;
    }

    /** A block without missing cells need not be read for its count. */
    private void countKept(GridStep at, int from, int to, long[] kept) {
        for (int step = from; step < to; step++) {
            System.arraycopy(kept, step * GridPatch.ROWS, counts.bitmaps(), counts.nextStart(), GridPatch.ROWS);
            counts.addNext();
            if (counts.isFull()) {
                flush(at.layout());
            }
        }
    }

    private boolean addTerms(GridStep at, int step, CellClasses classes, long[] kept, boolean mayDefer) {
        at.moveTo(step);
        RowBitmaps.select(at.section(), kept, step * GridPatch.ROWS, present);
        boolean hasRoom = true;
        for (int i = 0; i < terms.length; i++) {
            FrameReader frame = at.frame(terms[i].term.value());
            if (frame == null || !terms[i].examine(frame, classes.tallestBand())) {
                return false;
            }
            RowBitmaps.subtract(present, frame.missing(), NO_CELLS, present, 0);
            hasRoom &= terms[i].hasRoom();
            frames[i] = frame;
        }
        if (!isExact()) {
            return false;
        }
        if (!hasRoom) {
            drain(classes);
        }
        for (int i = 0; i < terms.length; i++) {
            if (terms[i].adder.select(frames[i], present, 0, counts.nextStart()) && state.needsSums()) {
                terms[i].add(frames[i], classes, mayDefer);
            }
        }
        return true;
    }

    /** Whether the expression's addition is exact for any values of the frames that were last examined, and for zeros. */
    private boolean isExact() {
        double least = sum.constant();
        double greatest = least;
        double quantum = constantQuantum;
        for (TermSums each : terms) {
            double first = each.term.sign() * each.bounds[0];
            double second = each.term.sign() * each.bounds[1];
            least += Math.min(0, Math.min(first, second));
            greatest += Math.max(0, Math.max(first, second));
            // No double has digits below the last place of a smaller one.
            double smallest = Math.max(each.bounds[0], -each.bounds[1]);
            quantum = Math.min(quantum, smallest > 0 ? Math.max(each.quantum, Math.ulp(smallest)) : each.quantum);
        }
        return Math.max(-least, greatest) < quantum * MAX_QUANTA;
    }

    /** Called before the layout or the period changes. */
    void flush(GridLayout layout) {
        if (!counts.isEmpty()) {
            drain(layout.classes(CellClasses.Grain.GROUP));
        }
        Arrays.fill(frames, null);
    }

    private void drain(CellClasses classes) {
        int count = counts.drain(classes, places, times);
        router.withGroupIndexes(places, count, groupIndexes -> addCounts(groupIndexes, count));
        for (TermSums each : terms) {
            each.adder.fold(classes.firstPlaces());
            drainClasses(each.highs, each.term.sign(), classes, count);
            drainClasses(each.lows, each.term.sign(), classes, count);
        }
        for (TermSums each : terms) {
            drainColumns(each.highs, each.term.sign());
            drainColumns(each.lows, each.term.sign());
        }
    }

    private void addCounts(int[] groupIndexes, int count) {
        if (sum.constant() == 0) {
            state.addCounts(groupIndexes, times, count);
            return;
        }
        for (int i = 0; i < count; i++) {
            if (groupIndexes[i] != Moments.NO_GROUP) {
                state.addRepeated(groupIndexes[i], sum.constant(), times[i]);
            }
        }
    }

    /** Only a class that has counted cells can have a sum. */
    private void drainClasses(ColumnSums sums, double sign, CellClasses classes, int count) {
        if (!sums.isEmpty() && sums.addUpExactly(classes.widestClass())) {
            sums.drainClasses(classes, places, count, totals);
            addTotals(sign, count);
        }
    }

    private void drainColumns(ColumnSums sums, double sign) {
        if (!sums.isEmpty()) {
            addTotals(sign, sums.drainColumns(places, totals));
        }
    }

    private void addTotals(double sign, int count) {
        for (int i = 0; sign < 0 && i < count; i++) {
            totals[i] = -totals[i];
        }
        router.withGroupIndexes(places, count, groupIndexes -> state.addSums(groupIndexes, totals, count));
    }
}
