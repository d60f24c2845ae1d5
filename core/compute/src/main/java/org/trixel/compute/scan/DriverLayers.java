package org.trixel.compute.scan;

import java.util.HashMap;
import java.util.Map;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;

/**
 * Reads the values of the current driving patch for {@code PlainScanner}. A layer is read from storage only when one of
 * its values is first needed.
 */
public final class DriverLayers {
    private final Map<Integer, Layer> opened = new HashMap<>();
    private final double[] decoded = new double[Patch.MAX_CELLS];

    @SuppressWarnings("NullAway.Init") // Set by enter().
    private Patch patch;

    public void enter(Patch patch) {
        this.patch = patch;
        opened.clear();
    }

    Layer layer(int layer) {
        return opened.computeIfAbsent(layer, patch::layer);
    }

    /** Writes the value of {@code cells[i]} at {@code values[i]}. */
    public void read(int layer, int step, int[] cells, int count, double[] values) {
        if (count == patch.cellCount()) {
            layer(layer).decode(step, values);
        } else {
            layer(layer).decode(step, decoded);
            pick(decoded, cells, count, values);
        }
    }

    public static void pick(double[] column, int[] indexes, int count, double[] values) {
        for (int i = 0; i < count; i++) {
            values[i] = column[indexes[i]];
        }
    }
}
