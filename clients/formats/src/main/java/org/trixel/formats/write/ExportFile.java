package org.trixel.formats.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.write.ExportHeader.Axis;
import org.trixel.formats.write.ExportHeader.Entry;
import org.trixel.model.cells.CellSink;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import ucar.ma2.Array;
import ucar.ma2.DataType;
import ucar.ma2.InvalidRangeException;
import ucar.nc2.Dimension;
import ucar.nc2.NetcdfFileWriter;
import ucar.nc2.Variable;

/**
 * One file of an export, as NetCDF-3 with 64-bit offsets. netCDF-Java writes the header and leaves room. The cells come
 * in short runs from all over the file, so they go into a mapping of it, and take no heap.
 *
 * <p>If a variable is too large for that format, each row is a record, and so the rows are every array's first dimension.
 */
final class ExportFile implements CellSink.Sheet {
    private static final ValueLayout.OfDouble NUMBER =
            ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    /** Where an array begins, and how far apart its planes of cells and its rows lie, in bytes. */
    private record Room(long start, long planeBytes, long rowBytes) {}

    /** A layer is one of so many planes that its array has at each step. */
    private record LayerRoom(Room room, int plane, int planes) {}

    private final Arena arena = Arena.ofShared();
    private final MemorySegment bytes;
    private final int columns;
    private final Map<String, Room> rooms = new HashMap<>();
    private final List<LayerRoom> layers = new ArrayList<>();
    private final Room latitudes;
    private final Room longitudes;
    private final @Nullable Room times;
    private final LongUnaryOperator inOwnCalendar;

