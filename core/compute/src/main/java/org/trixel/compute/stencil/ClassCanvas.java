package org.trixel.compute.stencil;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;
import org.trixel.piece.codec.LittleEndian;

/**
 * A {@link Canvas} for a partner whose values are a few <i>classes</i>: whole numbers from 0 up. It holds a bitmap for each of their
 * binary digits, at all of a patch's steps. Those are found as any condition's are, so a mask's values are never decoded. Not
 * thread-safe.
 */
final class ClassCanvas {
    static final int MAX_SIZE = 1 << 14;
    private static final long LOWEST_BITS = 0x0101010101010101L;
    private static final long HIGHEST_BITS = LOWEST_BITS << 7;

    /** Modulo 256, for each index: the sum of the classes before it, and the number of those that are not missing. */
    byte[] prefixSums = {};

    byte[] prefixCounts = {};

    private final int digits;
    /** One for each digit, and then for cells without a class. A value that is no class passes both the first and the last. */
    private final List<LayerCondition> tests = new ArrayList<>();
    /** By test, word of the canvas and driving step. */
    private long[] planes = {};

    private int words;

    ClassCanvas(Expression.Value value, int digits) {
        this.digits = digits;
        for (int digit = 0; digit < digits; digit++) {
            int bit = 1 << digit;
            tests.add(new LayerCondition(isNoneOf(value, number -> (number & bit) == 0), value));
        }
        Expression isMissing = new Expression.Unary(UnaryOperator.MISSING, value);
        tests.add(new LayerCondition(
                new Expression.Binary(BinaryOperator.OR, isMissing, isNoneOf(value, _ -> true)), value));
    }

    private Expression isNoneOf(Expression value, IntPredicate classes) {
        return IntStream.rangeClosed(0, maxClass())
                .filter(classes)
                .<Expression>mapToObj(number ->
                        new Expression.Binary(BinaryOperator.NOT_EQUAL, value, new Expression.Constant(number)))
                .reduce((x, y) -> new Expression.Binary(BinaryOperator.AND, x, y))
                .orElseThrow();
    }

    int digits() {
        return digits;
    }

    int maxClass() {
        return (1 << digits) - 1;
    }

    /**
     * Returns false if a partner's value is no class.
     *
     * @param steps the partner's, for each driving step
     */
    boolean tryToLoad(Stencil stencil, PartnerGrid partner, int[] steps, int from, int to) {
        makeRoom(stencil.layout());
        for (CanvasLayout.Source source : stencil.sources()) {
            for (int test = 0; test < tests.size(); test++) {
                take(
                        source,
                        partner.passed(source.block(), tests.get(test), steps, from, to, source.cells()),
                        test,
                        steps,
                        from,
                        to);
            }
        }
        long others = 0;
        for (int at = 0, last = startOf(digits, 0); at < words * GridPatch.MAX_STEPS; at++) {
            others |= planes[at] & planes[last + at];
        }
        return others == 0;
    }

    private void makeRoom(CanvasLayout layout) {
        words = layout.size() / Long.SIZE + 2;
        int length = startOf(tests.size(), 0);
        if (planes.length < length) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, (Long.BYTES + 2L) * (length - planes.length));
            planes = new long[length];
            prefixSums = new byte[words * Long.SIZE];
            prefixCounts = new byte[words * Long.SIZE];
        }
        Arrays.fill(planes, 0, length, 0);
    }

    private int startOf(int test, int word) {
        return (test * words + word) * GridPatch.MAX_STEPS;
    }

    private void take(CanvasLayout.Source source, long[] passed, int test, int[] steps, int from, int to) {
        for (int rows = RowBitmaps.rowsWithCells(source.cells()); rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            long wanted = source.cells()[row];
            int column = Long.numberOfTrailingZeros(wanted);
            int index = source.rowStarts()[row] + column;
            int at = startOf(test, index / Long.SIZE);
            long inFirstWord = -1L << index;
            for (int step = from; step < to; step++) {
                long bits = Long.rotateLeft(passed[(steps[step] + 1) * GridPatch.ROWS + row] & wanted, index - column);
                planes[at + step] |= bits & inFirstWord;
                planes[at + GridPatch.MAX_STEPS + step] |= bits & ~inFirstWord;
            }
        }
    }

    /** Writes the prefix sums and counts of a driving step, eight bytes at a time. */
    void addUp(int step) {
        long sum = 0;
        long count = 0;
        for (int word = 0; word < words - 1; word++) {
            long ones = planes[startOf(0, word) + step];
            long twos = planes[startOf(1, word) + step];
            long fours = digits > 2 ? planes[startOf(2, word) + step] : 0;
            long present = ~planes[startOf(digits, word) + step];
            for (int bit = 0; bit < Long.SIZE; bit += Byte.SIZE) {
                long classes = Long.expand(ones >>> bit, LOWEST_BITS)
                        + 2 * Long.expand(twos >>> bit, LOWEST_BITS)
                        + 4 * Long.expand(fours >>> bit, LOWEST_BITS);
                sum = addUp(classes, sum, prefixSums, word * Long.SIZE + bit);
                count = addUp(Long.expand(present >>> bit, LOWEST_BITS), count, prefixCounts, word * Long.SIZE + bit);
            }
        }
    }

    /** Eight terms come to less than 128, so no byte carries once the total's highest bit is set aside. Returns the next total. */
    private static long addUp(long terms, long total, byte[] prefixes, int at) {
        long running = terms * LOWEST_BITS;
        long before = (total & 0xFF) * LOWEST_BITS;
        LittleEndian.putLong(prefixes, at, (running << Byte.SIZE) + (before & ~HIGHEST_BITS) ^ before & HIGHEST_BITS);
        return total + (running >>> -Byte.SIZE);
    }
}
