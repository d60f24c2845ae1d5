package org.trixel.formats.read.cf;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The variables to read from a file, which all share one {@link CoordinateFrame}. They are either the variables that
 * the user named or, by default, the largest set that share their coordinates.
 *
 * @param leftOut the reason for each other variable, by its path; coordinates are not listed
 */
record VariableSelection(CoordinateFrame frame, List<FileArray> variables, Map<String, String> leftOut) {
    private static final int MAX_LAYERS = 1 << 16;
    private static final int REASONS_SHOWN = 4;

    /** Timed variables come before timeless ones, and then the frame that has the most. */
    static VariableSelection ofAllUsable(ArrayDirectory directory, CoordinateFinder finder) {
        var leftOut = new TreeMap<String, String>();
        var byFrame = new LinkedHashMap<String, VariableSelection>();
        for (FileArray array : directory.all()) {
            try {
                if (!finder.isCoordinate(array)) {
                    CoordinateFrame frame = usableFrame(array, finder);
                    byFrame.computeIfAbsent(
                                    frame.describe(), _ -> new VariableSelection(frame, new ArrayList<>(), leftOut))
                            .variables
                            .add(array);
                }
            } catch (UnreadableFile e) {
                leftOut.put(array.path(), e.getMessage());
            }
        }
        List<VariableSelection> rivals = List.copyOf(byFrame.values());
        VariableSelection main = mainOf(rivals, leftOut);
        for (VariableSelection rival : rivals) {
            if (!rival.frame.describe().equals(main.frame.describe())) {
                String reason = "it lies along %s; it can be a dataset of its own".formatted(rival.frame.describe());
                rival.variables.forEach(array -> leftOut.put(array.path(), reason));
            }
        }
        main.noteUnusedPositions(directory, finder);
        return main.withoutNamesakes();
    }

    private void noteUnusedPositions(ArrayDirectory directory, CoordinateFinder finder) {
        for (FileArray array : directory.all()) {
            if (!frame.isPosition(array) && finder.onlyClaimsToBePosition(array)) {
                leftOut.put(array.path(), "its attributes mark it as a position; to store it, name it in --variables");
            }
        }
    }

    static VariableSelection of(List<String> names, ArrayDirectory directory, CoordinateFinder finder) {
        List<FileArray> variables =
                names.stream().map(name -> named(name, directory, finder)).toList();
        if (variables.stream().map(FileArray::name).distinct().count() < variables.size()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A variable is named twice in %s. Name each once.", names);
        }
        CoordinateFrame frame = finder.frameOf(variables.getFirst());
        for (FileArray variable : variables) {
            String other = finder.frameOf(variable).describe();
            if (!other.equals(frame.describe())) {
                throw new UnreadableFile(
                        "%s lies along %s, but %s along %s. Put them in separate datasets",
                        variables.getFirst().path(), frame.describe(), variable.path(), other);
            }
        }
        return new VariableSelection(frame, variables, Map.of());
    }

    private static FileArray named(String name, ArrayDirectory directory, CoordinateFinder finder) {
        var usable = new ArrayList<FileArray>();
        var reasons = new TreeMap<String, String>();
        for (FileArray array : directory.named(name)) {
            try {
                usableFrame(array, finder);
                usable.add(array);
            } catch (UnreadableFile e) {
                reasons.put(array.path(), e.getMessage());
            }
        }
        // One that cannot be used may still be the one that is meant.
        List<FileArray> rivals = usable.size() != 1
                ? usable
                : directory.named(name).stream()
                        .filter(array -> liesAlong(finder.frameOf(usable.getFirst()), array, finder))
                        .toList();
        if (rivals.size() > 1) {
            throw new UnreadableFile(
                    "'%s' could be any of %s. Choose their group with the options 'latitude' and 'longitude', or create the"
                            + " dataset with one of those paths in --variables",
                    name, ArrayDirectory.list(rivals));
        }
        if (usable.isEmpty() && reasons.isEmpty()) {
            throw new AbsentVariable(
                    name,
                    ArrayDirectory.list(directory.all().stream()
                            .filter(array -> !finder.isCoordinate(array))
                            .toList()));
        }
        return usable.stream().findFirst().orElseThrow(() -> new UnreadableFile("%s", summary(reasons)));
    }

