package org.trixel.formats.write;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import org.trixel.model.result.ResultDimension;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultTable;
import ucar.ma2.Array;
import ucar.ma2.DataType;
import ucar.ma2.InvalidRangeException;
import ucar.nc2.Attribute;
import ucar.nc2.NetcdfFileWriter;
import ucar.nc2.Variable;

/**
 * Has netCDF-Java write a result file's header and coordinates, leaving room for the values of the job's
 * {@code compute} entries, which {@link NetcdfWriter} fills in. The entries are the file's last variables. NetCDF-3 has
 * no 64-bit integers, so counts and fine trixel ids are float64.
 */
final class NetcdfSkeleton {
    private final NetcdfFileWriter file;
    private final Map<Variable, PaddedText> texts = new LinkedHashMap<>();

    private NetcdfSkeleton(NetcdfFileWriter file) {
        this.file = file;
    }

    /** @param hasRecords whether to make the first dimension unlimited */
    static void write(Path path, ResultTable table, boolean hasRecords) throws IOException {
        new NetcdfSkeleton(NetcdfFileWriter.createNew(NetcdfFileWriter.Version.netcdf3, path.toString()))
                .write(table, hasRecords);
    }

    /** The bytes that one value of a coordinate takes, with its bounds. */
    static int bytesOf(ResultDimension dimension) {
        if (!dimension.texts().isEmpty()) {
            return textOf(dimension).width();
        }
        return typeOf(dimension).getSize() * (dimension.bounds().isPresent() ? 3 : 1);
    }

    private static DataType typeOf(ResultDimension dimension) {
        return dimension.type() == ResultDimension.Type.INT ? DataType.INT : DataType.DOUBLE;
    }

    private void write(ResultTable table, boolean hasRecords) throws IOException {
        file.setLargeFile(true);
        file.setFill(false);
        table.attributes().forEach((name, value) -> file.addGroupAttribute(null, attribute(name, value)));
        List<ucar.nc2.Dimension> dimensions = new ArrayList<>();
        Map<Variable, ResultDimension> coordinates = new LinkedHashMap<>();
        for (ResultDimension dimension : table.dimensions()) {
            dimensions.add(
                    hasRecords && dimensions.isEmpty()
                            ? file.addUnlimitedDimension(dimension.name())
                            : file.addDimension(null, dimension.name(), dimension.length()));
            if (dimension.texts().isEmpty()) {
                List<ucar.nc2.Dimension> own = List.of(dimensions.getLast());
                coordinates.put(
                        define(dimension.name(), typeOf(dimension), own, table.attributes(dimension)), dimension);
            } else {
                defineText(table, dimension.name(), dimensions.getLast(), textOf(dimension));
            }
        }
        Map<ResultDimension, Variable> bounds = defineBounds(table, dimensions);
        Optional<Variable> crs = table.crsName().map(name -> define(name, DataType.INT, List.of(), ResultTable.CRS));
        Map<Variable, IntToDoubleFunction> positions = new LinkedHashMap<>();
        table.positions()
                .forEach(each -> positions.put(
                        define(each.name(), DataType.DOUBLE, ResultTable.lastTwo(dimensions), each.attributes()),
                        each.degrees()));
        Optional<PaddedText> names = table.regionNames().map(list -> PaddedText.of(list, 1));
        names.ifPresent(
                text -> defineText(table, ResultDimension.REGION_NAME, dimensions.get(table.regionDimension()), text));
        for (ResultLayout.Entry entry : table.entries()) {
            Map<String, Object> attributes = table.attributes(entry);
            attributes.put("_FillValue", Double.NaN);
            names.ifPresent(_ -> attributes.put("coordinates", ResultDimension.REGION_NAME));
            define(entry.name(), DataType.DOUBLE, dimensions, attributes);
        }
        file.create();
        try {
            for (Map.Entry<Variable, ResultDimension> each : coordinates.entrySet()) {
                HyperslabWriter.writeCoordinate(
                        each.getValue(), (origin, extent, values) -> write(each.getKey(), origin, extent, values[0]));
            }
            for (Map.Entry<ResultDimension, Variable> each : bounds.entrySet()) {
                HyperslabWriter.writeBounds(
                        each.getKey(), (origin, extent, values) -> write(each.getValue(), origin, extent, values[0]));
            }
            for (Map.Entry<Variable, IntToDoubleFunction> each : positions.entrySet()) {
                HyperslabWriter.writeArray(
                        each.getKey().getShape(),
                        each.getValue(),
                        (origin, extent, values) -> write(each.getKey(), origin, extent, values[0]));
            }
            if (crs.isPresent()) {
                write(crs.get(), new int[0], Array.factory(DataType.INT, new int[0]));
            }
            for (Map.Entry<Variable, PaddedText> each : texts.entrySet()) {
                write(each.getKey(), new int[2], each.getValue().toArray());
            }
        } finally {
            file.close();
        }
    }

    private Map<ResultDimension, Variable> defineBounds(ResultTable table, List<ucar.nc2.Dimension> dimensions) {
        Supplier<ucar.nc2.Dimension> ends = Suppliers.memoize(() -> file.addDimension(null, table.endsName(), 2));
        Map<ResultDimension, Variable> bounds = new LinkedHashMap<>();
        for (int i = 0; i < dimensions.size(); i++) {
            ResultDimension dimension = table.dimensions().get(i);
            if (dimension.bounds().isPresent()) {
                List<ucar.nc2.Dimension> shape = List.of(dimensions.get(i), ends.get());
                bounds.put(dimension, define(table.boundsName(dimension), typeOf(dimension), shape, Map.of()));
            }
        }
        return bounds;
    }

    private void defineText(ResultTable table, String name, ucar.nc2.Dimension along, PaddedText text) {
        // Readers would take an entry of the same name for this dimension's coordinate.
        ucar.nc2.Dimension length = file.addDimension(null, table.unusedName(name + "_length"), text.width());
        texts.put(define(name, DataType.CHAR, List.of(along, length), PaddedText.ATTRIBUTES), text);
    }

    /** A record pads each of its variables to four bytes. */
    private static PaddedText textOf(ResultDimension dimension) {
        return PaddedText.of(dimension.texts(), Integer.BYTES);
    }

    private Variable define(
            String name, DataType type, List<ucar.nc2.Dimension> dimensions, Map<String, Object> attributes) {
        Variable variable = file.addVariable(null, name, type, dimensions);
        attributes.forEach((key, value) -> file.addVariableAttribute(variable, attribute(key, value)));
        return variable;
    }

    private void write(Variable variable, int[] origin, int[] extent, double[] values) throws IOException {
        write(
                variable,
                origin,
                Array.factory(DataType.DOUBLE, extent, Arrays.copyOf(values, HyperslabWriter.size(extent))));
    }

    private void write(Variable variable, int[] origin, Array values) throws IOException {
        try {
            file.write(variable, origin, values);
        } catch (InvalidRangeException e) {
            throw new IllegalStateException(e);
        }
    }

    static Attribute attribute(String name, Object value) {
        return switch (value) {
            case Long whole when whole == whole.intValue() -> new Attribute(name, whole.intValue());
            case Number number -> new Attribute(name, number.doubleValue());
            case List<?> numbers ->
                new Attribute(
                        name,
                        Array.factory(numbers.stream()
                                .mapToDouble(each -> ((Number) each).doubleValue())
                                .toArray()));
            default -> new Attribute(name, value.toString());
        };
    }
}
