package org.trixel.cli.dataset;

import java.nio.file.Path;
import org.trixel.cli.command.AnsweringCommand;
import org.trixel.formats.read.FileReaders;
import org.trixel.formats.read.Inspection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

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
