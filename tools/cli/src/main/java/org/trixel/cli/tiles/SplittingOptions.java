package org.trixel.cli.tiles;

import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.SplitSettingsProto;
import picocli.CommandLine.Option;

/** The options that set when tiles are split automatically. An option that is left out keeps its present value. */
public final class SplittingOptions {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,6})\\s*([kmgt]?)b?");

    @Option(names = "--splitting", paramLabel = "on|off", description = "Whether hot tiles are split (default: on).")
    Optional<String> state = Optional.empty();

    @Option(
            names = "--split-floor",
            paramLabel = "SIZE",
            description = "No smaller tile is split for its size (default: 256MB).")
    Optional<String> floor = Optional.empty();

    @Option(
            names = "--split-floor-load",
            paramLabel = "T",
            description = "Nor for its load, if recent scans took less processor time (default: 20s).")
    Optional<Duration> floorLoad = Optional.empty();

    @Option(names = "--split-interval", paramLabel = "T", description = "Between checks for hot tiles (default: 30s).")
    Optional<Duration> interval = Optional.empty();

    /** Refuses bad options. */
    public SplitSettingsProto change() {
        SplitSettingsProto.Builder change = SplitSettingsProto.newBuilder();
        state.map(SplittingOptions::isOn).ifPresent(change::setOn);
        floor.map(SplittingOptions::bytes).ifPresent(change::setFloorBytes);
        floorLoad.map(Duration::toMillis).ifPresent(change::setFloorLoadMillis);
        interval.map(Duration::toMillis).ifPresent(change::setIntervalMillis);
        SplitSettings.check(change.build());
        return change.build();
    }

    private static boolean isOn(String word) {
        if (!word.matches("on|off")) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Splitting is 'on' or 'off', not '%s'.", word);
        }
        return word.equals("on");
    }

    private static long bytes(String text) {
        Matcher size = SIZE.matcher(text.toLowerCase(Locale.ROOT));
        if (!size.matches()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "'%s' is not a size, such as 500kB or 2GB.", text);
        }
        int thousands = size.group(2).isEmpty() ? 0 : 1 + "kmgt".indexOf(size.group(2));
        return Long.parseLong(size.group(1)) * (long) Math.pow(1000, thousands);
    }
}
