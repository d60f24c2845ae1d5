package org.trixel.client;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.time.TimeRange;

/** A view of those steps of a source that lie in a range of times. Closing it leaves the source open. */
final class StepRange extends ForwardingSource {
    private final int[] indexes;
    private final List<IngestUnit> units;

    StepRange(CellSource source, TimeRange times) {
        super(source);
        List<IngestUnit> all = source.units();
        indexes = IntStream.range(0, all.size())
                .filter(unit -> !(all.get(unit) instanceof IngestUnit.Step step) || times.contains(step.time()))
                .toArray();
        units = Arrays.stream(indexes).mapToObj(all::get).toList();
    }

    @Override
    public List<IngestUnit> units() {
        return units;
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        return super.read(indexes[unit], layer, firstRow, rowCount);
    }

    @Override
    public void close() {}
}
