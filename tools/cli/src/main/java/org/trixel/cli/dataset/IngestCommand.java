package org.trixel.cli.dataset;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.trixel.cli.archive.ArchiveLoad;
import org.trixel.cli.archive.ArchiveReader;
import org.trixel.cli.archive.ArchiveReport;
import org.trixel.cli.archive.FileListing;
import org.trixel.cli.archive.FileListing.Listed;
import org.trixel.cli.archive.IngestedFiles;
import org.trixel.cli.mosaic.Mosaic;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.cli.terminal.ProgressLine;
import org.trixel.client.IngestReport;
import org.trixel.client.Namesakes;
import org.trixel.client.TrixelClient;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.IExitCodeGenerator;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code trixel ingest}: where an ingest begins. It gives {@code TrixelClient.ingest} a way to open each file, using the
 * dataset's reading and any options given here. More than a few files go through an {@link ArchiveLoad}.
 */
@Command(
        name = "ingest",
        description = {
            "Stores files as one version, wholly or not at all; or an archive a part at a time, with --incremental.",
            "Steps or granules that the dataset already has are replaced, so it is safe to repeat."
        })
public final class IngestCommand extends NamedDatasetCommand implements IExitCodeGenerator {
    /** So few are sent at once, without a wait for the dataset's newest definition. */
    private static final int FEW_FILES = 16;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FILE",
            description = "With the dataset's grid and variables; or a folder of such, or a wildcard in quotes.")
    List<Path> arguments;

    @Option(names = "--replace", description = "Replaces a granule of the same name even if their times do not meet.")
    boolean replace;

    /**
     * Lets a load of hours survive an interruption or a bad file, and makes a repeat take seconds. Off because jobs then
     * see a part of the files. Give it for an archive (journal/decisions/loading-archives.md).
     */
    @Option(
            names = "--incremental",
            description =
                    "Commits as it goes, skips the files that it has stored and that have not changed, and lists those that it refuses.")
    boolean incremental;

    @Option(
            names = "--commit-every",
            paramLabel = "T",
            defaultValue = "60s",
            description = "With --incremental, about how often to commit (default: ${DEFAULT-VALUE}).")
    Duration commitEvery;

    /**
     * Admits archives whose files overlap, as restarted runs do; there is no gain to measure. Off because a stray copy
     * could then replace a step unnoticed (journal/decisions/loading-archives.md).
     */
    @Option(
            names = "--keep-last",
            description = "Takes a step that several files have from the last of them, in order of name.")
    boolean keepLast;

    /**
     * Admits files that each have a part of a timeless grid; there is no gain to measure. Off because one such file, given by
     * mistake, would replace the whole dataset (journal/decisions/mosaics.md).
     */
    @Option(
            names = "--mosaic",
            description = "Each file has a rectangle of a timeless grid. Together they replace all of it.")
    boolean mosaic;

    @Mixin
    ReaderOptions options;

    private int exitStatus;

    /** For files that are all named, and all stored. */
    record IngestAnswer(
            long version, long cells, long dropped, long replaced, long outOfRange, long storedBytes, long fileBytes) {}

    @Override
    public void run() {
        List<Listed> files = FileListing.of(arguments);
        ArchiveReader reader =
                new ArchiveReader(files.stream().map(Listed::path).toList(), options.toReading());
        boolean isPlain = !incremental && !keepLast && files.stream().allMatch(Listed::isNamed);
        ArchiveReport report = mosaic
                ? ingestMosaic()
                : isPlain && files.size() <= FEW_FILES ? ingestFew(reader) : ingestMany(files, reader);
        reader.warnings().forEach(warning -> terminal().note("Warning: " + warning));
        if (report.refused().isEmpty()) {
            var plain = new IngestAnswer(
                    report.version(),
                    report.cells(),
                    report.dropped(),
                    report.replaced(),
                    report.outOfRange(),
                    report.storedBytes(),
                    report.fileBytes());
            terminal().answer(isPlain ? plain : report, () -> describe(report));
        } else {
            String message = "Refused %s, as listed. Run the same command again once they are mended."
                    .formatted(HumanFormat.count(report.refused().size(), "file"));
            exitStatus = terminal()
                    .failInPart(
                            report,
                            () -> describe(report),
                            report.refused().getFirst().code(),
                            message);
        }
    }

    @Override
    public int getExitCode() {
        return exitStatus;
    }

    private ArchiveReport ingestFew(ArchiveReader reader) {
        // A mistyped last name should not cost the upload of all the files before it.
        for (Path file : arguments) {
            if (!Files.isReadable(file)) {
                throw new TrixelException(ErrorCode.BAD_FILE, "%s does not exist, or may not be read.", file);
            }
        }
        List<Function<Dataset, CellSource>> sources = arguments.stream()
                .<Function<Dataset, CellSource>>map(file -> dataset -> reader.open(file, dataset))
                .toList();
        IngestReport report = request(
                "Ingesting " + HumanFormat.count(sources.size(), "file") + " into " + name,
                (client, progress) -> client.ingest(name, sources, namesakes(), progress));
        return reader.report(report, arguments, List.of());
    }

    private ArchiveReport ingestMosaic() {
        if (incremental || keepLast) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A mosaic is stored whole. Leave out --incremental and --keep-last.");
        }
        Mosaic.Tiles tiles = Mosaic.Tiles.of(arguments);
        List<Path> files = tiles.files();
        List<Mosaic> opened = new CopyOnWriteArrayList<>();
        Function<Dataset, CellSource> whole = dataset -> {
            Mosaic source = new Mosaic(dataset, files, options.toReading());
            opened.add(source);
            return source;
        };
        IngestReport report = request(
                "Ingesting " + HumanFormat.count(files.size(), "file") + " into " + name,
                (client, progress) -> client.ingest(name, List.of(whole), namesakes(), progress));
        opened.getLast().warnings().forEach(warning -> terminal().note("Warning: " + warning));
        return ArchiveReport.of(report, opened.getLast().outOfRange(), files, tiles.strays());
    }

    private ArchiveReport ingestMany(List<Listed> files, ArchiveReader reader) {
        try (TrixelClient client = connect();
                var line = new ProgressLine(terminal(), "Checking " + HumanFormat.count(files.size(), "file"))) {
            var load = new ArchiveLoad(
                    client,
                    name,
                    reader,
                    namesakes(),
                    keepLast ? ArchiveLoad.Repeats.KEEP_LAST : ArchiveLoad.Repeats.REFUSE,
                    line::show);
            return incremental
                    ? load.incrementally(
                            files, new IngestedFiles(IngestedFiles.usualPath(name, System.getenv())), commitEvery)
                    : load.atOnce(files);
        }
    }

    private Namesakes namesakes() {
        return replace ? Namesakes.REPLACE : Namesakes.REFUSE;
    }

    private String describe(ArchiveReport report) {
        List<String> lines = new ArrayList<>();
        report.refused()
                .forEach(refusal -> lines.add(
                        "Refused: " + (refusal.message().contains(refusal.file()) ? "" : refusal.file() + ": ")
                                + refusal.message()));
        report.strays().forEach(file -> lines.add("Passed over %s, which holds no data.".formatted(file)));
        report.superseded()
                .forEach(file ->
                        lines.add("Left out %s, since later files have all its steps or granules.".formatted(file)));
        if (report.skipped() > 0) {
            lines.add("Skipped %s that %s has already.".formatted(HumanFormat.count(report.skipped(), "file"), name));
        }
        lines.add(report.files() == 0 ? "Saved nothing new." : describeSaved(report));
        return String.join("\n", lines);
    }

    private String describeSaved(ArchiveReport report) {
        String cells = HumanFormat.count(report.cells(), "cell");
        StringBuilder text = new StringBuilder(
                incremental
                        ? "Saved %s from %s in %s, up to version %d"
                                .formatted(cells, HumanFormat.count(report.files(), "file"), name, report.version())
                        : "Saved %s in %s as version %d".formatted(cells, name, report.version()));
        if (report.replaced() > 0) {
            text.append("; replaced %s that it had already"
                    .formatted(
                            report.replaced() == 1
                                    ? "1 step or granule"
                                    : HumanFormat.count(report.replaced()) + " steps or granules"));
        }
        if (report.dropped() > 0) {
            text.append("; dropped %s that lack a time or position, repeat others, or lie in empty steps"
                    .formatted(HumanFormat.count(report.dropped(), "cell")));
        }
        if (report.outOfRange() > 0) {
            text.append("; stored %s outside the valid range as missing"
                    .formatted(HumanFormat.count(report.outOfRange(), "value")));
        }
        text.append('.');
        if (report.storedBytes() > 0 && report.fileBytes() > 0) {
            text.append(String.format(
                    Locale.ROOT,
                    " One copy takes %s, or %.2f of the files' size.",
                    HumanFormat.bytes(report.storedBytes()),
                    (double) report.storedBytes() / report.fileBytes()));
        }
        return text.toString();
    }
}
