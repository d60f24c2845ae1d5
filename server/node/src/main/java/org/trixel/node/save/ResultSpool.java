package org.trixel.node.save;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.DoubleBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.trixel.job.Stage;
import org.trixel.job.group.Grouping;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.piece.cut.ScratchSpace;

/**
 * A job's result in a scratch file, entry by entry. Its blocks come in any order and perhaps twice, and an ingest then
 * reads it step by step, as the cells of a {@link Stage}.
 */
final class ResultSpool implements CellSource {
    /** The scratch space allows for several ingests of two files each. A result of the largest size needs this many shares. */
    private static final int SCRATCH_SHARES = 4;

    private final Stage stage;

    /** For each unit, its number among the stage's steps. */
    private final int[] steps;

    private volatile Schema schema;
    private final FileChannel file;
    private final CheckedValues checked;
    private final long groups;
    private final AtomicLong reads = new AtomicLong();
    private Optional<ResultAxis.Curvilinear> cells = Optional.empty();

    ResultSpool(Stage stage, ScratchSpace scratch) {
        this.stage = stage;
        steps = IntStream.range(0, stage.stepCount()).filter(stage::exists).toArray();
        schema = stage.dataset().schema();
        groups = stage.job().grouping().count();
        long bytes = stage.job().resultBytes(Long.MAX_VALUE);
        if (bytes > SCRATCH_SHARES * scratch.maxFileBytes()) {
            throw new TrixelException(
                    ErrorCode.DISK_FULL,
                    "The node has no room for the result's %,d bytes. Save a shorter range at a time.",
                    bytes);
        }
        try {
            file = scratch.newFile();
            checked = new CheckedValues(file);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** Takes a curvilinear result's positions from its layout. */
    void locate(ResultLayout layout) {
        if (!layout.axes().isEmpty() && layout.axes().getLast() instanceof ResultAxis.Curvilinear axis) {
            cells = Optional.of(axis);
        }
    }

    void add(ResultBlock.Dense block) {
        try {
            for (int entry = 0; entry < block.values().length; entry++) {
                checked.write(placeOf(entry, block.firstGroup()), block.values()[entry]);
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** A count that grows while the result is read. */
    long reads() {
        return reads.get();
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        reads.incrementAndGet();
        Stage.Field field = stage.fieldOf(layer, steps[unit]);
        Grouping grouping = stage.job().grouping();
        long map = ((long) field.period() * grouping.by().count() + field.category())
                * grouping.space().count();
        long start = placeOf(field.entry(), map + field.region() + (long) firstRow * columns());
        double[] values = new double[rowCount * columns()];
        DoubleBuffer inGroupOrder;
        try {
            inGroupOrder = checked.read(start, values.length);
        } catch (IOException e) {
            throw failure(e);
        }

        int shift = stage.grid().firstGroupColumn();
        for (int row = 0; row < values.length; row += columns()) {
            inGroupOrder.get(values, row + columns() - shift, shift).get(values, row, columns() - shift);
        }
        return new LayerValues.Doubles(values, Packing.NONE);
    }

    @Override
    public String name() {
        return "The job's result";
    }

    @Override
    public Schema schema() {
        return schema;
    }

    /** A dataset that an earlier release saved keeps the marks that it has. */
    void describeAs(Schema stored) {
        schema = stored;
    }

    @Override
    public List<IngestUnit> units() {
        return Lists.transform(Ints.asList(steps), stage::step);
    }

    @Override
    public int rows() {
        return stage.grid().grid().rows();
    }

    @Override
    public int columns() {
        return stage.grid().grid().columns();
    }

    @Override
    public int chunkRows(int layer) {
        return 1;
    }

    @Override
    public CellPositions positions(int firstRow, int rowCount) {
        int from = firstRow * columns();
        int to = from + rowCount * columns();
        return new CellPositions(
                Arrays.copyOfRange(cells.orElseThrow().latitudes(), from, to),
                Arrays.copyOfRange(cells.orElseThrow().longitudes(), from, to),
                new long[0]);
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private long placeOf(int entry, long group) {
        return entry * groups + group;
    }

    /** Another node's disk may do better. */
    private static TrixelException failure(IOException cause) {
        return cause instanceof ClosedChannelException
                ? TrixelException.interrupted()
                : new TrixelException(ErrorCode.DISK_FULL, "The node cannot keep the result on its disk: %s.", cause)
                        .causedBy(cause);
    }
}
