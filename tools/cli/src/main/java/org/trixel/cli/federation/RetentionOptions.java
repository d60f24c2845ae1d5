package org.trixel.cli.federation;

import java.time.Duration;
import java.util.Optional;
import org.trixel.model.time.RetentionPolicy;
import picocli.CommandLine.Option;

/**
 * The options that set a {@link RetentionPolicy}: how long superseded versions and confirmed jobs are kept. An option
 * that is left out keeps its present value.
 */
final class RetentionOptions {
    @Option(
            names = "--keep-versions",
            paramLabel = "T",
            description = "How long a version can be read after the next was made (at first: 7d).")
    Optional<Duration> versions = Optional.empty();

    @Option(
            names = "--keep-jobs",
            paramLabel = "T",
            description = "How long a job can be fetched after it was confirmed (at first: 1d).")
    Optional<Duration> jobs = Optional.empty();

    boolean isGiven() {
        return versions.isPresent() || jobs.isPresent();
    }

    RetentionPolicy applyTo(RetentionPolicy base) {
        return base.with(versions, jobs);
    }
}
