package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;

import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.groups.GroupRuns;
import org.trixel.compute.groups.GroupSink;
import org.trixel.compute.rows.loops.Limbs;
import org.trixel.compute.rows.loops.TotalLoops;
import org.trixel.compute.rows.loops.WordLoops;
import org.trixel.compute.state.Moments;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * The {@link Moments} of a register's values, by class and column. Sums are in fixed point, in two {@link Limbs}, and squares
 * in four. Their scale follows the values, and changes seldom. It declines a line whose values no one scale holds.
 */
final class ColumnMoments {
    static final Set<Moments.Part> SUPPORTED_PARTS =
            Set.of(Moments.Part.SUM, Moments.Part.SQUARES, Moments.Part.MIN, Moments.Part.MAX);

    private static final int[] NONE = new int[STRIPS];
    private static final int ALL_ZERO = 2047;

    /** Keeps the magic numbers of squares normal and finite. */
    private static final int MAX_EXPONENT = 380;

    /** Left above the greatest value, if there is room, so that the next lines fit too. */
    private static final int SPARE_BITS = 8;

    private final Moments moments;
    private final Walk walk;
    private final GroupSink sink;

    /** The line's cells that have a value in the register. */
    private final int[] words = new int[COLUMNS];

    private final int[] exponents = new int[2];
    private int[] counts = {};
    private final long[][] sums;
    private final long[][] squares;
    private double[] least = {};
    private double[] greatest = {};

    /** Every magnitude in the totals is below two to this power. */
    private int top;

    private boolean hasEntries;
    private boolean hasSums;
    private @Nullable GroupRuns pending;

    ColumnMoments(Moments moments, Walk walk, GroupSink sink) {
        this.moments = moments;
        this.walk = walk;
        this.sink = sink;
        sums = new long[moments.needsSums() ? 2 : 0][];
        squares = new long[moments.needsSquares() ? 4 : 0][];
    }

    void load(double[] register, int[] entries) {
        makeRoom(walk.pass.classes * COLUMNS);
        hasEntries = (entries[0] | entries[1] | entries[2] | entries[3]) != 0;
        if (hasEntries) {
            TotalLoops.best().survey(register, entries, words, exponents);
        }
    }

    private void makeRoom(int length) {
        if (counts.length < length) {
            int extremes = moments.needsExtremes() ? length : 0;
            long each = Integer.BYTES + (long) Long.BYTES * (sums.length + squares.length + (extremes > 0 ? 2 : 0));
            MemoryAccount.current().add(MemoryUse.FORMULAS, each * (length - counts.length));
            counts = new int[length];
            Arrays.setAll(sums, _ -> new long[length]);
            Arrays.setAll(squares, _ -> new long[length]);
            least = new double[extremes];
            greatest = new double[extremes];
            clear(length);
        }
    }

    boolean tryToAdd(double[] register, int[] entries) {
        if (!hasEntries) {
            return true;
        }
        boolean addsSums = sums.length + squares.length > 0 && exponents[1] != ALL_ZERO;
        if (addsSums && !tryToScale(exponents[0] - 1022, exponents[1] - 1075)) {
            return false;
        }
        pending = walk.runs();
        hasSums |= addsSums;
        int classes = walk.pass.classes;
        TotalLoops loops = TotalLoops.best();
        WordLoops.best().count(words, NONE, walk.sets, classes, counts);
        if (addsSums && sums.length > 0) {
            loops.sum(register, entries, walk.sets, classes, Limbs.magic(top - Limbs.BITS), sums);
        }
        if (addsSums && squares.length > 0) {
            loops.sumSquares(register, entries, walk.sets, classes, Limbs.magic(2 * top - Limbs.BITS), squares);
        }
        if (moments.needsExtremes()) {
            loops.bound(register, entries, walk.sets, classes, least, greatest);
        }
        return true;
    }

    /** For magnitudes below {@code 2^needed} that are multiples of {@code 2^quantum}. */
    private boolean tryToScale(int needed, int quantum) {
        int highest = quantum + 2 * Limbs.BITS;
        if (needed <= top && top <= highest) {
            return true;
        }
        if (needed > highest || Math.abs(needed) > MAX_EXPONENT) {
            return false;
        }
        flush();
        top = needed + Math.min(SPARE_BITS, (highest - needed) / 2);
        return true;
    }

    /** Counts the cells of some words outside some entries as zeros, unless that would not be enough. */
    boolean tryToAddZeros(int[] cells, int[] entries) {
        if (moments.needsExtremes()) {
            return false;
        }
        pending = walk.runs();
        WordLoops.best().count(cells, entries, walk.sets, walk.pass.classes, counts);
        return true;
    }

    void flush() {
        if (pending == null) {
            return;
        }
        for (int set = 0, origin = 0; set < walk.pass.classes; set++, origin += COLUMNS) {
            walk.enter(sink, pending, set, counts);
            sink.addCounts(moments);
            for (int limb = 0; hasSums && limb < sums.length; limb++) {
                sink.addSums(moments, sums[limb], origin, top - (limb + 1) * Limbs.BITS);
            }
            for (int limb = 0; hasSums && limb < squares.length; limb++) {
                sink.addSquares(moments, squares[limb], origin, 2 * top - (limb + 1) * Limbs.BITS);
            }
            if (moments.needsExtremes()) {
                sink.addExtremes(moments, least, greatest, origin);
            }
        }
        clear(walk.pass.classes * COLUMNS);
    }

    private void clear(int length) {
        Arrays.fill(counts, 0, length, 0);
        for (int limb = 0; hasSums && limb < sums.length + squares.length; limb++) {
            Arrays.fill(limb < sums.length ? sums[limb] : squares[limb - sums.length], 0, length, 0);
        }
        Arrays.fill(least, 0, Math.min(length, least.length), Double.POSITIVE_INFINITY);
        Arrays.fill(greatest, 0, Math.min(length, least.length), Double.NEGATIVE_INFINITY);
        hasSums = false;
        pending = null;
    }
}
