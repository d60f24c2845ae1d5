package org.trixel.protocol;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.model.dataset.Accumulation;
import org.trixel.model.dataset.AxisBounds;
import org.trixel.model.dataset.AxisEdges;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetMetadata;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.protocol.v1.DatasetMetadataProto;
import org.trixel.protocol.v1.DatasetProto;

/**
 * Converts a {@link Dataset} or its {@link Schema} to a protobuf message and back. Decoding throws if a model type
 * rejects a value, but it leaves limits and the order of a grid's axes for the caller to check.
 */
public final class DatasetWire {
    private DatasetWire() {}

    public static DatasetProto encode(Dataset dataset) {
        DatasetProto.Builder message = encode(dataset.schema()).toBuilder();
        if (!dataset.metadata().equals(DatasetMetadata.NONE)) {
            message.setMetadata(encode(dataset.metadata()));
        }
        return message.setName(dataset.name())
                .setGeneration(dataset.generation())
                .setTileSize(encode(dataset.tileSize()))
                .setCancelledWidenings(dataset.cancelledWidenings())
                .setHalo(ModelWire.encode(dataset.halo()))
                .setIngestHalo(ModelWire.encode(dataset.ingestHalo()))
                .putAllReaderOptions(dataset.readerOptions())
                .build();
    }

    /** Sets only those fields that all files of a dataset have in common. */
    public static DatasetProto encode(Schema schema) {
        DatasetProto.Builder message = DatasetProto.newBuilder()
                .setTiming(schema.timing().name())
                .setCalendar(schema.calendar().name())
                .setAccumulationMillis(
                        schema.accumulation().map(Accumulation::millis).orElse(0L));
        if (!schema.isOfEarlierReader()) {
            message.setIsNoleap(schema.isNoleap());
        }
        schema.variables().forEach(variable -> message.addVariables(encode(variable)));
        switch (schema.geometry()) {
            case RectilinearGrid grid -> {
                DatasetProto.Rectilinear.Builder axes = message.getRectilinearBuilder();
                IntStream.range(0, grid.rows()).map(grid::latitude).forEach(axes::addLatitudes);
                IntStream.range(0, grid.columns()).map(grid::longitude).forEach(axes::addLongitudes);
                axes.addAllRowBounds(Ints.asList(grid.rowBounds().offsets()));
                axes.addAllColumnBounds(Ints.asList(grid.columnBounds().offsets()));
                if (grid.hasGivenExtents()) {
                    AxisEdges rows = GridExtents.of(grid).rows();
                    AxisEdges columns = GridExtents.of(grid).columns();
                    axes.addAllGroupedAxes(grid.axes())
                            .addAllSouthEdges(Ints.asList(rows.outline()))
                            .addAllWestEdges(Ints.asList(columns.outline()))
                            .addAllNorthEdges(rows.hasGaps() ? Ints.asList(rows.ends()) : List.of())
                            .addAllEastEdges(columns.hasGaps() ? Ints.asList(columns.ends()) : List.of());
                }
            }
            case Geometry.CurvilinearGrid grid ->
                message.getCurvilinearBuilder()
                        .setRows(grid.rows())
                        .setColumns(grid.columns())
                        .setPositionsSha256(grid.positionsSha256());
            case Geometry.Swath _ -> message.setSwath(DatasetProto.Swath.getDefaultInstance());
        }
        return message.build();
    }

    /** Leaves out the labels that their dimension's meaning gives back. */
    static DatasetProto withoutRepeatedLabels(DatasetProto dataset) {
        DatasetProto.Builder brief = dataset.toBuilder();
        for (DatasetProto.Variable.Builder variable : brief.getVariablesBuilderList()) {
            for (DatasetProto.Dimension.Builder each : variable.getDimensionsBuilderList()) {
                if (new Variable.Dimension(each.getName(), each.getValuesList(), each.getMeaning())
                        .texts()
                        .equals(each.getLabelsList())) {
                    each.clearLabels();
                }
            }
        }
        return brief.build();
    }

    public static Schema decodeSchema(DatasetProto message) {
        return new Schema(
                geometry(message),
                constantNamed(message.getTiming(), Schema.Timing.values(), "timing"),
                constantNamed(message.getCalendar(), Calendar.values(), "calendar"),
                message.getVariablesList().stream().map(DatasetWire::decode).toList(),
                Optional.of(message.getAccumulationMillis())
                        .filter(millis -> millis != 0)
                        .map(Accumulation::new),
                leapDays(message));
    }

    private static Schema.LeapDays leapDays(DatasetProto message) {
        if (!message.hasIsNoleap()) {
            return Schema.LeapDays.UNSTATED;
        }
        return message.getIsNoleap() ? Schema.LeapDays.NONE : Schema.LeapDays.AS_IN_CALENDAR;
    }

    private static AxisEdges edges(List<Integer> outline, List<Integer> ends) {
        AxisEdges touching = AxisEdges.touching(Ints.toArray(outline));
        return ends.isEmpty() ? touching : new AxisEdges(touching.starts(), Ints.toArray(ends));
    }

    public static Dataset decode(DatasetProto message) {
        return new Dataset(
                message.getName(),
                decodeSchema(message),
                ModelWire.decode(message.getHalo()),
                ModelWire.decode(message.getIngestHalo()),
                Map.copyOf(message.getReaderOptionsMap()),
                message.getGeneration(),
                message.getCancelledWidenings(),
                decode(message.getMetadata()),
                decode(message.getTileSize()));
    }

