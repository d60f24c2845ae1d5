package org.trixel.compute.rows;

import java.util.ArrayList;
import java.util.Arrays;
import static org.trixel.piece.GridPatch.COLUMNS;
import org.trixel.piece.rows.Coding;
import static org.trixel.piece.simd.PreferredSpecies.FLOATS;
import org.trixel.compute.rows.loops.FloatScale;
import org.trixel.compute.groups.GroupRuns;
import org.trixel.compute.groups.GroupSink;
import org.trixel.compute.rows.loops.Limbs;
import java.util.List;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.compute.state.Moments;
import org.jspecify.annotations.Nullable;
import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import org.trixel.compute.scan.ScanState;
import java.util.Set;
import java.util.function.Supplier;
import com.google.common.base.Suppliers;
import org.trixel.compute.rows.loops.TotalLoops;
import org.trixel.compute.rows.loops.WordLoops;

/**
 * The count and sum of one stored layer, straight from its codes. Their bounds give a quantum, so that exact sums are
 * additions of integers. A walk whose codings prove nothing goes to a {@link FormulaCollector}.
 */
final class CodeCollector implements Collector {
    static final Set<Moments.Part> SUPPORTED_PARTS = Set.of(Moments.Part.SUM);
    private static final int[] NONE = new int[STRIPS];

    /** Keeps the magic numbers of floats normal and finite. */
    private static final int MAX_FLOAT_EXPONENT = 100;

    private enum Way {
        COUNTS,
        FLOATS,
        PACKED,
        GENERAL
    }

    private final Moments moments;
    private final Walk walk;
    private final Supplier<Operand> operand;
    private final Supplier<Collector> general;
    private final GroupSink sink;
    private final int[] words = new int[COLUMNS];
    private final int[] live = new int[STRIPS];
    private final int[] coded = new int[STRIPS];
    private final List<FloatScale> scales = new ArrayList<>();

    /** By class and column. */
    private int[] counts = {};

    private int[] highs = {};
    private int[] lows = {};
    private long[] sums = {};

    private Way way = Way.COUNTS;
    private List<Coding> codings = List.of();
    private int quantum;

    /** What is taken from each packed value, so that the rest fits one limb. */
    private double centre;

    private boolean hasUncoded;
    private long stamp;
    private @Nullable GroupRuns pending;

    CodeCollector(ScanState state, Moments moments, Walk walk, Supplier<Operand> operand, Supplier<Collector> general) {
        this.moments = moments;
        this.walk = walk;
        this.operand = operand;
        this.general = Suppliers.memoize(general::get);
        sink = new GroupSink(state);
    }

    @Override
    public void load() {
        if (stamp != walk.stamp) {
            stamp = walk.stamp;
            way = operand.get() instanceof StoredLayer stored ? choose(stored.source().codings()) : Way.GENERAL;
            makeRoom(walk.pass.classes * COLUMNS);
        }
        if (way == Way.GENERAL) {
            general.get().load();
        } else {
            WordLoops.best().intersect(walk.line.keep, operand.get().valid(), words, live);
        }
    }

