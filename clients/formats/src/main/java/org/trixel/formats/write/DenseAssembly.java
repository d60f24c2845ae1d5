package org.trixel.formats.write;

import java.io.IOException;
import java.util.Optional;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultTable;

/**
 * A reorder buffer for a dense result, in a format that can only be appended to. A block that is next in row-major order
 * is written at once, and one that comes early waits among the {@link EarlyBlocks}.
 */
final class DenseAssembly implements ResultAssembly {
    private final MissingGroups missing;
    private final EarlyBlocks early;
    private final TableWriter writer;
    private long written;

    DenseAssembly(ResultTable table, EarlyBlocks early, TableWriter writer) {
        missing = new MissingGroups(table);
        this.early = early;
        this.writer = writer;
    }

    @Override
    public void add(ResultBlock block) throws IOException {
        for (ResultBlock.Dense part : missing.take(block)) {
            if (part.firstGroup() > written) {
                early.add(part);
                continue;
            }
            for (Optional<double[][]> next = Optional.of(part.values()); next.isPresent(); next = early.take(written)) {
                writer.append(next.get(), 0);
                written += next.get()[0].length;
            }
        }
    }

    @Override
    public void finish() throws IOException {
        missing.checkNone();
        writer.finish();
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
