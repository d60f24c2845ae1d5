package org.trixel.protocol;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultDimension;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultTable;
import org.trixel.protocol.v1.HeaderProto;

/**
 * Writes a {@link ResultTable} as a protobuf message, much as the clients' writers put it into a file. So a client in
 * another language gets the same coordinates and attributes without deriving them.
 */
public final class HeaderWire {
    private final HeaderProto.Builder header = HeaderProto.newBuilder();
    private final ResultTable table;

    private HeaderWire(ResultTable table) {
        this.table = table;
    }

    public static HeaderProto encode(ResultLayout layout) {
        List<ResultDimension> dimensions = layout.axes().stream()
                .map(axis -> axis instanceof ResultAxis.Sparse sparse
                        ? ResultDimension.of(sparse, 0, _ -> 0)
                        : ResultDimension.of(axis))
                .toList();
        return new HeaderWire(new ResultTable(layout, dimensions)).encode();
    }

    private HeaderProto encode() {
        table.dimensions().forEach(this::addAxis);
        header.addDimensionsBuilder().setName(table.endsName()).setLength(2);
        table.crsName()
                .ifPresent(name ->
                        addCoordinate(variable(name, List.of(), ResultTable.CRS), ResultDimension.Type.INT, 1, _ -> 0));
        table.regionNames()
                .ifPresent(names -> header.addCoordinates(
                        variable(ResultDimension.REGION_NAME, List.of(ResultDimension.REGION), Map.of())
                                .addAllTexts(names)));
        List<String> names =
                table.dimensions().stream().map(ResultDimension::name).toList();
        for (ResultTable.Positions each : table.positions()) {
            addCoordinate(
                    variable(each.name(), ResultTable.lastTwo(names), each.attributes()),
                    ResultDimension.Type.DOUBLE,
                    (int) ResultTable.groupCount(ResultTable.lastTwo(table.dimensions())),
                    each.degrees());
        }
        for (ResultLayout.Entry entry : table.entries()) {
            Map<String, Object> attributes = table.attributes(entry);
            table.regionNames().ifPresent(_ -> attributes.put("coordinates", ResultDimension.REGION_NAME));
            header.addEntries(variable(entry.name(), names, attributes));
        }
        return header.addAllAttributes(AttributeWire.encode(table.attributes())).build();
    }

    private void addAxis(ResultDimension axis) {
        header.addDimensionsBuilder().setName(axis.name()).setLength(axis.length());
        if (!axis.texts().isEmpty()) {
            header.addCoordinates(variable(axis.name(), List.of(axis.name()), table.attributes(axis))
                    .addAllTexts(axis.texts()));
            return;
        }
        addCoordinate(
                variable(axis.name(), List.of(axis.name()), table.attributes(axis)),
                axis.type(),
                axis.length(),
                axis.values());
        axis.bounds()
                .ifPresent(bounds -> addCoordinate(
                        variable(table.boundsName(axis), List.of(axis.name(), table.endsName()), Map.of()),
                        axis.type(),
                        2 * axis.length(),
                        bounds::at));
    }

    private void addCoordinate(
            HeaderProto.Variable.Builder variable, ResultDimension.Type type, int count, IntToDoubleFunction values) {
        ByteBuffer bytes = ByteBuffer.allocate(count * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int i = 0; i < count; i++) {
            bytes.putDouble(values.applyAsDouble(i));
        }
        header.addCoordinates(variable.setValues(UnsafeByteOperations.unsafeWrap(bytes.array()))
                .setType(
                        switch (type) {
                            case INT -> "int32";
                            case LONG -> "int64";
                            case DOUBLE -> "float64";
                        }));
    }

    private static HeaderProto.Variable.Builder variable(
            String name, List<String> dimensions, Map<String, Object> attributes) {
        return HeaderProto.Variable.newBuilder()
                .setName(name)
                .addAllDimensions(dimensions)
                .addAllAttributes(AttributeWire.encode(attributes));
    }
}
