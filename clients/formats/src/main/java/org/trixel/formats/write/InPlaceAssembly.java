package org.trixel.formats.write;

import java.io.IOException;
import java.nio.file.Path;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultTable;

/** Writes each block of a dense result straight to its place in a NetCDF file, and checks that every group came. */
final class InPlaceAssembly implements ResultAssembly {
    private final NetcdfWriter writer;
    private final MissingGroups missing;

    InPlaceAssembly(ResultTable table, Path path) throws IOException {
        missing = new MissingGroups(table);
        writer = NetcdfWriter.open(path, table);
    }

    @Override
    public void add(ResultBlock block) throws IOException {
        for (ResultBlock.Dense part : missing.take(block)) {
            writer.writeAt(part.firstGroup(), part.values(), 0);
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
