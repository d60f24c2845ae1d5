package org.trixel.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Consumer;
import org.trixel.model.result.Axis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.time.Calendar;
import org.trixel.protocol.v1.BlockProto;
import org.trixel.protocol.v1.LayoutProto;

/** Converts results to messages and back. */
public final class ResultWire {
    /** Small enough for flow control to bound what a slow client holds up, large enough to cost little. */
    private static final int BLOCK_BYTES = 512 << 10;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private ResultWire() {}

    public static LayoutProto encode(ResultLayout layout) {
        LayoutProto.Builder message =
                LayoutProto.newBuilder().setJobText(layout.jobText()).setSnapshot(layout.snapshot());
        layout.axes().forEach(axis -> encode(axis, message.addAxesBuilder()));
        for (ResultLayout.Entry entry : layout.entries()) {
            message.addEntriesBuilder()
                    .setName(entry.name())
                    .setExpression(entry.expression())
                    .setUnits(entry.units())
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
                        entry.getUnits(),
                        entry.getIsCount(),
                        entry.getWhenEmpty()))
                .toList();
        List<Axis> axes = message.getAxesList().stream().map(ResultWire::decode).toList();
        return new ResultLayout(axes, entries, message.getJobText(), message.getSnapshot());
    }

    /** Gives the block as a series of small messages. */
    public static void encode(ResultBlock block, Consumer<BlockProto> messages) {
        int groups = block.values()[0].length;
        int stride = Math.max(1, BLOCK_BYTES / Double.BYTES / block.values().length);
        for (int from = 0; from < groups; from += stride) {
            messages.accept(slice(block, from, Math.min(groups, from + stride)));
        }
    }

    public static ResultBlock decode(BlockProto message) {
        double[][] values = new double[message.getValuesCount()][];
        for (int entry = 0; entry < values.length; entry++) {
            values[entry] = unpack(message.getValues(entry), message.getGroups());
        }
        return message.getTrixelsCount() == 0
                ? new ResultBlock.Dense(message.getFirstGroup(), values)
                : new ResultBlock.Sparse(
                        Ints.toArray(message.getPeriodsList()), Longs.toArray(message.getTrixelsList()), values);
    }

    private static BlockProto slice(ResultBlock block, int from, int to) {
        BlockProto.Builder message = BlockProto.newBuilder();
        switch (block) {
            case ResultBlock.Dense dense -> message.setFirstGroup(dense.firstGroup() + from);
            case ResultBlock.Sparse sparse -> {
                for (int group = from; group < to; group++) {
                    message.addPeriods(sparse.periods()[group]).addTrixels(sparse.trixels()[group]);
                }
            }
        }
        for (double[] values : block.values()) {
            message.addValues(pack(values, from, to));
        }
        return message.setGroups(to - from).build();
    }

    /** Counts, and extremes of float32 values, have short mantissas. */
    private static ByteString pack(double[] values, int from, int to) {
        long used = 0;
        for (int i = from; i < to; i++) {
            used |= Double.doubleToRawLongBits(values[i]);
        }
        int dropped = Math.min(Double.BYTES - 1, Long.numberOfTrailingZeros(used) / Byte.SIZE);
        int width = Double.BYTES - dropped;
        byte[] bytes = new byte[width * (to - from) + dropped];
        for (int i = 0; i < to - from; i++) {
            LONGS.set(bytes, width * i, Double.doubleToRawLongBits(values[from + i]) >>> Byte.SIZE * dropped);
        }
        return UnsafeByteOperations.unsafeWrap(bytes, 0, width * (to - from));
    }

    private static double[] unpack(ByteString packed, int groups) {
        int width = groups > 0 ? packed.size() / groups : 0;
        checkArgument(width >= 1 && width <= Double.BYTES && width * groups == packed.size(), "A block is malformed");
        double[] values = new double[groups];
        if (width == Double.BYTES) {
            packed.asReadOnlyByteBuffer()
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asDoubleBuffer()
                    .get(values);
            return values;
        }
        byte[] padded = new byte[packed.size() + Double.BYTES];
        packed.copyTo(padded, 0);
        for (int i = 0; i < groups; i++) {
            values[i] =
                    Double.longBitsToDouble((long) LONGS.get(padded, width * i) << Byte.SIZE * (Double.BYTES - width));
        }
        return values;
    }

    private static void encode(Axis axis, LayoutProto.Axis.Builder message) {
        switch (axis) {
            case Axis.Time time ->
                message.getTimeBuilder().setCalendar(time.calendar().name()).addAllStarts(Longs.asList(time.starts()));
            case Axis.Cycle cycle ->
                message.getCycleBuilder()
                        .setName(cycle.name())
                        .setFirst(cycle.first())
                        .setLength(cycle.length());
            case Axis.Latitude latitude ->
                message.getLatitudeBuilder().addAllValues(Doubles.asList(latitude.degrees()));
            case Axis.Longitude longitude ->
                message.getLongitudeBuilder().addAllValues(Doubles.asList(longitude.degrees()));
            case Axis.Regions regions -> message.getRegionsBuilder().addAllNames(regions.names());
            case Axis.Trixels trixels -> message.setTrixelLevel(trixels.level());
        }
    }

    private static Axis decode(LayoutProto.Axis axis) {
        return switch (axis.getKindCase()) {
            case TIME ->
                new Axis.Time(
                        Calendar.valueOf(axis.getTime().getCalendar()),
                        Longs.toArray(axis.getTime().getStartsList()));
            case CYCLE ->
                new Axis.Cycle(
                        axis.getCycle().getName(),
                        axis.getCycle().getFirst(),
                        axis.getCycle().getLength());
            case LATITUDE ->
                new Axis.Latitude(Doubles.toArray(axis.getLatitude().getValuesList()));
            case LONGITUDE ->
                new Axis.Longitude(Doubles.toArray(axis.getLongitude().getValuesList()));
            case REGIONS -> new Axis.Regions(List.copyOf(axis.getRegions().getNamesList()));
            case TRIXEL_LEVEL -> new Axis.Trixels(axis.getTrixelLevel());
            case KIND_NOT_SET -> throw new IllegalArgumentException("The result has an axis of an unknown kind");
        };
    }
}
