package org.trixel.node.export;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import org.trixel.protocol.v1.CellValues;

/**
 * A selection's values in their order, put together from the blocks of {@link ValuePicker}. A client then has nothing to
 * do for each patch, however small the patches are. It holds the very bytes that are sent: float32, until a block of
 * float64 comes. Used by one thread at a time.
 */
final class CellSlab {
    static final VarHandle DOUBLES = MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle FLOATS = MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int BYTES_A_REPLY = 1 << 18;

    private final CellSelection selection;
    private byte[] values;
    private int width = Float.BYTES;
    private long filled;

    /** @param mayLackSome whether a value for which no block comes is to be missing */
    CellSlab(CellSelection selection, boolean mayLackSome) {
        this.selection = selection;
        values = new byte[selection.size() * Float.BYTES];
        for (int at = 0; mayLackSome && at < values.length; at += Float.BYTES) {
            FLOATS.set(values, at, Float.NaN);
        }
    }

    /** For the slab, and for the blocks that may be on their way. */
    static long bytesFor(CellSelection selection) {
        return 2L * Double.BYTES * selection.size();
    }

    void add(ByteString bytes) {
        ByteBuffer block = bytes.asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
        int ownWidth = block.getInt();
        int[] planes = new int[block.getInt()];
        int[] runs = new int[2 * block.getInt()];
        block.asIntBuffer().get(planes).get(runs);
        int at = block.position() + Integer.BYTES * (planes.length + runs.length);
        filled += (block.limit() - at) / ownWidth;
        if (ownWidth > width) {
            values = widened(values);
            width = Double.BYTES;
        } else if (ownWidth < width) {
            block = ByteBuffer.wrap(widened(bytes.substring(at).toByteArray()));
            at = 0;
        }
        for (int plane : planes) {
            for (int run = 0; run < runs.length; run += 2) {
                int length = runs[run + 1] * width;
                block.get(at, values, (plane * selection.places() + runs[run]) * width, length);
                at += length;
            }
        }
    }

    private static byte[] widened(byte[] floats) {
        byte[] doubles = new byte[2 * floats.length];
        for (int i = 0; i < floats.length / Float.BYTES; i++) {
            DOUBLES.set(doubles, i * Double.BYTES, (double) (float) FLOATS.get(floats, i * Float.BYTES));
        }
        return doubles;
    }

    /** How many values have come. */
    long filled() {
        return filled;
    }

    void send(Consumer<CellValues> client) {
        for (int from = 0; from < values.length; from += BYTES_A_REPLY) {
            client.accept(CellValues.newBuilder()
                    .setValues(UnsafeByteOperations.unsafeWrap(
                            values, from, Math.min(BYTES_A_REPLY, values.length - from)))
                    .setAreNarrow(width == Float.BYTES)
                    .build());
        }
    }
}
