package org.trixel.catalog.placement;

import java.time.Duration;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.SplitSettingsProto;

/**
 * The federation's settings for splitting hot tiles. They are in the catalog, so that every leader goes by the same.
 *
 * @param floorBytes no smaller tile is split for its size
 * @param floorLoad no tile is split for its load if recent scans at one site spent less processor time on it
 * @param interval between two looks for hot tiles
 */
public record SplitSettings(boolean isOn, long floorBytes, Duration floorLoad, Duration interval) {
    public static final SplitSettings DEFAULT =
            new SplitSettings(true, 256_000_000, Duration.ofSeconds(20), Duration.ofSeconds(30));

    /** Short of overflowing a count of nanoseconds. */
    private static final Duration MAX_TIME = Duration.ofDays(36_500);

    /** What is absent has its default. */
    public static SplitSettings of(SplitSettingsProto given) {
        SplitSettingsProto all = DEFAULT.encode().toBuilder().mergeFrom(given).build();
        return new SplitSettings(
                all.getOn(),
                all.getFloorBytes(),
                Duration.ofMillis(all.getFloorLoadMillis()),
                Duration.ofMillis(all.getIntervalMillis()));
    }

    public static void check(SplitSettingsProto given) {
        SplitSettings all = of(given);
        if (all.floorBytes <= 0 || !all.floorLoad.isPositive() || all.interval.toSeconds() < 1) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "The floors of splitting must be above 0, and its interval 1s or more.");
        }
        if (all.floorLoad.compareTo(MAX_TIME) > 0 || all.interval.compareTo(MAX_TIME) > 0) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "The times of splitting can be at most %dd.", MAX_TIME.toDays());
        }
    }

    public SplitSettingsProto encode() {
        return SplitSettingsProto.newBuilder()
                .setOn(isOn)
                .setFloorBytes(floorBytes)
                .setFloorLoadMillis(floorLoad.toMillis())
                .setIntervalMillis(interval.toMillis())
                .build();
    }
}
