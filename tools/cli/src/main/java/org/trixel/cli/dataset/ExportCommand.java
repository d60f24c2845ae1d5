package org.trixel.cli.dataset;

import java.nio.file.Path;
import java.util.List;
import org.trixel.cli.command.SnapshotOption;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.ExportReport;
import org.trixel.formats.write.ExportFolder;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.CellWindow;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trixel export}: writes a dataset's cells at one snapshot as NetCDF files, which ingest again to the same cells. */
@Command(name = "export", description = "Writes a dataset's cells as NetCDF files.")
public final class ExportCommand extends NamedDatasetCommand {
    @Option(
            names = {"-o", "--output"},
            paramLabel = "FOLDER",
            required = true,
            description = "Is made if need be. The files appear only when all are whole.")
    Path folder;

    @Option(
            names = "--time",
            arity = "2",
            paramLabel = "START END",
            hideParamSyntax = true,
            description = "The cells from START, and before END: ISO 8601 in the dataset's calendar.")
    List<String> time = List.of();

    @Option(
            names = "--region",
            arity = "4",
            paramLabel = "S N W E",
            hideParamSyntax = true,
            description = "The cells whose centres lie there, as for a job's region.")
    List<Double> region = List.of();

    @Mixin
    SnapshotOption snapshot;

    record Exported(List<String> files, long cells, long snapshot, String snapshotId, List<String> leftFromEarlier) {
        String warning() {
            return leftFromEarlier.isEmpty()
                    ? ""
                    : "\nThese files are of an earlier export, and may have cells that this snapshot lacks. Remove them unless you want both:\n"
                            + String.join("\n", leftFromEarlier);
        }
    }

    @Override
    public void run() {
        if (time.size() > 2 || region.size() > 4) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Give --time and --region at most once each.");
        }
        CellWindow atAllTimes = new CellWindow(
                TimeRange.ALWAYS, region.isEmpty() ? Box.WORLD : new Box(edge(0), edge(1), edge(2), edge(3)));
        Exported exported = request("Exporting " + name, (client, progress) -> {
            CellWindow window = time.isEmpty() ? atAllTimes : atAllTimes.during(range(time, client));
            try (ExportFolder files = ExportFolder.create(folder)) {
                ExportReport report = client.export(name, window, snapshot.get(), files, progress);
                return new Exported(
                        files.files().stream().map(Path::toString).toList(),
                        report.cells(),
                        report.snapshot().version(),
                        report.snapshot().toString(),
                        files.leftFromEarlier(name).stream().map(Path::toString).toList());
            }
        });
        terminal()
                .answer(
                        exported,
                        () -> "Wrote %s as %s in %s, at snapshot %s.%s"
                                .formatted(
                                        HumanFormat.count(exported.cells(), "cell"),
                                        HumanFormat.count(exported.files().size(), "file"),
                                        folder,
                                        exported.snapshotId(),
                                        exported.warning()));
    }

    /** What is no angle becomes one that no region may have. */
    private int edge(int index) {
        return Math.abs(region.get(index)) <= 360 ? Microdegrees.round(region.get(index)) : Integer.MAX_VALUE;
    }
}