    public static DatasetProto.TileSize encode(TileSize size) {
        return DatasetProto.TileSize.valueOf(size.name());
    }

    public static TileSize decode(DatasetProto.TileSize size) {
        return switch (size) {
            case BASE -> TileSize.BASE;
            case LONG -> TileSize.LONG;
            case LONGEST -> TileSize.LONGEST;
            case UNRECOGNIZED ->
                throw new IllegalArgumentException("its tiles are of a size that this release does not know");
        };
    }

    private static DatasetMetadataProto encode(DatasetMetadata metadata) {
        DatasetMetadataProto.Builder message = DatasetMetadataProto.newBuilder()
                .addAllAttributes(AttributeWire.encode(metadata.attributes()))
                .setSpacingMillimetres(metadata.spacingMillimetres());
        metadata.variables()
                .forEach((name, attributes) ->
                        message.addVariablesBuilder().setName(name).addAllAttributes(AttributeWire.encode(attributes)));
        metadata.box().map(ModelWire::encode).ifPresent(message::setBox);
        return message.build();
    }

    public static DatasetMetadata decode(DatasetMetadataProto message) {
        Map<String, Map<String, Object>> variables = new LinkedHashMap<>();
        message.getVariablesList()
                .forEach(variable ->
                        variables.put(variable.getName(), AttributeWire.decode(variable.getAttributesList())));
        return new DatasetMetadata(
                AttributeWire.decode(message.getAttributesList()),
                Collections.unmodifiableMap(variables),
                message.hasBox() ? Optional.of(ModelWire.decode(message.getBox())) : Optional.empty(),
                message.getSpacingMillimetres());
    }

    private static <E extends Enum<E>> E constantNamed(String name, E[] constants, String field) {
        for (E constant : constants) {
            if (constant.name().equals(name)) {
                return constant;
            }
        }
        throw new IllegalArgumentException("The %s must be one of %s, not '%s'"
                .formatted(
                        field,
                        Arrays.stream(constants).map(Enum::name).collect(Collectors.joining(", ")),
                        Ascii.truncate(name, 64, "...")));
    }

    private static Geometry geometry(DatasetProto message) {
        return switch (message.getGeometryCase()) {
            case RECTILINEAR -> {
                DatasetProto.Rectilinear axes = message.getRectilinear();
                int[] latitudes = IntStream.range(0, axes.getLatitudesCount())
                        .map(axes::getLatitudes)
                        .toArray();
                int[] longitudes = IntStream.range(0, axes.getLongitudesCount())
                        .map(axes::getLongitudes)
                        .toArray();
                yield axes.getSouthEdgesCount() + axes.getWestEdgesCount() == 0
                        ? new RectilinearGrid(
                                latitudes,
                                longitudes,
                                new AxisBounds(Ints.toArray(axes.getRowBoundsList())),
                                new AxisBounds(Ints.toArray(axes.getColumnBoundsList())))
                        : new RectilinearGrid(
                                latitudes,
                                longitudes,
                                edges(axes.getSouthEdgesList(), axes.getNorthEdgesList()),
                                edges(axes.getWestEdgesList(), axes.getEastEdgesList()),
                                axes.getGroupedAxesList());
            }
            case CURVILINEAR ->
                new Geometry.CurvilinearGrid(
                        message.getCurvilinear().getRows(),
                        message.getCurvilinear().getColumns(),
                        message.getCurvilinear().getPositionsSha256());
            case SWATH -> new Geometry.Swath();
            case GEOMETRY_NOT_SET -> throw new IllegalArgumentException("The dataset has no geometry");
        };
    }

    private static DatasetProto.Variable encode(Variable variable) {
        DatasetProto.Variable.Builder message = DatasetProto.Variable.newBuilder()
                .setName(variable.name())
                .setUnits(variable.units())
                .setTimeMethod(variable.sampling().method())
                .setTimePeriod(variable.sampling().period());
        for (Variable.Dimension dimension : variable.dimensions()) {
            message.addDimensionsBuilder()
                    .setName(dimension.name())
                    .addAllValues(dimension.values())
                    .setMeaning(dimension.meaning())
                    .addAllLabels(dimension.labels())
                    .setTimeKind(dimension.timeKind());
        }
        for (Variable.ScalarCoordinate scalar : variable.scalars()) {
            message.addScalarsBuilder().setName(scalar.name()).setValue(scalar.value());
        }
        return message.build();
    }

    private static Variable decode(DatasetProto.Variable message) {
        List<Variable.Dimension> dimensions = message.getDimensionsList().stream()
                .map(dimension -> new Variable.Dimension(
                        dimension.getName(),
                        List.copyOf(dimension.getValuesList()),
                        dimension.getMeaning(),
                        List.copyOf(dimension.getLabelsList()),
                        dimension.getTimeKind()))
                .toList();
        List<Variable.ScalarCoordinate> scalars = message.getScalarsList().stream()
                .map(scalar -> new Variable.ScalarCoordinate(scalar.getName(), scalar.getValue()))
                .toList();
        return new Variable(
                message.getName(),
                message.getUnits(),
                dimensions,
                scalars,
                new TimeSampling(message.getTimeMethod(), message.getTimePeriod()));
    }
}
