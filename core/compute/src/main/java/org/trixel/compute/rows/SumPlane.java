package org.trixel.compute.rows;

import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import org.trixel.compute.rows.loops.StencilLoops;

/** One {@link StencilLoops.Part} of a {@link Canvas}'s values, or the prefix sums of that, laid out as those are. */
final class SumPlane {
    final StencilLoops.Part part;
    double[] values = {};

    /** By row of the ring: the partner's row that it has, and by strip the levels at which that may not be zero. */
    private int[] numbers = {};

    private int[] written = {};
    private double magic;
    private boolean isEntered;

    SumPlane(StencilLoops.Part part) {
        this.part = part;
    }

    /** When the canvas enters another stencil. */
    void forget() {
        isEntered = false;
    }

    /** Brings some of the canvas's rows up to date. */
    void prepare(Canvas canvas, Stencil stencil, int[] rows, double nextMagic) {
        int strips = canvas.strips();
        if (!isEntered || magic != nextMagic) {
            values = Canvas.withRoom(values, canvas.size());
            numbers = numbers.length < stencil.depth() ? new int[stencil.depth()] : numbers;
            written = written.length < stencil.depth() * strips ? new int[stencil.depth() * strips] : written;
            Arrays.fill(numbers, -1);
            Arrays.fill(written, canvas.levels);
            magic = nextMagic;
            isEntered = true;
        }
        for (int number : rows) {
            int place = number % stencil.depth();
            if (numbers[place] != number) {
                numbers[place] = number;
                split(canvas, canvas.row(number), place * strips, stencil.needsPrefixes());
            }
        }
    }

    private void split(Canvas canvas, Canvas.Row row, int first, boolean addsUp) {
        int[] live = part == StencilLoops.Part.MISSING ? row.gaps : row.live;
        int any = 0;
        for (int strip = 0; addsUp && strip < canvas.strips(); strip++) {
            any |= live[strip];
        }
        int stale = written[first];
        StencilLoops loops = StencilLoops.best();
        for (int strip = 0; strip < canvas.strips(); strip++) {
            int levels = live[strip] | any | written[first + strip];
            if (levels != 0) {
                loops.split(part, magic, canvas.values, row.start + strip * LANES, canvas.stride, levels, values);
            }
            written[first + strip] = live[strip] | any;
        }
        for (int left = addsUp ? any | stale : 0; left != 0; left &= left - 1) {
            int start = row.start + canvas.stride * Integer.numberOfTrailingZeros(left);
            addUp(values, start, start + canvas.strips() * LANES);
        }
    }

    private static void addUp(double[] values, int from, int to) {
        double sum = 0;
        for (int at = from; at < to; at += 2) {
            double first = values[at];
            double both = first + values[at + 1];
            values[at] = sum;
            values[at + 1] = sum + first;
            sum += both;
        }
        values[to] = sum;
    }
}
