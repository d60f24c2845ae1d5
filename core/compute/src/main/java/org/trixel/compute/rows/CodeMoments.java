package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.trixel.compute.groups.GroupRuns;
import org.trixel.compute.groups.GroupSink;
import org.trixel.compute.rows.loops.FloatScale;
import org.trixel.compute.rows.loops.Limbs;
import org.trixel.compute.rows.loops.TotalLoops;
import org.trixel.compute.rows.loops.WordLoops;
import org.trixel.compute.state.Moments;
import org.trixel.model.cells.Packing;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.rows.Coding;

/**
 * The parts of {@link Moments} besides the count, by class and column, from a stored layer's codes. Their bounds give a
 * quantum, so that exact sums are additions of integers: two limbs of ints for float32, and one long for packed numbers.
 */
final class CodeMoments {
    static final Set<Moments.Part> SUPPORTED_PARTS =
            Set.of(Moments.Part.SUM, Moments.Part.SQUARES, Moments.Part.MIN, Moments.Part.MAX);

    /** Keeps the magic numbers of floats normal and finite. */
    private static final int MAX_EXPONENT = 60;

    private static final int BYTES_PER_TOTAL = 6 * Integer.BYTES + 3 * Long.BYTES;

    private final Moments moments;
    private final int sign;
    private final Walk walk;
    private final GroupSink sink;
    private final int[] coded = new int[STRIPS];
    private FloatScale[] scales = {};
    private final double[] lowest = new double[COLUMNS];
    private final double[] highest = new double[COLUMNS];
    private final long[] units = new long[COLUMNS];
    private int[] highs = {};
    private int[] lows = {};
    private long[] packed = {};
    private long[] highSquares = {};
    private long[] lowSquares = {};
    private int[] leastCodes = {};
    private int[] greatestCodes = {};

    /** The cells without a code, if they matter. */
    private int[] zeros = {};

    private List<Coding> codings = List.of();
    private boolean areFloats;
    private boolean hasCodes;
    private boolean hasZeros;

    /** What is taken from each packed value, so that the rest fits one limb. */
    private double centre;

    /** Of the values of cells with codes, times the sign. Those are all multiples of two to the power of the quantum. */
    double least;

    double greatest;
    int quantum;

    CodeMoments(Moments moments, int sign, Walk walk, GroupSink sink) {
        this.moments = moments;
        this.sign = sign;
        this.walk = walk;
        this.sink = sink;
    }

    /** At the start of a walk. Returns whether it can take these codes. */
    boolean tryToEnter(List<Coding> next) {
        codings = next;
        makeRoom(walk.pass.classes * COLUMNS);
        ValueSpan span = ValueSpan.of(next);
        quantum = next.isEmpty() ? 0 : span.quantum();
        findBounds();
        areFloats = span.bits() < 2 * Limbs.FLOAT_BITS;
        boolean areWhole = true;
        scales = new FloatScale[next.size()];
        Arrays.setAll(scales, i -> FloatScale.of(next.get(i), quantum));
        for (Coding coding : next) {
            areFloats &= givesFloats(coding);
            areWhole &= coding.kind() == Coding.Kind.WHOLE;
        }
        centre = 0;
        boolean isModest = Math.abs(quantum) < MAX_EXPONENT;
        return (!moments.needsSums() || (isModest && (areFloats || (areWhole && findCentre()))))
                && (!moments.needsSquares() || (isModest && areFloats))
                && (!moments.needsExtremes()
                        || next.isEmpty()
                        || (next.size() == 1 && next.getFirst().kind() != Coding.Kind.DOUBLE));
    }

