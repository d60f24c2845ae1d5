package org.trixel.formats.read;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.trixel.formats.read.cf.CoordinateHints;
import org.trixel.formats.read.cf.PackingChoice;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Durations;

/**
 * The user's options for reading a file, parsed and validated from the strings that {@link FileReaders} is given. They
 * are hints about coordinates, the choice of a packing and, for GRIB, the length of accumulation to read.
 *
 * @param paths of those variables that the user named with their groups, which a schema does not keep
 */
record ReadOptions(CoordinateHints hints, PackingChoice packing, Optional<Duration> accumulation, List<String> paths) {

    static ReadOptions of(Map<String, String> options) {
        for (String key : options.keySet()) {
            if (!FileReaders.OPTIONS.contains(key)) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "There is no reader option '%s'. Use one of %s.",
                        key,
                        String.join(", ", FileReaders.OPTIONS));
            }
        }
        Function<String, Optional<String>> option =
                key -> Optional.ofNullable(options.get(key)).map(String::strip);
        List<String> time = option.apply("time")
                .map(names -> List.of(names.split("\\s*,\\s*")))
                .orElse(List.of());
        boolean timeless = choice(options, "timeless", "true", "false").orElse(false);
        if (timeless && !time.isEmpty()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Options 'time' and 'timeless' contradict. Give one.");
        }
        boolean swath = choice(options, "swath", "true", "false").orElse(false);
        if (timeless && swath) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Options 'swath' and 'timeless' contradict. Give one.");
        }
        boolean datedByAttributes = time.equals(List.of("attributes"));
        return new ReadOptions(
                new CoordinateHints(
                        option.apply("latitude"),
                        option.apply("longitude"),
                        datedByAttributes ? List.of() : time,
                        datedByAttributes,
                        timeless,
                        swath,
                        choice(options, "leap-seconds", "counted", "ignored"),
                        choice(options, "ignore-levels", "true", "false").orElse(false)),
                option.apply("packing").map(PackingChoice::parse).orElse(PackingChoice.NONE),
                option.apply("accumulation").map(Durations::parse),
                option.apply("variables")
                        .map(paths -> List.of(paths.split(",")))
                        .orElse(List.of()));
    }

    List<String> pathsOf(List<String> variables) {
        return variables.stream()
                .map(name -> paths.stream()
                        .filter(path -> path.endsWith("/" + name))
                        .findFirst()
                        .orElse(name))
                .toList();
    }

    private static Optional<Boolean> choice(Map<String, String> options, String key, String yes, String no) {
        Optional<String> given = Optional.ofNullable(options.get(key));
        if (given.isPresent() && !List.of(yes, no).contains(given.get())) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Option '%s' is '%s'. Write %s or %s.", key, given.get(), yes, no);
        }
        return given.map(yes::equals);
    }
}
