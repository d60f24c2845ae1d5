package org.trixel.formats.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Arrays;
import java.util.List;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultTable;

/** The groups of a dense result that have yet to come. Blocks come in any order, and may repeat or overlap. */
final class MissingGroups {
    private final int entries;
    private final long groupCount;
    private final RangeSet<Long> missing = TreeRangeSet.create();

    MissingGroups(ResultTable table) {
        entries = table.entries().size();
        groupCount = ResultTable.groupCount(table.dimensions());
        missing.add(Range.closedOpen(0L, groupCount));
    }

    /** Returns the parts of the block that had not come before, in order. */
    List<ResultBlock.Dense> take(ResultBlock block) {
        ResultBlock.Dense dense = (ResultBlock.Dense) block;
        long first = dense.firstGroup();
        checkArgument(
                block.values().length == entries && first >= 0 && endOf(dense) <= groupCount,
                "A block of %s groups from %s does not fit the result",
                block.values()[0].length,
                first);
        Range<Long> groups = Range.closedOpen(first, endOf(dense));
        List<ResultBlock.Dense> news = missing.subRangeSet(groups).asRanges().stream()
                .map(part -> slice(dense, part.lowerEndpoint(), part.upperEndpoint()))
                .toList();
        missing.remove(groups);
        return news;
    }

    boolean hasAny(long first, long end) {
        return missing.intersects(Range.closedOpen(first, end));
    }

    void checkNone() {
        if (!missing.isEmpty()) {
            throw new IllegalStateException("Group %s of the result's %s never came"
                    .formatted(missing.span().lowerEndpoint(), groupCount));
        }
    }

    static long endOf(ResultBlock.Dense block) {
        return block.firstGroup() + block.values()[0].length;
    }

    static ResultBlock.Dense slice(ResultBlock.Dense block, long first, long end) {
        int from = (int) (first - block.firstGroup());
        int to = (int) (end - block.firstGroup());
        return to - from == block.values()[0].length
                ? block
                : new ResultBlock.Dense(
                        first,
                        Arrays.stream(block.values())
                                .map(entry -> Arrays.copyOfRange(entry, from, to))
                                .toArray(double[][]::new));
    }
}
