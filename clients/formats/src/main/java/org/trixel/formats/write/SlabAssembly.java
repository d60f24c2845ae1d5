package org.trixel.formats.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultTable;

/**
 * Writes each chunk of a dense result's Zarr store as soon as its groups have come, whatever the others do. So only the
 * blocks of chunks that are incomplete wait, among the {@link EarlyBlocks}.
 */
final class SlabAssembly implements ResultAssembly {
    private final int[] shape;
    private final int[] slabShape;
    private final MissingGroups missing;
    private final EarlyBlocks early;
    private final ZarrWriter writer;

    /** Its groups are consecutive. */
    private record Slab(int[] origin, long first, long end) {}

    SlabAssembly(ResultTable table, EarlyBlocks early, Path path) throws IOException {
        shape = table.shape();
        slabShape = HyperslabWriter.slabShape(shape, table.entries().size());
        missing = new MissingGroups(table);
        this.early = early;
        writer = ZarrWriter.open(path, table);
    }

    @Override
    public void add(ResultBlock block) throws IOException {
        List<Slab> touched = new ArrayList<>();
        for (ResultBlock.Dense part : missing.take(block)) {
            for (long next = part.firstGroup(); next < MissingGroups.endOf(part); ) {
                if (touched.isEmpty() || next >= touched.getLast().end()) {
                    touched.add(slabOf(next));
                }
                long end = Math.min(touched.getLast().end(), MissingGroups.endOf(part));
                early.add(MissingGroups.slice(part, next, end));
                next = end;
            }
        }
        for (Slab slab : touched) {
            if (!missing.hasAny(slab.first(), slab.end())) {
                write(slab, block.values().length);
            }
        }
    }

    private Slab slabOf(long group) {
        int[] origin = new int[shape.length];
        long first = 0;
        long size = 1;
        long stride = 1;
        for (int dimension = shape.length - 1; dimension >= 0; dimension--) {
            int index = (int) (group / stride % shape[dimension]);
            origin[dimension] = index - index % slabShape[dimension];
            first += origin[dimension] * stride;
            size *= Math.min(slabShape[dimension], shape[dimension] - origin[dimension]);
            stride *= shape[dimension];
        }
        return new Slab(origin, first, first + size);
    }

    private void write(Slab slab, int entries) throws IOException {
        double[][] values = new double[entries][HyperslabWriter.size(slabShape)];
        for (int filled = 0; filled < slab.end() - slab.first(); ) {
            double[][] part = early.take(slab.first() + filled).orElseThrow();
            for (int entry = 0; entry < entries; entry++) {
                System.arraycopy(part[entry], 0, values[entry], filled, part[entry].length);
            }
            filled += part[0].length;
        }
        writer.writeSlab(slab.origin(), values);
    }

    @Override
    public void finish() {
        missing.checkNone();
        writer.finish();
    }

    @Override
    public void close() {
        writer.close();
    }
}
