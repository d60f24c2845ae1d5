package org.trixel.cli.dataset;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.IngestReport;
import org.trixel.client.Namesakes;
import org.trixel.formats.read.FileReaders;
import org.trixel.formats.read.reading.Reading;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code trixel ingest}: where an ingest begins. It gives {@code TrixelClient.ingest} a way to open each file with
 * {@link FileReaders}, using the reader options that were stored with the dataset and any given here. The client sends the cells, and all
 * files are committed together as one version.
 */
@Command(
        name = "ingest",
        description = {
            "Stores files as one version, wholly or not at all.",
            "Steps or granules that the dataset already has are replaced, so it is safe to repeat."
        })
public final class IngestCommand extends NamedDatasetCommand {
    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FILE",
            description = "With the dataset's grid and variables.")
    List<Path> files;

    @Option(names = "--replace", description = "Replaces a granule of the same name even if their times do not meet.")
    boolean replace;

    @Mixin
    ReaderOptions reader;

    /** By file, since an ingest that starts again reads them again. */
    private final Map<Path, Long> outOfRange = new ConcurrentHashMap<>();

    /** The {@link IngestReport}, and how many values were made missing for lying outside their valid range. */
    record IngestAnswer(long version, long cells, long dropped, long replaced, long outOfRange) {}

    @Override
    public void run() {
        // A mistyped last name should not cost the upload of all the files before it.
        for (Path file : files) {
            if (!Files.isReadable(file)) {
                throw new TrixelException(ErrorCode.BAD_FILE, "%s does not exist, or may not be read.", file);
            }
        }
        List<Function<Dataset, CellSource>> sources =
                files.stream().map(this::opener).toList();
        IngestReport report = request(
                "Ingesting " + HumanFormat.count(files.size(), "file") + " into " + name,
                (client, progress) ->
                        client.ingest(name, sources, replace ? Namesakes.REPLACE : Namesakes.REFUSE, progress));
        long outside = outOfRange.values().stream().mapToLong(Long::longValue).sum();
        terminal()
                .answer(
                        new IngestAnswer(
                                report.version(), report.cells(), report.dropped(), report.replaced(), outside),
                        () -> describe(report, outside));
    }

    private String describe(IngestReport report, long outside) {
        StringBuilder text = new StringBuilder("Saved %s in %s as version %d"
                .formatted(HumanFormat.count(report.cells(), "cell"), name, report.version()));
        if (report.replaced() > 0) {
            text.append("; replaced %s that it had already"
                    .formatted(
                            report.replaced() == 1
                                    ? "1 step or granule"
                                    : HumanFormat.count(report.replaced()) + " steps or granules"));
        }
        if (report.dropped() > 0) {
            text.append("; dropped %s that lack a time or position, or repeat others"
                    .formatted(HumanFormat.count(report.dropped(), "cell")));
        }
        if (outside > 0) {
            text.append(
                    "; stored %s outside the valid range as missing".formatted(HumanFormat.count(outside, "value")));
        }
        return text.append('.').toString();
    }

    private Function<Dataset, CellSource> opener(Path file) {
        Reading given = reader.toReading();
        return dataset -> FileReaders.open(file, dataset, given, count -> outOfRange.put(file, count));
    }
}
