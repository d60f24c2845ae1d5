package org.trixel.cli.job;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.cli.command.SnapshotOption;
import org.trixel.client.JobText;
import org.trixel.job.JobSpec;
import org.trixel.job.region.RegionFile;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.SnapshotName;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * The arguments that name a job's file and, optionally, the snapshot that it reads. It reads the job's text, and the
 * GeoJSON file of regions if the job names one, since nodes cannot see the user's files.
 */
final class JobOptions {
    private static final int MAX_BYTES = RegionFile.MAX_TEXT;

    @Parameters(paramLabel = "JOB.yaml", description = "The job, in YAML or JSON.")
    Path file;

    @Mixin
    SnapshotOption snapshot;

    Optional<SnapshotName> snapshot() {
        return snapshot.get();
    }

    JobText read() {
        String text = read(file);
        return new JobText(
                text,
                JobSpec.parse(text)
                        .regionsFile()
                        .map(this::findRegions)
                        .map(JobOptions::read)
                        .orElse(""));
    }

    private Path findRegions(String name) {
        try {
            return Stream.of(file.resolveSibling(name), Path.of(name))
                    .filter(Files::exists)
                    .findFirst()
                    .orElseThrow(() -> new TrixelException(
                            ErrorCode.BAD_JOB,
                            "The regions file '%s' is neither beside %s nor in the working directory.",
                            name,
                            file));
        } catch (InvalidPathException e) {
            throw new TrixelException(ErrorCode.BAD_JOB, "'regions' does not name a file: %s.", e.getReason());
        }
    }

    private static String read(Path path) {
        try (InputStream input = Files.newInputStream(path)) {
            byte[] bytes = input.readNBytes(MAX_BYTES + 1);
            if (bytes.length > MAX_BYTES) {
                throw new TrixelException(
                        ErrorCode.BAD_JOB,
                        "%s is too large: a job or its regions may have %d MiB.",
                        path,
                        MAX_BYTES >> 20);
            }
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new TrixelException(ErrorCode.BAD_JOB, "%s is not text in UTF-8.", path);
        } catch (IOException e) {
            throw new TrixelException(
                            ErrorCode.BAD_JOB, "Cannot read %s. Check that it is a file, and may be read.", path)
                    .causedBy(e);
        }
    }
}
