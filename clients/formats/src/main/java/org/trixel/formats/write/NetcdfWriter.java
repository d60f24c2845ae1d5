package org.trixel.formats.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultTable;

/**
 * Writes a result as NetCDF-3 with 64-bit offsets, the one kind of NetCDF that needs no C library. netCDF-Java copies
 * values a byte at a time, so it writes only the {@link NetcdfSkeleton}, and this class puts the entries' values
 * straight into the room that it leaves.
 *
 * <p>That room is the end of the file, with one entry after another. But a variable may not pass 4 GiB, so a large
 * result is stored as records: for each index along the first dimension, its coordinate, its bounds, and then its
 * part of each entry.
 */
final class NetcdfWriter implements TableWriter {
    /** Not every reader takes the 4 GiB that the format allows. */
    private static final long MAX_FIXED_BYTES = Integer.MAX_VALUE;

    private static final long MAX_RECORD_BYTES = (1L << 32) - 4;
    private static final int BUFFER_BYTES = 1 << 20;

    private final FileChannel file;
    private final DropBehind dropBehind;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    /** A file without records is treated as having one, with no coordinate. */
    private final long groupsPerRecord;

    /** Whether the room reads as zeros and takes no space. Between records the library may have left anything. */
    private final boolean isHole;

    private final long recordBytes;
    private final long firstValueAt;
    private long written;

    private NetcdfWriter(Path path, ResultTable table, boolean hasRecords) throws IOException {
        int records = hasRecords ? table.dimensions().getFirst().length() : 1;
        int coordinateBytes =
                hasRecords ? NetcdfSkeleton.bytesOf(table.dimensions().getFirst()) : 0;
        this.isHole = !hasRecords;
        this.groupsPerRecord = ResultTable.groupCount(table.dimensions()) / Math.max(1, records);
        this.recordBytes = coordinateBytes
                + groupsPerRecord * Double.BYTES * table.entries().size();
        this.firstValueAt = Files.size(path) - records * recordBytes + coordinateBytes;
        checkState(firstValueAt > 0, "The library left no room for the values");
        this.file = FileChannel.open(path, StandardOpenOption.WRITE);
        this.dropBehind = DropBehind.of(file, path);
    }

    static NetcdfWriter open(Path path, ResultTable table) throws IOException {
        return open(path, table, MAX_FIXED_BYTES);
    }

    static NetcdfWriter open(Path path, ResultTable table, long maxFixedBytes) throws IOException {
        checkFits(path, table);
        long groups = ResultTable.groupCount(table.dimensions());
        // A result by step may have no steps, and only the dimension of records can be empty.
        boolean hasRecords = groups == 0 || groups > maxFixedBytes / Double.BYTES;
        NetcdfSkeleton.write(path, table, hasRecords);
        return new NetcdfWriter(path, table, hasRecords);
    }

    @Override
    public void append(double[][] values, int from) throws IOException {
        writeAt(written, values, from);
        written += values[0].length - from;
    }

    /** As {@link #append}, but at any group, in any order. */
    void writeAt(long firstGroup, double[][] values, int from) throws IOException {
        for (int next = from; next < values[0].length; ) {
            long group = firstGroup + next - from;
            long inRecord = group % groupsPerRecord;
            int count = (int) Math.min(
                    groupsPerRecord - inRecord, Math.min(values[0].length - next, BUFFER_BYTES / Double.BYTES));
            long record = firstValueAt + group / groupsPerRecord * recordBytes;
            for (int entry = 0; entry < values.length; entry++) {
                if (!isHole || !areZeros(values[entry], next, count)) {
                    buffer.clear().limit(count * Double.BYTES).asDoubleBuffer().put(values[entry], next, count);
                    writeBufferAt(record + (entry * groupsPerRecord + inRecord) * Double.BYTES);
                }
            }
            next += count;
        }
    }

    private static boolean areZeros(double[] values, int from, int count) {
        for (int i = from; i < from + count; i++) {
            if (Double.doubleToRawLongBits(values[i]) != 0) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void finish() throws IOException {
        dropBehind.await();
        close();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void writeBufferAt(long position) throws IOException {
        while (buffer.hasRemaining()) {
            file.write(buffer, position + buffer.position());
        }
        dropBehind.wrote(position, buffer.limit());
    }

    private static void checkFits(Path path, ResultTable table) throws IOException {
        double groupsPerRecord =
                ResultTable.groupCount(table.dimensions().stream().skip(1).toList());
        double bytes = (double) ResultTable.groupCount(table.dimensions())
                * Double.BYTES
                * table.entries().size();
        long free = requireNonNull(path.getParent()).toFile().getUsableSpace();
        if (groupsPerRecord * Double.BYTES > MAX_RECORD_BYTES) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "One period of this result takes more than 4 GiB, which NetCDF-3 cannot hold. Write it as .zarr.");
        }
        if (bytes > free) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The result takes %,.0f bytes as NetCDF, but its disk has %,d free. Write it elsewhere, or as .zarr, "
                            + "which is compressed.",
                    bytes,
                    free);
        }
    }
}
