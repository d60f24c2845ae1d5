package org.trixel.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import org.trixel.bench.catalog.CatalogBenchmark;
import org.trixel.bench.catalog.CatalogReport;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trixel bench catalog}: runs the {@link CatalogBenchmark}. */
@Command(
        name = "catalog",
        description = "Fills a catalog with an archive's metadata, then times planning and a new node's start.")
final class CatalogBenchCommand extends StagedCommand {
    /** With fewer, the whole log would still be kept, and the new node would copy no state. */
    private static final long MIN_INGESTS = 20_000;

    @Option(names = "--ingests", paramLabel = "N", description = "Splits and jobs scale with it (default: 3000000).")
    long ingests = 3_000_000;

    @Option(names = "--dir", paramLabel = "D", description = "Where to work (default: bench-output).")
    Path dir = Path.of("bench-output");

    @Option(names = "--keep", description = "Leaves the catalog in D, for the next run to use.")
    boolean keep;

    @Override
    boolean perform() throws IOException {
        if (ingests < MIN_INGESTS) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "--ingests must be at least %d.", MIN_INGESTS);
        }
        CatalogReport report = new CatalogBenchmark(dir, ingests, keep).run(terminal()::note);
        terminal().answer(report, report::describe);
        return true;
    }
}
