package org.trixel.model.cells;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/**
 * A small pool of the arrays that a {@link CellSource} was given back through {@link CellSource#recycle}. Its next read
 * reuses one, which unlike a new array is likely still in the processor's cache. Not thread-safe.
 */
public final class FloatArrayPool {
    private static final int MAX_KEPT = 8;
    private static final int MAX_KEPT_LENGTH = 1 << 20;

    private final Deque<float[]> spares = new ArrayDeque<>();

    public void recycle(LayerValues values) {
        if (values instanceof LayerValues.Floats floats && floats.length() <= MAX_KEPT_LENGTH) {
            spares.addFirst(floats.stored());
            if (spares.size() > MAX_KEPT) {
                spares.removeLast();
            }
        }
    }

    /** An array with any content: the last of this length that was recycled, or else a new one. */
    public float[] obtain(int length) {
        for (Iterator<float[]> all = spares.iterator(); all.hasNext(); ) {
            float[] spare = all.next();
            if (spare.length == length) {
                all.remove();
                return spare;
            }
        }
        return new float[length];
    }
}
