package org.trixel.cli.dataset;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingFile;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that fill in a reading from a sample file: the {@link ReaderOptions}, and those that no ingest may change. */
final class SampleOptions {
    @Option(names = "--variables", paramLabel = "NAME", split = ",", description = "Default: all that `inspect` lists.")
    List<String> variables = List.of();

    @Option(
            names = "--reading",
            paramLabel = "FILE",
            description = "A reading, as `inspect --write-reading` drafts it. Other options override its entries.")
    Optional<Path> file = Optional.empty();

    @Option(
            names = "--positions",
            paramLabel = "fixed|moving",
            description = "Whether positions that run along time are a grid's or a swath's.")
    Optional<String> positions = Optional.empty();

    @Option(
            names = "--repeated",
            paramLabel = "none|CELLS",
            description =
                    "Keep the cells that repeat others' positions and values; or drop those that a question names.")
    Optional<String> repeated = Optional.empty();

    @Option(names = "--gaps", paramLabel = "real", description = "The gaps between all the cells' bounds are meant.")
    Optional<String> gaps = Optional.empty();

    @Option(
            names = "--restart",
            paramLabel = "T|never|falls",
            description =
                    "When running totals start again: after each period, such as 1d or month; never; or where one falls.")
    Optional<String> restart = Optional.empty();

    @Mixin
    ReaderOptions reader;

    Reading toReading() {
        if (variables.contains("") || Set.copyOf(variables).size() < variables.size()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "--variables must name each variable once, not %s.", variables);
        }
        Map<String, String> options = reader.toReading().toMap();
        if (!variables.isEmpty()) {
            options.put("variables", String.join(",", variables));
        }
        positions.ifPresent(value -> options.put("positions", value));
        restart.ifPresent(value -> options.put("restart", value));
        gaps.ifPresent(value -> options.put("gaps", value));
        repeated.ifPresent(value -> options.put("repeated", value));
        return Reading.of(options).over(file.map(ReadingFile::read).orElse(Reading.EMPTY));
    }
}
