package org.trixel.formats.write;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultDimension;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultTable;

/** Writes each block of a dense result straight to its place in a NetCDF file, and checks that every group came. */
final class InPlaceAssembly implements ResultAssembly {
    private final NetcdfWriter writer;
    private final int entries;
    private final long groupCount;
    private final RangeSet<Long> missing = TreeRangeSet.create();

    InPlaceAssembly(ResultLayout layout, Path path) throws IOException {
        List<ResultDimension> dimensions = DenseAssembly.dimensionsOf(layout);
        entries = layout.entries().size();
        groupCount = ResultTable.groupCount(dimensions);
        missing.add(Range.closedOpen(0L, groupCount));
        writer = NetcdfWriter.open(path, new ResultTable(layout, dimensions));
    }

    @Override
    public void add(ResultBlock block) throws IOException {
        long first = DenseAssembly.checkFits(block, entries, groupCount);
        writer.writeAt(first, block.values(), 0);
        missing.remove(Range.closedOpen(first, first + block.values()[0].length));
    }

    @Override
    public void finish() throws IOException {
        if (!missing.isEmpty()) {
            throw new IllegalStateException("Group %s of the result's %s never came"
                    .formatted(missing.span().lowerEndpoint(), groupCount));
        }
        writer.finish();
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
