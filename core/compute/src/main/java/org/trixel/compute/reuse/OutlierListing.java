package org.trixel.compute.reuse;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.ValueState;
import org.trixel.compute.wire.WireWriter;

/** Rides along in a scan, and lists the values that it is given, up to a bound. It adds nothing to the scan's partials. */
final class OutlierListing implements ValueState {
    private static final int MAX_CELLS = 1 << 14;

    /** So that a list is at most some hundredths of the bytes that it saves reading. */
    private static final int CELLS_PER_OUTLIER = 256;

    private int[] groupIndexes = {};
    private double[] values = {};
    private int size;

    @Override
    public void add(int[] groups, double[] more, int count) {
        for (int i = 0; i < count && size < MAX_CELLS; i++) {
            if (groups[i] != NO_GROUP && !Double.isNaN(more[i])) {
                addRepeated(groups[i], more[i], 1);
            }
        }
    }

    @Override
    public void addRepeated(int groupIndex, double value, long times) {
        int end = (int) Math.min(MAX_CELLS, size + times);
        groupIndexes = Ints.ensureCapacity(groupIndexes, end, end);
        values = Doubles.ensureCapacity(values, end, end);
        for (; size < end; size++) {
            groupIndexes[size] = groupIndex;
            values[size] = value;
        }
    }

    /**
     * What is known once the scan has taken one day's cells outside a range. Call it before the scan is drained.
     *
     * @param cells all of that day's
     */
    Outliers improve(Outliers earlier, ValueThresholds.Range kept, long cells, ScanState scan) {
        if (size == MAX_CELLS || size > Math.ceilDiv(cells, CELLS_PER_OUTLIER)) {
            return new Outliers(earlier.unlisted(), kept, earlier.boxes(), earlier.values());
        }
        long[] boxes = new long[size];
        Arrays.setAll(boxes, cell -> scan.keyOf(groupIndexes[cell]));
        return new Outliers(kept, earlier.tooStrict(), boxes, Arrays.copyOf(values, size));
    }

    @Override
    public void grow(int capacity) {}

    @Override
    public void markFilled(long[] bits, int used) {}

    @Override
    public int write(int[] groups, WireWriter out) {
        return 0;
    }

    @Override
    public void clear(int used) {
        size = 0;
    }

    @Override
    public long bytesHeld() {
        return (long) (Integer.BYTES + Double.BYTES) * values.length;
    }
}
