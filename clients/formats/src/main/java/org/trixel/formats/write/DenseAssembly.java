package org.trixel.formats.write;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultDimension;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultTable;

/**
 * A reorder buffer for a result whose axes are all known in advance, which is any result not grouped by trixel. A block
 * that is next in row-major order is written at once. A block that comes early waits in a scratch file of its own, so
 * the heap holds only one block at a time. Groups that arrive twice are written once.
 */
final class DenseAssembly implements ResultAssembly {
    private final Path scratch;
    private final int entries;
    private final long groupCount;
    private final TableWriter writer;
    /** The length of each waiting block, by its first group. */
    private final TreeMap<Long, Integer> waiting = new TreeMap<>();

    private long written;

    DenseAssembly(ResultLayout layout, Path scratch, Opener opener) throws IOException {
        List<ResultDimension> dimensions = dimensionsOf(layout);
        this.scratch = scratch;
        this.entries = layout.entries().size();
        this.groupCount = ResultTable.groupCount(dimensions);
        this.writer = opener.open(dimensions);
    }

    @Override
    public void add(ResultBlock block) throws IOException {
        long first = checkFits(block, entries, groupCount);
        int length = block.values()[0].length;
        if (first <= written) {
            write(first, block.values());
            writeWaiting();
        } else if (length > waiting.getOrDefault(first, 0)) {
            save(first, block.values());
            waiting.put(first, length);
        }
    }

    @Override
    public void finish() throws IOException {
        checkState(written == groupCount, "Group %s of the result's %s never came", written, groupCount);
        writer.finish();
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }

    static List<ResultDimension> dimensionsOf(ResultLayout layout) {
        return layout.axes().stream().map(ResultDimension::of).toList();
    }

    /** Returns the block's first group. */
    static long checkFits(ResultBlock block, int entries, long groupCount) {
        long first = ((ResultBlock.Dense) block).firstGroup();
        int length = block.values()[0].length;
        checkArgument(
                block.values().length == entries && first >= 0 && first + length <= groupCount,
                "A block of %s groups from %s does not fit the result",
                length,
                first);
        return first;
    }

    private void write(long first, double[][] values) throws IOException {
        if (first + values[0].length > written) {
            writer.append(values, (int) (written - first));
            written = first + values[0].length;
        }
    }

    private void writeWaiting() throws IOException {
        while (!waiting.isEmpty() && waiting.firstKey() <= written) {
            Map.Entry<Long, Integer> block = waiting.pollFirstEntry();
            write(block.getKey(), load(block.getKey(), block.getValue()));
        }
    }

    private void save(long first, double[][] values) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(values[0].length * Double.BYTES);
        try (OutputStream file = Files.newOutputStream(fileOf(first))) {
            for (double[] entry : values) {
                bytes.asDoubleBuffer().put(entry);
                file.write(bytes.array());
            }
        }
    }

    private double[][] load(long first, int length) throws IOException {
        double[][] values = new double[entries][length];
        try (InputStream file = Files.newInputStream(fileOf(first), StandardOpenOption.DELETE_ON_CLOSE)) {
            for (double[] entry : values) {
                ByteBuffer.wrap(file.readNBytes(length * Double.BYTES))
                        .asDoubleBuffer()
                        .get(entry);
            }
        }
        return values;
    }

    private Path fileOf(long first) {
        return scratch.resolve("block-" + first);
    }
}
