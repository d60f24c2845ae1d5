package org.trixel.formats.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultTable;

/**
 * The formats in which a result can be saved, chosen by the ending of the file's name. Each opens its own
 * {@link TableWriter}.
 */
enum ResultFormat {
    NETCDF,
    ZARR,
    CSV;

    static ResultFormat of(Path path) {
        String name = String.valueOf(path.getFileName()).toLowerCase(Locale.ROOT);
        return switch (name.substring(Math.max(0, name.lastIndexOf('.')))) {
            case ".nc", ".nc4", ".cdf", ".netcdf" -> NETCDF;
            case ".zarr" -> ZARR;
            case ".csv" -> CSV;
            default ->
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "The name '%s' does not say which format to write. End it in .nc, .zarr or .csv.",
                        path);
        };
    }

    TableWriter open(Path path, ResultTable table) throws IOException {
        return switch (this) {
            case NETCDF -> NetcdfWriter.open(path, table);
            case ZARR -> ZarrWriter.open(path, table);
            case CSV -> CsvWriter.open(path, table);
        };
    }
}
