package org.trixel.formats.write;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultLayout;
import ucar.ma2.Array;
import ucar.ma2.DataType;
import ucar.ma2.InvalidRangeException;
import ucar.nc2.Attribute;
import ucar.nc2.NetcdfFileWriter;
import ucar.nc2.Variable;

/**
 * Writes NetCDF-3 with 64-bit offsets, the one kind that needs no C library. It has no 64-bit integers, so counts and
 * fine trixel ids are float64. A variable of 2 GiB or more is stored as records along its first dimension.
 */
final class NetcdfWriter implements TableWriter {
    /** The format allows twice this, but not every reader does. */
    private static final long LARGEST_FIXED_BYTES = Integer.MAX_VALUE;

    private static final long LARGEST_RECORD_BYTES = (1L << 32) - 4;

    private final NetcdfFileWriter file;
    private final List<Variable> entries = new ArrayList<>();
    private final SlabWriter slabs;
    private boolean isOpen;

    private NetcdfWriter(NetcdfFileWriter file, Table table) {
        this.file = file;
        this.slabs = new SlabWriter(table.shape(), table.entries().size(), this::writeSlab);
    }

    static NetcdfWriter open(Path path, Table table) throws IOException {
        return open(path, table, LARGEST_FIXED_BYTES);
    }

    static NetcdfWriter open(Path path, Table table, long largestFixedBytes) throws IOException {
        checkFits(path, table);
        NetcdfWriter writer =
                new NetcdfWriter(NetcdfFileWriter.createNew(NetcdfFileWriter.Version.netcdf3, path.toString()), table);
        try {
            writer.start(table, Table.groupCount(table.dimensions()) > largestFixedBytes / Double.BYTES);
            return writer;
        } catch (IOException | RuntimeException e) {
            writer.close();
            throw e;
        }
    }

    @Override
    public void append(double[][] values, int from) throws IOException {
        slabs.append(values, from);
    }

    @Override
    public void finish() throws IOException {
        close();
    }

    @Override
    public void close() throws IOException {
        if (isOpen) {
            isOpen = false;
            file.close();
        }
    }

    private void start(Table table, boolean hasRecords) throws IOException {
        file.setLargeFile(true);
        file.setFill(false);
        table.attributes().forEach((name, value) -> file.addGroupAttribute(null, attribute(name, value)));
        List<ucar.nc2.Dimension> dimensions = new ArrayList<>();
        List<Variable> coordinates = new ArrayList<>();
        for (Dimension dimension : table.dimensions()) {
            dimensions.add(
                    hasRecords && dimensions.isEmpty()
                            ? file.addUnlimitedDimension(dimension.name())
                            : file.addDimension(null, dimension.name(), dimension.length()));
            DataType type = dimension.type() == Dimension.Type.INT ? DataType.INT : DataType.DOUBLE;
            coordinates.add(define(dimension.name(), type, List.of(dimensions.getLast()), dimension.attributes()));
        }
        Optional<Array> names = table.regionNames().map(NetcdfWriter::characters);
        Optional<Variable> namesVariable = names.map(array -> defineNames(dimensions.getLast(), array));
        for (ResultLayout.Entry entry : table.entries()) {
            Map<String, Object> attributes = Table.attributes(entry);
            attributes.put("_FillValue", Double.NaN);
            names.ifPresent(_ -> attributes.put("coordinates", Dimension.REGION_NAME));
            entries.add(define(entry.name(), DataType.DOUBLE, dimensions, attributes));
        }
        file.create();
        isOpen = true;

        for (int i = 0; i < coordinates.size(); i++) {
            Variable coordinate = coordinates.get(i);
            SlabWriter.writeCoordinate(
                    table.dimensions().get(i),
                    (origin, extent, values) -> write(coordinate, origin, extent, values[0]));
        }
        if (names.isPresent()) {
            write(namesVariable.orElseThrow(), new int[2], names.get());
        }
    }

    private Variable defineNames(ucar.nc2.Dimension regions, Array characters) {
        ucar.nc2.Dimension length =
                file.addDimension(null, "region_name_length", characters.getShape()[1]);
        return define(Dimension.REGION_NAME, DataType.CHAR, List.of(regions, length), Map.of("_Encoding", "utf-8"));
    }

    private Variable define(
            String name, DataType type, List<ucar.nc2.Dimension> dimensions, Map<String, Object> attributes) {
        Variable variable = file.addVariable(null, name, type, dimensions);
        attributes.forEach((key, value) -> file.addVariableAttribute(variable, attribute(key, value)));
        return variable;
    }

    private void writeSlab(int[] origin, int[] extent, double[][] values) throws IOException {
        for (int entry = 0; entry < values.length; entry++) {
            write(entries.get(entry), origin, extent, values[entry]);
        }
    }

    private void write(Variable variable, int[] origin, int[] extent, double[] values) throws IOException {
        write(variable, origin, Array.factory(DataType.DOUBLE, extent, Arrays.copyOf(values, SlabWriter.size(extent))));
    }

    private void write(Variable variable, int[] origin, Array values) throws IOException {
        try {
            file.write(variable, origin, values);
        } catch (InvalidRangeException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Attribute attribute(String name, Object value) {
        return switch (value) {
            case Long whole when whole == whole.intValue() -> new Attribute(name, whole.intValue());
            case Number number -> new Attribute(name, number.doubleValue());
            default -> new Attribute(name, value.toString());
        };
    }

    private static Array characters(List<String> names) {
        List<byte[]> encoded = names.stream()
                .map(name -> name.getBytes(StandardCharsets.UTF_8))
                .toList();
        int width = encoded.stream().mapToInt(bytes -> bytes.length).max().orElseThrow();
        char[] characters = new char[names.size() * width];
        for (int name = 0; name < names.size(); name++) {
            new String(encoded.get(name), StandardCharsets.ISO_8859_1)
                    .getChars(0, encoded.get(name).length, characters, name * width);
        }
        return Array.factory(DataType.CHAR, new int[] {names.size(), width}, characters);
    }

    private static void checkFits(Path path, Table table) throws IOException {
        double groupsPerRecord =
                Table.groupCount(table.dimensions().stream().skip(1).toList());
        double bytes = (double) Table.groupCount(table.dimensions())
                * Double.BYTES
                * table.entries().size();
        long free = path.getParent().toFile().getUsableSpace();
        if (groupsPerRecord * Double.BYTES > LARGEST_RECORD_BYTES) {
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
