package org.trixel.compute.reuse;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;

/**
 * The few cells of a {@link DaySummary} that a job's thresholds rejected, each with its box. A later job whose thresholds
 * are no stricter finds among them all that it must subtract, and reads no piece. Immutable.
 *
 * @param unlisted every value outside this is listed
 * @param tooStrict rejected too many cells to list, as any range within it would
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Outliers(ValueThresholds.Range unlisted, ValueThresholds.Range tooStrict, long[] boxes, double[] values) {
    static final Outliers NONE =
            new Outliers(ValueThresholds.Range.ALL, ValueThresholds.Range.EMPTY, new long[0], new double[0]);

    /** Takes those that lie outside a range out of a state. The range must hold {@link #unlisted}. */
    void subtractFrom(ScanState total, ValueThresholds.Range kept, ScanState.KeyTranslation groups) {
        long[] keys = new long[values.length];
        double[] rejected = new double[values.length];
        int count = 0;
        for (int cell = 0; cell < values.length; cell++) {
            if (!kept.contains(values[cell])) {
                keys[count] = boxes[cell];
                rejected[count++] = values[cell];
            }
        }
        keys = Arrays.copyOf(keys, count);
        groups.translate(0, keys);
        total.subtractCells(keys, rejected);
    }

    byte[] toBytes() {
        WireWriter out = new WireWriter();
        for (ValueThresholds.Range range : List.of(unlisted, tooStrict)) {
            out.writeDouble(range.least());
            out.writeDouble(range.limit());
        }
        out.writeUnsigned(boxes.length);
        System.arraycopy(boxes, 0, out.column(boxes.length), 0, boxes.length);
        out.writeColumn(boxes.length);
        out.writeColumn(values, 0, 1, IntStream.range(0, values.length).toArray());
        return out.toBytes();
    }

    static Outliers parse(byte[] bytes) {
        WireReader in = new WireReader(bytes);
        var unlisted = new ValueThresholds.Range(in.readDouble(), in.readDouble());
        var tooStrict = new ValueThresholds.Range(in.readDouble(), in.readDouble());
        double[] values = new double[Math.toIntExact(in.readUnsigned())];
        long[] boxes = in.readColumn(values.length).clone();
        long[] bits = in.readColumn(values.length);
        for (int cell = 0; cell < values.length; cell++) {
            values[cell] = Double.longBitsToDouble(bits[cell]);
        }
        return new Outliers(unlisted, tooStrict, boxes, values);
    }
}
