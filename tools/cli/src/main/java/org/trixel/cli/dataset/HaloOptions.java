package org.trixel.cli.dataset;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.trixel.mesh.Distance;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Option;

/**
 * The options that set a dataset's halo: how far from a driving cell, in space and in time, a job may look into that
 * dataset. {@code dataset create} and {@code dataset alter} share them.
 */
final class HaloOptions {
    /** More than once round the Earth. */
    private static final int MAX_KILOMETRES = 50_000;

    @Option(
            names = "--halo-km",
            paramLabel = "R",
            description = "How far from a driving cell a job may look into this dataset (at first 0).")
    Optional<Double> kilometres = Optional.empty();

    @Option(names = "--halo-time", paramLabel = "T", description = "And how far in time (at first 1h).")
    Optional<Duration> time = Optional.empty();

    /**
     * Lets joins reach far with no exchange between nodes; the time saved was not measured. Off because a mistyped
     * 5,000 km stores each cell 30 times, for good. Give it once the refusal's estimate is what was meant, and the
     * disks have room (journal/decisions/halo-limits.md).
     */
    @Option(names = "--force", description = "Accept a halo that stores each cell more than eight times over.")
    boolean force;

    boolean isGiven() {
        return kilometres.isPresent() || time.isPresent();
    }

    OptionalLong millimetres() {
        if (kilometres.filter(km -> !(km >= 0 && km <= MAX_KILOMETRES)).isPresent()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "--halo-km must lie between 0 and %d, not %s.",
                    MAX_KILOMETRES,
                    kilometres.get());
        }
        return kilometres.stream().mapToLong(Distance::ofKilometres).findAny();
    }

    OptionalLong millis() {
        return time.stream().mapToLong(Duration::toMillis).findAny();
    }

    Halo orDefault() {
        return new Halo(millimetres().orElse(Halo.DEFAULT.millimetres()), millis().orElse(Halo.DEFAULT.millis()));
    }
}
