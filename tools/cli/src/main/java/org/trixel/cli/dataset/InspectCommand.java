package org.trixel.cli.dataset;

import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.trixel.cli.command.AnsweringCommand;
import org.trixel.formats.read.FileReaders;
import org.trixel.formats.read.Inspection;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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
    SampleOptions reader;

    @Option(
            names = "--write-reading",
            paramLabel = "DRAFT",
            description = "Write a draft of the file's reading, with its doubts, to edit and give to --reading.")
    Optional<Path> draftFile = Optional.empty();

    @Override
    public void run() {
        Reading given = reader.toReading();
        if (draftFile.isPresent()) {
            ReadingDraft draft = FileReaders.draft(file, given);
            ReadingFile.write(draft, draftFile.get());
            terminal().note("Wrote a draft of the reading to %s.".formatted(draftFile.get()));
            if (!draft.doubts().isEmpty()) {
                terminal()
                        .answer(
                                Map.of("doubts", draft.doubts()),
                                () -> "Check: " + String.join(".\nCheck: ", draft.doubts()) + ".");
                return;
            }
        }
        Inspection inspection = FileReaders.inspect(file, given.toMap());
        terminal().answer(inspection, inspection::describe);
    }
}
