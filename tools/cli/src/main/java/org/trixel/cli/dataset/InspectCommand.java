package org.trixel.cli.dataset;

import java.nio.file.Path;
import org.trixel.cli.command.AnsweringCommand;
import org.trixel.formats.read.FileReaders;
import org.trixel.formats.read.Inspection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * {@code trixel inspect}: says how {@link FileReaders} would understand a file's positions, times and variables. It
 * needs no federation, so a user can try {@link ReaderOptions} before creating a dataset.
 */
@Command(name = "inspect", description = "Says how a file would be understood. Needs no federation.")
public final class InspectCommand extends AnsweringCommand {
    @Parameters(paramLabel = "FILE", description = "NetCDF, HDF5, Zarr or GRIB2.")
    Path file;

    @Mixin
    ReaderOptions reader;

    @Override
    public void run() {
        Inspection inspection = FileReaders.inspect(file, reader.toMap());
        terminal().answer(inspection, inspection::describe);
    }
}