    private static boolean liesAlong(CoordinateFrame frame, FileArray array, CoordinateFinder finder) {
        try {
            return finder.frameOf(array).describe().equals(frame.describe());
        } catch (UnreadableFile _) {
            return false;
        }
    }

    private static CoordinateFrame usableFrame(FileArray array, CoordinateFinder finder) {
        if (!array.holdsNumbers()) {
            throw new UnreadableFile("%s", FileArray.Opaque.NOT_NUMBERS.reason());
        }
        if (array.content() instanceof FileArray.Opaque(String reason)) {
            throw new UnreadableFile("%s", reason);
        }
        if (array.attributes().has("sample_dimension") || array.attributes().has("instance_dimension")) {
            throw new UnreadableFile("it only indexes a ragged array");
        }
        if (Set.copyOf(array.dimensions()).size() < array.dimensions().size()) {
            throw new UnreadableFile("it has one dimension twice");
        }
        CoordinateFrame frame = finder.frameOf(array);
        double layers = frame.furtherDimensionsOf(array).stream()
                .mapToDouble(ArrayDimension::length)
                .reduce(1, (a, b) -> a * b);
        if (layers < 1 || layers > MAX_LAYERS) {
            throw new UnreadableFile("it has %.0f values for each cell, and may have 1 to %d", layers, MAX_LAYERS);
        }

        var _ = new ValueDecoder(array);
        return frame;
    }

    private static VariableSelection mainOf(List<VariableSelection> rivals, Map<String, String> leftOut) {
        if (rivals.isEmpty()) {
            throw new UnreadableFile(
                    "it has no variable that can be used%s", leftOut.isEmpty() ? "" : ". " + summary(leftOut));
        }
        Comparator<VariableSelection> order = Comparator.<VariableSelection, Boolean>comparing(
                        rival -> rival.frame.time().isEmpty())
                .thenComparingInt(rival -> -rival.variables.size())
                // Such as O3 before O3-APriori, which has the same fields.
                .thenComparing(rival -> HdfEosSwaths.nameOf(rival.frame.latitude()));
        List<VariableSelection> sorted = rivals.stream().sorted(order).toList();
        if (sorted.size() > 1 && order.compare(sorted.get(0), sorted.get(1)) == 0) {
            throw new UnreadableFile(
                    "its variables have different coordinates: %s. Choose some with --variables",
                    sorted.stream()
                            .limit(REASONS_SHOWN)
                            .map(rival -> ArrayDirectory.list(rival.variables) + " along " + rival.frame.describe())
                            .collect(Collectors.joining("; ")));
        }
        return sorted.getFirst();
    }

    /** A dataset knows a variable by the last part of its path alone. */
    private VariableSelection withoutNamesakes() {
        Map<String, List<FileArray>> byName = variables.stream().collect(Collectors.groupingBy(FileArray::name));
        for (FileArray variable : variables) {
            if (requireNonNull(byName.get(variable.name())).size() > 1) {
                leftOut.put(variable.path(), "a variable in another group has the same name");
            }
        }
        variables.removeIf(variable -> leftOut.containsKey(variable.path()));
        if (variables.isEmpty()) {
            throw new UnreadableFile("%s", summary(leftOut));
        }
        return this;
    }

    private static String summary(Map<String, String> reasons) {
        var pathsByReason = new LinkedHashMap<String, List<String>>();
        reasons.forEach((path, reason) ->
                pathsByReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(path));
        return pathsByReason.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
                .limit(REASONS_SHOWN)
                .map(entry -> {
                    int others = entry.getValue().size() - 1;
                    return entry.getValue().getFirst()
                            + (others > 0 ? " (and " + others + " more): " : ": ")
                            + entry.getKey();
                })
                .collect(Collectors.joining(". "));
    }
}
