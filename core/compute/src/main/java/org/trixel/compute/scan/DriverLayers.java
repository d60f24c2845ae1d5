package org.trixel.compute.scan;

import java.util.HashMap;
import java.util.Map;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;

/**
 * Reads the values of the current driving patch for {@code PlainScanner}. A layer is read from storage only when one of
 * its values is first needed.
 */
public final class DriverLayers {
    /** A job may loop over more levels than fit. The rest are read again at each step. */
    private static final long MAX_OPEN_BYTES = 32 << 20;

    private final Map<Integer, Layer> opened = new HashMap<>();
    private final double[] decoded = new double[Patch.MAX_CELLS];

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private Patch patch;

    private long openBytes;
    private int decodedLayer;
    private int decodedStep;

    public void enter(Patch patch) {
        this.patch = patch;
        opened.clear();
        openBytes = 0;
        decodedLayer = -1;
    }

    Layer layer(int layer) {
        Layer values = opened.get(layer);
        if (values == null) {
            values = patch.layer(layer);
            if (openBytes < MAX_OPEN_BYTES) {
                openBytes += values.bytesHeld();
                MemoryAccount.current().raiseTo(MemoryUse.LAYERS, openBytes);
                opened.put(layer, values);
            }
        }
        return values;
    }

    /** Writes the value of {@code cells[i]} at {@code values[i]}. The cells ascend, and none repeats. */
    public void read(int layer, int step, int[] cells, int count, double[] values) {
        if (count == patch.cellCount()) {
            layer(layer).decode(step, values);
        } else {
            readAny(layer, step, cells, count, values);
        }
    }

    /** Likewise, for any list of cells. */
    public void readAny(int layer, int step, int[] cells, int count, double[] values) {
        if (layer != decodedLayer || step != decodedStep) {
            layer(layer).decode(step, decoded);
            decodedLayer = layer;
            decodedStep = step;
        }
        pick(decoded, cells, count, values);
    }

    public static void pick(double[] column, int[] indexes, int count, double[] values) {
        for (int i = 0; i < count; i++) {
            values[i] = column[indexes[i]];
        }
    }
}