    static ExportFile create(Path path, ExportHeader header, long maxFixedBytes) throws IOException {
        long size =
                Double.BYTES * header.entries.stream().mapToLong(Entry::count).sum();
        long free = path.toFile().getUsableSpace();
        if (size > free) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The export's next file takes %,d bytes, but its disk has %,d free. Write it elsewhere, or narrow --time or --region.",
                    size,
                    free);
        }
        boolean hasRecords = header.entries.stream().anyMatch(entry -> entry.count() > maxFixedBytes / Double.BYTES);
        Predicate<Axis> isOfRecords = axis -> hasRecords && axis.equals(header.plane.getFirst());
        writeHeader(path, header, isOfRecords);
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            fillWithMissing(channel, channel.size() - size);
            return new ExportFile(
                    channel,
                    channel.size() - size,
                    header,
                    entry -> entry.axes().stream().anyMatch(isOfRecords));
        }
    }

    private ExportFile(FileChannel channel, long firstValueAt, ExportHeader header, Predicate<Entry> isInRecords)
            throws IOException {
        bytes = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size(), arena);
        int rows = header.layout.rows();
        columns = header.layout.columns();
        long rowBytes = (long) Double.BYTES * columns;
        long recordBytes = Double.BYTES
                * header.entries.stream()
                        .filter(isInRecords)
                        .mapToLong(Entry::count)
                        .sum()
                / rows;
        long start = firstValueAt;
        for (Entry entry : header.entries.stream()
                .sorted(Comparator.comparing(isInRecords::test))
                .toList()) {
            boolean inRecords = isInRecords.test(entry);
            rooms.put(
                    entry.name(),
                    inRecords ? new Room(start, rowBytes, recordBytes) : new Room(start, rows * rowBytes, rowBytes));
            for (int index = 0; index < entry.known().length; index++) {
                bytes.set(NUMBER, start + index * (inRecords ? recordBytes : Double.BYTES), entry.known()[index]);
            }
            MemorySegment.copy(entry.text(), 0, bytes, ValueLayout.JAVA_BYTE, start, entry.text().length);
            start += Double.BYTES * entry.count() / (inRecords ? rows : 1);
        }
        var variables = header.dataset.schema().variables();
        for (int index = 0; index < variables.size(); index++) {
            Room room = roomOf(header.entries
                    .get(header.entries.size() - variables.size() + index)
                    .name());
            int planes = variables.get(index).layerCount();
            IntStream.range(0, planes).forEach(plane -> layers.add(new LayerRoom(room, plane, planes)));
        }
        latitudes = roomOf(header.coordinates.get("latitude"));
        longitudes = roomOf(header.coordinates.get("longitude"));
        inOwnCalendar = header::inOwnCalendar;
        times = header.dataset.schema().geometry() instanceof Geometry.Swath
                ? roomOf(header.coordinates.get("time"))
                : null;
    }

    private Room roomOf(@Nullable String name) {
        return requireNonNull(rooms.get(name));
    }

    @Override
    public void place(long cell, int latitude, int longitude, long time) {
        bytes.set(NUMBER, offsetOf(latitudes, cell), latitude / 1e6);
        bytes.set(NUMBER, offsetOf(longitudes, cell), longitude / 1e6);
        if (times != null) {
            bytes.set(NUMBER, offsetOf(times, cell), (double) inOwnCalendar.applyAsLong(time));
        }
    }

    @Override
    public void write(int step, int layer, long firstCell, double[] values, int from, int count) {
        LayerRoom target = layers.get(layer);
        Room room = target.room();
        long plane = ((long) step * target.planes() + target.plane()) * room.planeBytes();
        for (int done = 0, length; done < count; done += length) {
            long cell = firstCell + done;
            length = hasNoGaps(room) ? count : (int) Math.min(count - done, columns - cell % columns);
            MemorySegment.copy(values, from + done, bytes, NUMBER, plane + offsetOf(room, cell), length);
        }
    }

    private boolean hasNoGaps(Room room) {
        return room.rowBytes() == (long) Double.BYTES * columns;
    }

    private long offsetOf(Room room, long cell) {
        return room.start()
                + (hasNoGaps(room)
                        ? Double.BYTES * cell
                        : cell / columns * room.rowBytes() + cell % columns * Double.BYTES);
    }

    @Override
    public void close() {
        arena.close();
    }

    /** This also takes the disk's blocks now. A write to a mapping has no way to report that they have run out. */
    private static void fillWithMissing(FileChannel channel, long start) throws IOException {
        checkState(start > 0, "The library left no room for the values");
        long end = channel.size();
        ByteBuffer missing = ByteBuffer.allocate((int) Math.min(end - start, 1 << 18));
        while (missing.hasRemaining()) {
            missing.putDouble(Double.NaN);
        }
        channel.position(start);
        while (channel.position() < end) {
            missing.clear().limit((int) Math.min(missing.capacity(), end - channel.position()));
            while (missing.hasRemaining()) {
                channel.write(missing);
            }
        }
    }

    private static void writeHeader(Path path, ExportHeader header, Predicate<Axis> isOfRecords) throws IOException {
        NetcdfFileWriter file = NetcdfFileWriter.createNew(NetcdfFileWriter.Version.netcdf3, path.toString());
        file.setLargeFile(true);
        file.setFill(false);
        header.attributes()
                .forEach((name, value) -> file.addGroupAttribute(null, NetcdfSkeleton.attribute(name, value)));
        Map<Axis, Dimension> dimensions = new HashMap<>();
        List<Variable> arrays = new ArrayList<>();
        for (Entry entry : header.entries) {
            List<Dimension> shape = entry.axes().stream()
                    .sorted(Comparator.comparing(isOfRecords.negate()::test))
                    .map(axis -> dimensions.computeIfAbsent(
                            axis,
                            _ -> isOfRecords.test(axis)
                                    ? file.addUnlimitedDimension(axis.name())
                                    : file.addDimension(null, axis.name(), axis.length())))
                    .toList();
            arrays.add(file.addVariable(null, entry.name(), entry.isText() ? DataType.CHAR : DataType.DOUBLE, shape));
            entry.attributes()
                    .forEach((name, value) ->
                            file.addVariableAttribute(arrays.getLast(), NetcdfSkeleton.attribute(name, value)));
        }
        file.create();
        try {
            if (isOfRecords.test(header.plane.getFirst())) {
                // A value in the last record makes the library count them all.
                int[] origin = new int[arrays.getLast().getRank()];
                origin[0] = header.layout.rows() - 1;
                file.write(
                        arrays.getLast(),
                        origin,
                        Array.factory(
                                DataType.DOUBLE,
                                IntStream.of(origin).map(_ -> 1).toArray()));
            }
        } catch (InvalidRangeException e) {
            throw new IllegalStateException(e);
        } finally {
            file.close();
        }
    }
}
