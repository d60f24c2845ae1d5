package org.trixel.protocol;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.time.Calendar;
import org.trixel.protocol.v1.BlockProto;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.LayoutProto;

/**
 * Converts a result's layout and blocks to protobuf messages and back. A large block becomes several messages of about
 * 512 KiB.
 */
public final class ResultWire {
    /** Small enough for flow control to bound what a slow client holds up, large enough to cost little. */
    private static final int BLOCK_BYTES = 512 << 10;

    private ResultWire() {}

    public static LayoutProto encode(ResultLayout layout) {
        LayoutProto.Builder message = LayoutProto.newBuilder()
                .setJobText(layout.jobText())
                .setSnapshot(layout.snapshot())
                .setSnapshotId(layout.snapshotId());
        layout.axes().forEach(axis -> encode(axis, message.addAxesBuilder()));
        for (ResultLayout.Entry entry : layout.entries()) {
            message.addEntriesBuilder()
                    .setName(entry.name())
                    .setExpression(entry.expression())
                    .setLongName(entry.longName().equals(entry.expression()) ? "" : entry.longName())
                    .setUnits(entry.units())
                    .setMethod(entry.sampling().method())
                    .setPeriod(entry.sampling().period())
                    .setIsCount(entry.isCount())
                    .setWhenEmpty(entry.whenEmpty());
        }
        return message.build();
    }

    public static ResultLayout decode(LayoutProto message) {
        List<ResultLayout.Entry> entries = message.getEntriesList().stream()
                .map(entry -> new ResultLayout.Entry(
                        entry.getName(),
                        entry.getExpression(),
                        entry.getLongName().isEmpty() ? entry.getExpression() : entry.getLongName(),
                        entry.getUnits(),
                        entry.getIsCount(),
                        entry.getWhenEmpty(),
                        new TimeSampling(entry.getMethod(), entry.getPeriod())))
                .toList();
        List<ResultAxis> axes =
                message.getAxesList().stream().map(ResultWire::decode).toList();
        return new ResultLayout(axes, entries, message.getJobText(), message.getSnapshot(), message.getSnapshotId());
    }

    /** Gives the block as a series of small messages. */
    public static void encode(ResultBlock block, Consumer<BlockProto> messages) {
        encode(block, ResultCompression.NONE, messages);
    }

    public static void encode(ResultBlock block, ResultCompression compression, Consumer<BlockProto> messages) {
        int groups = block.values()[0].length;
        int stride = groupsAMessage(block.values().length);
        for (int from = 0; from < groups; from += stride) {
            messages.accept(slice(block, from, Math.min(groups, from + stride), compression));
        }
    }

    /** Gives packed messages for consecutive groups that all have these values, one for each entry. */
    public static void encodeRepeated(double[] values, long firstGroup, long groups, Consumer<BlockProto> messages) {
        BlockProto.Builder message = BlockProto.newBuilder();
        Arrays.stream(values).forEach(value -> PackedValues.packConstant(value, message));
        int stride = groupsAMessage(values.length);
        for (long from = 0; from < groups; from += stride) {
            messages.accept(message.setFirstGroup(firstGroup + from)
                    .setPackedGroups((int) Math.min(stride, groups - from))
                    .build());
        }
    }

    /** The frame itself, unless it has a block that a receiver with this compression cannot read. */
    public static JobFrame readableWith(ResultCompression compression, JobFrame frame) {
        BlockProto block = frame.getBlock();
        boolean isReadable = switch (compression) {
            case NONE -> block.getPackedGroups() == 0;
            case BASIC -> !block.getPackingsList().contains(BlockProto.Packing.FLOAT_PLANES);
            case PLANES -> true;
        };
        return isReadable
                ? frame
                : frame.toBuilder()
                        .setBlock(slice(decode(block), 0, block.getPackedGroups(), compression))
                        .build();
    }

    private static int groupsAMessage(int entries) {
        return Math.max(1, BLOCK_BYTES / Double.BYTES / entries);
    }

    public static ResultBlock decode(BlockProto message) {
        double[][] values = message.getPackedGroups() > 0
                ? PackedValues.unpack(message)
                : message.getValuesList().stream()
                        .map(entry -> PackedValues.valuesOf(entry.asReadOnlyByteBuffer()))
                        .toArray(double[][]::new);
        return message.getTrixelsCount() == 0
                ? new ResultBlock.Dense(message.getFirstGroup(), values)
                : new ResultBlock.Sparse(
                        Ints.toArray(message.getPeriodsList()), Longs.toArray(message.getTrixelsList()), values);
    }

    private static BlockProto slice(ResultBlock block, int from, int to, ResultCompression compression) {
        BlockProto.Builder message = BlockProto.newBuilder();
        switch (block) {
            case ResultBlock.Dense dense -> message.setFirstGroup(dense.firstGroup() + from);
            case ResultBlock.Sparse sparse -> {
                for (int group = from; group < to; group++) {
                    message.addPeriods(sparse.periods()[group]).addTrixels(sparse.trixels()[group]);
                }
            }
        }
        if (compression == ResultCompression.NONE) {
            for (double[] values : block.values()) {
                message.addValues(UnsafeByteOperations.unsafeWrap(PackedValues.bytesOf(values, from, to)));
            }
        } else {
            PackedValues.pack(block.values(), from, to, compression, message);
        }
        return message.build();
    }