    private void makeRoom(int length) {
        if (zeros.length < length) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, (long) BYTES_PER_TOTAL * (length - zeros.length));
            zeros = new int[length];
            highs = new int[length];
            lows = new int[length];
            packed = new long[length];
            highSquares = new long[moments.needsSquares() ? length : 0];
            lowSquares = new long[highSquares.length];
            leastCodes = new int[moments.needsExtremes() ? length : 0];
            greatestCodes = new int[leastCodes.length];
            Arrays.fill(leastCodes, Integer.MAX_VALUE);
            Arrays.fill(greatestCodes, Integer.MIN_VALUE);
        }
    }

    private void findBounds() {
        least = codings.isEmpty() ? 0 : Double.POSITIVE_INFINITY;
        greatest = -least;
        for (Coding coding : codings) {
            double first = sign * coding.value(coding.least(), 0);
            double last = sign * coding.value(coding.greatest(), -1);
            least = Math.min(least, Math.min(first, last));
            greatest = Math.max(greatest, Math.max(first, last));
        }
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
        // A multiple of a far coarser quantum, so that the magic number less the centre is exact.
        double middle = Math.scalb(Math.rint(Math.scalb(least + greatest, -quantum - 41)), quantum + 40);
        double reach = Math.max(greatest - middle, middle - least);
        for (Coding coding : codings) {
            reach = coding.value(coding.zero(), 0) == 0 ? Math.max(reach, Math.abs(middle)) : reach;
        }
        centre = sign * middle;
        return reach < Math.scalb(0x1.fp50, quantum) && Math.abs(middle) < Math.scalb(0x1p80, quantum);
    }

    /** Takes the cells of some words, at the walk's chosen rows. */
    void add(LayerCursor stored, int[] words) {
        if (!moments.needsSums() && !moments.needsSquares() && !moments.needsExtremes()) {
            return;
        }
        DecodedLine decoded = stored.decode();
        int[] live = walk.line.live;
        int any = decoded.live[0] | decoded.live[1] | decoded.live[2] | decoded.live[3];
        if (any != 0 && scales.length == 1) {
            add(decoded.sheet.codes(), words, decoded.live, 0);
        }
        for (int i = 0; any != 0 && scales.length > 1 && i < scales.length; i++) {
            for (int strip = 0; strip < STRIPS; strip++) {
                coded[strip] = decoded.live[strip] & codings.get(i).slots();
            }
            add(decoded.sheet.codes(), words, coded, i);
        }
        int uncoded = 0;
        for (int strip = 0; (centre != 0 || moments.needsExtremes()) && strip < STRIPS; strip++) {
            uncoded |= live[strip] & ~decoded.live[strip];
        }
        if (uncoded != 0) {
            WordLoops.best().count(words, decoded.live, walk.sets, walk.pass.classes, zeros);
            hasZeros = true;
        }
    }

    private void add(int[] codes, int[] words, int[] coded, int coding) {
        hasCodes = true;
        TotalLoops loops = TotalLoops.best();
        int classes = walk.pass.classes;
        if (moments.needsSums() && areFloats) {
            loops.sumFloats(codes, words, coded, walk.sets, classes, scales[coding], highs, lows);
        } else if (moments.needsSums()) {
            Packing packing = codings.get(coding).packing();
            double magic = Limbs.magic(quantum);
            long bias = Double.doubleToRawLongBits(magic);
            loops.sumPacked(
                    codes,
                    words,
                    coded,
                    walk.sets,
                    classes,
                    packing.scale(),
                    packing.offset(),
                    magic - centre,
                    bias,
                    packed);
        }
        if (moments.needsSquares()) {
            double magic = Limbs.magic(2 * quantum + Limbs.BITS);
            loops.sumFloatSquares(
                    codes, words, coded, walk.sets, classes, scales[coding], magic, highSquares, lowSquares);
        }
        if (moments.needsExtremes()) {
            loops.boundCodes(codes, words, coded, walk.sets, classes, leastCodes, greatestCodes);
        }
    }

    /** Once the sink has been entered for a class. */
    void flush(int set) {
        int origin = set * COLUMNS;
        if (centre != 0) {
            sink.addCentre(moments, sign * centre);
        }
        if (hasCodes && moments.needsSums()) {
            for (int x = 0; x < COLUMNS; x++) {
                units[x] = sign
                        * (areFloats
                                ? ((long) highs[origin + x] << Limbs.FLOAT_BITS) + lows[origin + x]
                                : packed[origin + x]);
            }
            sink.addSums(moments, units, 0, quantum);
        }
        if (hasCodes && moments.needsSquares()) {
            sink.addSquares(moments, highSquares, origin, 2 * quantum + Limbs.BITS);
            sink.addSquares(moments, lowSquares, origin, 2 * quantum);
        }
        if (moments.needsExtremes()) {
            for (int x = 0; x < COLUMNS; x++) {
                boolean isEmpty = leastCodes[origin + x] > greatestCodes[origin + x];
                double zero = zeros[origin + x] > 0 ? 0 : Double.NaN;
                double first = isEmpty ? zero : codings.getFirst().value(leastCodes[origin + x], 0);
                double last = isEmpty ? zero : codings.getFirst().value(greatestCodes[origin + x], 0);
                lowest[x] = zero < Math.min(first, last) ? zero : Math.min(first, last);
                highest[x] = zero > Math.max(first, last) ? zero : Math.max(first, last);
            }
            sink.addExtremes(moments, lowest, highest, 0);
        }
    }

    /** Takes the centre off the cells without a code again. It enters the sink anew. */
    void flushZeros(GroupRuns runs, int set) {
        if (hasZeros && centre != 0) {
            walk.enter(sink, runs, set, zeros);
            sink.addCentre(moments, -sign * centre);
        }
    }

    void clear() {
        int length = walk.pass.classes * COLUMNS;
        Arrays.fill(zeros, 0, hasZeros ? length : 0, 0);
        length = hasCodes ? length : 0;
        Arrays.fill(highs, 0, areFloats ? length : 0, 0);
        Arrays.fill(lows, 0, areFloats ? length : 0, 0);
        Arrays.fill(packed, 0, areFloats ? 0 : length, 0);
        Arrays.fill(highSquares, 0, Math.min(length, highSquares.length), 0);
        Arrays.fill(lowSquares, 0, Math.min(length, highSquares.length), 0);
        Arrays.fill(leastCodes, 0, Math.min(length, leastCodes.length), Integer.MAX_VALUE);
        Arrays.fill(greatestCodes, 0, Math.min(length, leastCodes.length), Integer.MIN_VALUE);
        hasCodes = false;
        hasZeros = false;
    }
}
