package org.trixel.ingest.slab;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.cut.ScratchSpace;
import org.trixel.piece.cut.Spool;

/**
 * A band of a grid that has too many values for the heap, in scratch space. It comes row by row, and is read back in
 * windows that have all its rows and some of its columns, so that patches have their full height whatever the number of
 * layers. Each record is one row of one window. Not thread-safe.
 */
final class SpooledBand implements AutoCloseable {
    private final Spool spool;
    private final int columns;
    private final int windowColumns;
    private final int cellBytes;
    private final ByteBuffer record;

    SpooledBand(ScratchSpace scratch, int columns, int windowColumns, int cellBytes) {
        this.spool = new Spool(scratch, 0);
        if (!spool.canHold(1)) {
            // It would all stay on the heap. The next attempt finds the disk full from the start, and cuts lower bands.
            throw new TrixelException(
                    ErrorCode.OVERLOADED,
                    "The disk of the node that cuts the cells has filled up. Nothing was ingested. Repeat the ingest.");
        }
        this.columns = columns;
        this.windowColumns = windowColumns;
        this.cellBytes = cellBytes;
        this.record = SlabArrays.allocate(windowColumns * cellBytes);
    }

    /** Takes the next window of a row, which is the first so many cells of each layer. */
    @SuppressWarnings("ByteBufferBackingArray") // It is the whole of its array.
    void append(List<LayerValues> layers, int cells) {
        record.clear();
        for (LayerValues layer : layers) {
            switch (layer) {
                case LayerValues.Floats floats -> record.asFloatBuffer().put(floats.stored(), 0, cells);
                case LayerValues.Doubles doubles -> record.asDoubleBuffer().put(doubles.stored(), 0, cells);
            }
            record.position(record.position() + cells * SlabArrays.bytesOfOne(layer));
        }
        spool.append(record.array(), record.position());
    }

    /** @param layers of the types that were appended, each with room for just the window */
    void read(int rows, int firstColumn, int columnCount, List<LayerValues> layers) {
        long rowBytes = (long) columns * cellBytes + (long) Math.ceilDiv(columns, windowColumns) * Spool.TRAILER_BYTES;
        long inRow = (long) firstColumn * cellBytes + (long) (firstColumn / windowColumns) * Spool.TRAILER_BYTES;
        for (int row = 0; row < rows; row++) {
            long start = row * rowBytes + inRow;
            ByteBuffer numbers = ByteBuffer.wrap(
                            spool.read(start, start + (long) columnCount * cellBytes + Spool.TRAILER_BYTES))
                    .order(ByteOrder.LITTLE_ENDIAN);
            for (LayerValues layer : layers) {
                switch (layer) {
                    case LayerValues.Floats floats ->
                        numbers.asFloatBuffer().get(floats.stored(), row * columnCount, columnCount);
                    case LayerValues.Doubles doubles ->
                        numbers.asDoubleBuffer().get(doubles.stored(), row * columnCount, columnCount);
                }
                numbers.position(numbers.position() + columnCount * SlabArrays.bytesOfOne(layer));
            }
        }
    }

    @Override
    public void close() {
        spool.close();
    }
}