    private static void encode(ResultAxis axis, LayoutProto.Axis.Builder message) {
        switch (axis) {
            case ResultAxis.Time time -> {
                LayoutProto.Time.Builder times =
                        time.isWholeIn(Calendar.HOUR_MILLIS) ? message.getTimeBuilder() : message.getInstantsBuilder();
                times.setCalendar(time.calendar().name())
                        .addAllStarts(Longs.asList(time.starts()))
                        .addAllBounds(Longs.asList(time.bounds()))
                        .setIsNoleap(time.isNoleap());
                time.end().ifPresent(times::setEnd);
            }
            case ResultAxis.Cycle cycle ->
                message.getCycleBuilder()
                        .setName(cycle.name())
                        .setFirst(cycle.first())
                        .setLength(cycle.length());
            case ResultAxis.Latitude latitude ->
                message.getLatitudeBuilder()
                        .addAllValues(Doubles.asList(latitude.degrees()))
                        .setWidth(latitude.width())
                        .addAllReaches(Ints.asList(latitude.reaches()));
            case ResultAxis.Longitude longitude ->
                message.getLongitudeBuilder()
                        .addAllValues(Doubles.asList(longitude.degrees()))
                        .setWidth(longitude.width())
                        .addAllReaches(Ints.asList(longitude.reaches()));
            case ResultAxis.Regions regions ->
                message.getRegionsBuilder().addAllNames(regions.names()).setSha256(regions.sha256());
            case ResultAxis.Values values ->
                message.getValuesBuilder()
                        .setName(values.name())
                        .addAllLabels(values.dimension().values())
                        .addAllTexts(values.dimension().texts())
                        .setUnits(values.dimension().units())
                        .setTimeKind(values.dimension().timeKind())
                        .addAllNames(values.names());
            case ResultAxis.Curvilinear cells ->
                message.getCurvilinearBuilder()
                        .setLength(cells.length())
                        .addAllLatitudes(Ints.asList(cells.latitudes()))
                        .addAllLongitudes(Ints.asList(cells.longitudes()));
            case ResultAxis.Trixels trixels -> message.setTrixelLevel(trixels.level());
            case ResultAxis.Cells _ -> message.setCells(true);
        }
    }

    private static ResultAxis decode(LayoutProto.Time time) {
        return new ResultAxis.Time(
                Calendar.valueOf(time.getCalendar()),
                Longs.toArray(time.getStartsList()),
                time.hasEnd() ? OptionalLong.of(time.getEnd()) : OptionalLong.empty(),
                Longs.toArray(time.getBoundsList()),
                time.getIsNoleap());
    }

    private static ResultAxis decode(LayoutProto.Axis axis) {
        return switch (axis.getKindCase()) {
            case TIME -> decode(axis.getTime());
            case INSTANTS -> decode(axis.getInstants());
            case VALUES ->
                new ResultAxis.Values(
                        new Variable.Dimension(
                                axis.getValues().getName(),
                                Doubles.asList(Doubles.toArray(axis.getValues().getLabelsList())),
                                axis.getValues().getUnits(),
                                List.copyOf(axis.getValues().getTextsList()),
                                axis.getValues().getTimeKind()),
                        List.copyOf(axis.getValues().getNamesList()));
            case CYCLE ->
                new ResultAxis.Cycle(
                        axis.getCycle().getName(),
                        axis.getCycle().getFirst(),
                        axis.getCycle().getLength());
            case LATITUDE ->
                new ResultAxis.Latitude(
                        Doubles.toArray(axis.getLatitude().getValuesList()),
                        axis.getLatitude().getWidth(),
                        Ints.toArray(axis.getLatitude().getReachesList()));
            case LONGITUDE ->
                new ResultAxis.Longitude(
                        Doubles.toArray(axis.getLongitude().getValuesList()),
                        axis.getLongitude().getWidth(),
                        Ints.toArray(axis.getLongitude().getReachesList()));
            case REGIONS ->
                new ResultAxis.Regions(
                        List.copyOf(axis.getRegions().getNamesList()),
                        axis.getRegions().getSha256());
            case CURVILINEAR ->
                new ResultAxis.Curvilinear(
                        axis.getCurvilinear().getLength(),
                        Ints.toArray(axis.getCurvilinear().getLatitudesList()),
                        Ints.toArray(axis.getCurvilinear().getLongitudesList()));
            case CELLS -> new ResultAxis.Cells();
            case TRIXEL_LEVEL -> new ResultAxis.Trixels(axis.getTrixelLevel());
            case KIND_NOT_SET -> throw new IllegalArgumentException("The result has an axis of an unknown kind");
        };
    }
}