    private void makeRoom(int length) {
        if (counts.length < length) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, (3L * Integer.BYTES + Long.BYTES) * (length - counts.length));
            counts = new int[length];
            highs = new int[length];
            lows = new int[length];
            sums = new long[length];
        }
    }

    private Way choose(List<Coding> next) {
        codings = next;
        centre = 0;
        if (!moments.needsSums() || next.isEmpty()) {
            return Way.COUNTS;
        }
        ValueSpan span = ValueSpan.of(next);
        quantum = span.quantum();
        boolean areFloats = span.bits() < 2 * Limbs.FLOAT_BITS && Math.abs(quantum) + 2 * Limbs.FLOAT_BITS < MAX_FLOAT_EXPONENT;
        boolean areWhole = Math.abs(quantum) < MAX_FLOAT_EXPONENT;
        scales.clear();
        for (Coding coding : next) {
            areFloats &= givesFloats(coding);
            areWhole &= coding.kind() == Coding.Kind.WHOLE;
            scales.add(FloatScale.of(coding, quantum));
        }
        return areFloats ? Way.FLOATS : areWhole && findCentre() ? Way.PACKED : Way.GENERAL;
    }

    private static boolean givesFloats(Coding coding) {
        boolean isSmall = coding.least() >= -FloatScale.MAX_MULTIPLE && coding.greatest() <= FloatScale.MAX_MULTIPLE;
        return !coding.isPacked()
                && switch (coding.kind()) {
                    case WHOLE -> isSmall;
                    case STEPPED -> isSmall && coding.origin() == 0 && FloatScale.canMultiply(coding.step());
                    case FLOAT -> true;
                    case DOUBLE -> false;
                };
    }

    /** Returns whether all values lie within one limb of it. */
    private boolean findCentre() {
        double least = Double.POSITIVE_INFINITY;
        double greatest = Double.NEGATIVE_INFINITY;
        for (Coding coding : codings) {
            double zero = coding.value(coding.zero(), 0) == 0 ? 0 : coding.value(coding.least(), 0);
            for (double value : new double[] {zero, coding.value(coding.least(), 0), coding.value(coding.greatest(), 0)}) {
                least = Math.min(least, value);
                greatest = Math.max(greatest, value);
            }
        }
        // A multiple of a far coarser quantum, so that the magic number less the centre is exact.
        double middle = Math.scalb(Math.rint(Math.scalb(least + greatest, -quantum - 41)), quantum + 40);
        boolean fits = Math.max(greatest - middle, middle - least) < Math.scalb(0x1.fp50, quantum)
                && Math.abs(middle) < Math.scalb(0x1p80, quantum);
        centre = fits ? middle : 0;
        return fits;
    }

    @Override
    public void add() {
        if (way == Way.GENERAL) {
            general.get().add();
            return;
        }
        pending = walk.runs();
        WordLoops.best().count(words, NONE, walk.sets, walk.pass.classes, counts);
        if (way != Way.COUNTS && (live[0] | live[1] | live[2] | live[3]) != 0) {
            addCodes(((StoredLayer) operand.get()).decode());
        }
    }

    private void addCodes(DecodedLine decoded) {
        TotalLoops loops = TotalLoops.best();
        int[] codes = decoded.sheet.codes();
        for (int i = 0; i < codings.size(); i++) {
            Coding coding = codings.get(i);
            for (int strip = 0; strip < STRIPS; strip++) {
                coded[strip] = live[strip] & decoded.live[strip] & coding.slots();
            }
            if (way == Way.FLOATS) {
                loops.sumFloats(codes, words, coded, walk.sets, walk.pass.classes, scales.get(i), highs, lows);
            } else {
                double magic = Limbs.magic(quantum);
                loops.sumPacked(
                        codes, words, coded, walk.sets, walk.pass.classes, coding.packing().scale(), coding.packing().offset(),
                        magic - centre, Double.doubleToRawLongBits(magic), sums);
            }
        }
        int uncoded = 0;
        for (int strip = 0; strip < STRIPS; strip++) {
            uncoded |= live[strip] & ~decoded.live[strip];
        }
        // Those cells are +0, and must not have the centre added. Packed values have no use for the low limb.
        if (centre != 0 && uncoded != 0) {
            WordLoops.best().count(words, decoded.live, walk.sets, walk.pass.classes, lows);
            hasUncoded = true;
        }
    }

    @Override
    public void flush() {
        if (way == Way.GENERAL) {
            general.get().flush();
        }
        if (pending == null) {
            return;
        }
        Pass pass = walk.pass;
        int length = pass.classes * COLUMNS;
        for (int i = 0; way == Way.FLOATS && i < length; i++) {
            sums[i] = ((long) highs[i] << Limbs.FLOAT_BITS) + lows[i];
        }
        for (int set = 0, origin = 0; set < pass.classes; set++, origin += COLUMNS) {
            walk.enter(sink, pending, set, counts);
            sink.addCounts(moments);
            if (way != Way.COUNTS) {
                sink.addSums(moments, sums, origin, quantum);
            }
            if (centre != 0) {
                sink.addCentre(moments, centre);
            }
            if (hasUncoded) {
                walk.enter(sink, pending, set, lows);
                sink.addCentre(moments, -centre);
            }
        }
        Arrays.fill(counts, 0, length, 0);
        Arrays.fill(highs, 0, length, 0);
        Arrays.fill(lows, 0, length, 0);
        Arrays.fill(sums, 0, length, 0);
        pending = null;
        hasUncoded = false;
    }
}
