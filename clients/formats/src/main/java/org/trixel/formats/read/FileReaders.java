package org.trixel.formats.read;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.model.cells.CellSource;
import org.trixel.model.error.TrixelException;

/**
 * The entry point for reading scientists' files: opens a NetCDF, HDF5, Zarr or GRIB2 file as a {@link CellSource}, from
 * which an ingest reads cells. Every failure is a {@link TrixelException} that names the file and the remedy.
 *
 * <p>Each format's package presents a file as {@link ArrayFile arrays with attributes}, and only the package {@code cf}
 * interprets them. {@code docs/datasets.md} gives the rules.
 */
public final class FileReaders {
    /** The keys that {@code options} may have. */
    public static final List<String> OPTIONS = List.of(
            "latitude",
            "longitude",
            "time",
            "accumulation",
            "timeless",
            "swath",
            "leap-seconds",
            "packing",
            "ignore-levels",
            "variables");

    /** For each open file. It fills only where chunks are read in parts. */
    private static final long CACHE_BYTES = Runtime.getRuntime().maxMemory() / 5;

    private FileReaders() {}

    /** @param variables exactly those that the schema is to list, in order; empty for all that can be used */
    public static CellSource open(Path file, Map<String, String> options, List<String> variables) {
        return FileSource.open(file, ReadOptions.of(options), variables, CACHE_BYTES);
    }

    /** The reason for each variable, by its path, that {@link #open} passes over if none are named. */
    public static Map<String, String> leftOut(Path file, Map<String, String> options) {
        try (var source = FileSource.open(file, ReadOptions.of(options), List.of(), CACHE_BYTES)) {
            return source.cells().sources().leftOut();
        }
    }

    /** Says how {@link #open} would understand a file if no variables were named. */
    public static Inspection inspect(Path file, Map<String, String> options) {
        try (var source = FileSource.open(file, ReadOptions.of(options), List.of(), CACHE_BYTES)) {
            return source.errors().run(new FileInspector(source)::inspect);
        }
    }
}
