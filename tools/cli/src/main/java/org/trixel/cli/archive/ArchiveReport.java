package org.trixel.cli.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.client.IngestReport;
import org.trixel.model.error.ErrorCode;

/**
 * What a load of files did. It is printed as JSON as it is, so the names of its components are part of the command's output.
 *
 * @param version the last that it made; or, if it made none, the newest
 * @param outOfRange how many values were made missing for lying outside their valid range
 * @param storedBytes of one copy
 * @param fileBytes of the files that it stored, whole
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
        long storedBytes,
        long fileBytes,
        long files,
        long skipped,
        List<String> superseded,
        List<String> strays,
        List<Refusal> refused) {
    public record Refusal(String file, ErrorCode code, String message) {}

    public static ArchiveReport of(
            IngestReport ingest, long outOfRange, Collection<Path> files, Collection<Path> strays) {
        return new ArchiveReport(
                ingest.version(),
                ingest.cells(),
                ingest.dropped(),
                ingest.replaced(),
                outOfRange,
                ingest.storedBytes(),
                files.stream().mapToLong(ArchiveReport::bytesOf).sum(),
                files.size(),
                0,
                List.of(),
                namesOf(strays),
                List.of());
    }

    /** A Zarr store is a folder. The ingest has been committed, so a file that has gone since counts as empty. */
    private static long bytesOf(Path file) {
        try (Stream<Path> parts = Files.walk(file, FileVisitOption.FOLLOW_LINKS)) {
            return parts.filter(Files::isRegularFile)
                    .mapToLong(part -> part.toFile().length())
                    .sum();
        } catch (IOException | UncheckedIOException _) {
            return 0;
        }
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
                storedBytes,
                fileBytes,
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
