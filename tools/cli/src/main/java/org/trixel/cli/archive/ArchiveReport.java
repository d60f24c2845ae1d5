package org.trixel.cli.archive;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import org.trixel.client.IngestReport;
import org.trixel.model.error.ErrorCode;

/**
 * What a load of files did. It is printed as JSON as it is, so the names of its components are part of the command's output.
 *
 * @param version the last that it made; or, if it made none, the newest
 * @param outOfRange how many values were made missing for lying outside their valid range
 * @param files how many it stored
 * @param skipped how many were stored already
 * @param superseded the files all of whose units were taken from later ones
 * @param strays the files in its folders that hold no data, which it passed over
 */
public record ArchiveReport(
        long version,
        long cells,
        long dropped,
        long replaced,
        long outOfRange,
        long files,
        long skipped,
        List<String> superseded,
        List<String> strays,
        List<Refusal> refused) {
    public record Refusal(String file, ErrorCode code, String message) {}

    public static ArchiveReport of(IngestReport ingest, long outOfRange, int files, Collection<Path> strays) {
        return new ArchiveReport(
                ingest.version(),
                ingest.cells(),
                ingest.dropped(),
                ingest.replaced(),
                outOfRange,
                files,
                0,
                List.of(),
                namesOf(strays),
                List.of());
    }

    private static List<String> namesOf(Collection<Path> files) {
        return files.stream().map(Path::toString).toList();
    }

    ArchiveReport with(ArchiveSurvey.Verdicts verdicts) {
        return new ArchiveReport(
                version,
                cells,
                dropped,
                replaced,
                outOfRange,
                files,
                verdicts.skipped().size(),
                namesOf(verdicts.superseded()),
                strays,
                verdicts.refused().entrySet().stream()
                        .map(each -> new Refusal(
                                each.getKey().toString(),
                                each.getValue().code(),
                                String.valueOf(each.getValue().getMessage())))
                        .toList());
    }
}
