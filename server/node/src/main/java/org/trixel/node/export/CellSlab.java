package org.trixel.node.export;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.trixel.protocol.v1.CellValues;

/**
 * A selection's values in their order, put together from the blocks of {@link CellPicker}. A client then has nothing to
 * do for each patch, however small the patches are. Used by one thread at a time.
 */
final class CellSlab {
    static final VarHandle DOUBLES = MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle FLOATS =
            MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int VALUES_A_REPLY = 1 << 16;

    private final CellSelection selection;
    private final double[] values;
    private long filled;

    CellSlab(CellSelection selection) {
        this.selection = selection;
        values = new double[selection.size()];
        Arrays.fill(values, Double.NaN);
    }

    /** For the slab, and for the blocks that may be on their way. */
    static long bytesFor(CellSelection selection) {
        return 2L * Double.BYTES * selection.size();
    }

    void add(ByteString bytes) {
        ByteBuffer block = bytes.asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
        int[] planes = new int[block.getInt()];
        int[] places = new int[block.getInt()];
        block.asIntBuffer().get(planes).get(places);
        DoubleBuffer given = block.position(Integer.BYTES * (2 + planes.length + places.length))
                .asDoubleBuffer();
        filled += given.remaining();
        double[] plane = new double[places.length];
        for (int layer = 0; layer < selection.layerCount(); layer++) {
            for (int each : planes) {
                given.get(plane);
                scatter(plane, places, (layer * selection.planes() + each) * selection.places());
            }
        }
    }

    private void scatter(double[] plane, int[] places, int start) {
        for (int i = 0; i < places.length; i++) {
            values[start + places[i]] = plane[i];
        }
    }

    /** How many values have come. */
    long filled() {
        return filled;
    }

    void send(Consumer<CellValues> client) {
        for (int from = 0; from < values.length; from += VALUES_A_REPLY) {
            int count = Math.min(VALUES_A_REPLY, values.length - from);
            boolean areNarrow = areNarrow(from, count);
            client.accept(CellValues.newBuilder()
                    .setValues(UnsafeByteOperations.unsafeWrap(areNarrow ? narrow(from, count) : wide(from, count)))
                    .setAreNarrow(areNarrow)
                    .build());
        }
    }

    private boolean areNarrow(int from, int count) {
        for (int i = from; i < from + count; i++) {
            if (Math.abs((float) values[i] - values[i]) > 0) {
                return false;
            }
        }
        return true;
    }

    private byte[] narrow(int from, int count) {
        byte[] bytes = new byte[count * Float.BYTES];
        for (int i = 0; i < count; i++) {
            FLOATS.set(bytes, i * Float.BYTES, (float) values[from + i]);
        }
        return bytes;
    }

    private byte[] wide(int from, int count) {
        ByteBuffer bytes = ByteBuffer.allocate(count * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asDoubleBuffer().put(values, from, count);
        return bytes.array();
    }
}
