package org.trixel.formats.read.cf;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.trixel.formats.read.array.Dimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.Unreadable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The variables to read from a file, which all share one {@link Frame}.
 *
 * @param leftOut the reason for each other variable, by its path; coordinates are not listed
 */
record Selection(Frame frame, List<FileArray> variables, Map<String, String> leftOut) {
    private static final int MOST_LAYERS = 1 << 16;
    private static final int REASONS_SHOWN = 4;

    /** Timed variables come before timeless ones, and then the frame that has the most. */
    static Selection ofAllUsable(Directory directory, FrameFinder finder) {
        var leftOut = new TreeMap<String, String>();
        var byFrame = new LinkedHashMap<String, Selection>();
        for (FileArray array : directory.all()) {
            try {
                if (!finder.isCoordinate(array)) {
                    Frame frame = usableFrame(array, directory, finder);
                    byFrame.computeIfAbsent(frame.describe(), _ -> new Selection(frame, new ArrayList<>(), leftOut))
                            .variables
                            .add(array);
                }
            } catch (Unreadable e) {
                leftOut.put(array.path(), e.getMessage());
            }
        }
        List<Selection> rivals = List.copyOf(byFrame.values());
        Selection main = mainOf(rivals, leftOut);
        for (Selection rival : rivals) {
            if (rival != main) {
                String reason = "it lies along %s; it can be a dataset of its own".formatted(rival.frame.describe());
                rival.variables.forEach(array -> leftOut.put(array.path(), reason));
            }
        }
        main.noteUnusedPositions(directory, finder);
        return main.withoutNamesakes();
    }

    private void noteUnusedPositions(Directory directory, FrameFinder finder) {
        for (FileArray array : directory.all()) {
            if (array != frame.latitude() && array != frame.longitude() && finder.onlyClaimsToBePosition(array)) {
                leftOut.put(array.path(), "its attributes mark it as a position; to store it, name it in --variables");
            }
        }
    }

    static Selection of(List<String> names, Directory directory, FrameFinder finder) {
        List<FileArray> variables =
                names.stream().map(name -> named(name, directory, finder)).toList();
        if (variables.stream().map(FileArray::name).distinct().count() < variables.size()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A variable is named twice in %s. Name each once.", names);
        }
        Frame frame = finder.frameOf(variables.getFirst());
        for (FileArray variable : variables) {
            String other = finder.frameOf(variable).describe();
            if (!other.equals(frame.describe())) {
                throw new Unreadable(
                        "%s lies along %s, but %s along %s. Put them in separate datasets",
                        variables.getFirst().path(), frame.describe(), variable.path(), other);
            }
        }
        return new Selection(frame, variables, Map.of());
    }

    private static FileArray named(String name, Directory directory, FrameFinder finder) {
        var usable = new ArrayList<FileArray>();
        var reasons = new TreeMap<String, String>();
        for (FileArray array : directory.named(name)) {
            try {
                usableFrame(array, directory, finder);
                usable.add(array);
            } catch (Unreadable e) {
                reasons.put(array.path(), e.getMessage());
            }
        }
        if (usable.size() > 1) {
            throw new Unreadable(
                    "'%s' could be any of %s. Choose their group with the options 'latitude' and 'longitude'",
                    name, Directory.list(usable));
        }
        if (usable.isEmpty() && reasons.isEmpty()) {
            throw new AbsentVariable(
                    name,
                    Directory.list(directory.all().stream()
                            .filter(array -> !finder.isCoordinate(array))
                            .toList()));
        }
        return usable.stream().findFirst().orElseThrow(() -> new Unreadable("%s", summary(reasons)));
    }

    private static Frame usableFrame(FileArray array, Directory directory, FrameFinder finder) {
        if (!array.holdsNumbers()) {
            throw new Unreadable("%s", FileArray.Opaque.NOT_NUMBERS.reason());
        }
        if (array.content() instanceof FileArray.Opaque(String reason)) {
            throw new Unreadable("%s", reason);
        }
        if (array.attributes().has("sample_dimension") || array.attributes().has("instance_dimension")) {
            throw new Unreadable("it indexes a ragged array. Give each observation its own position and time");
        }
        if (Set.copyOf(array.dimensions()).size() < array.dimensions().size()) {
            throw new Unreadable("it has one dimension twice");
        }
        Frame frame = finder.frameOf(array);
        double layers = frame.furtherDimensionsOf(array).stream()
                .mapToDouble(Dimension::length)
                .reduce(1, (a, b) -> a * b);
        if (layers < 1 || layers > MOST_LAYERS) {
            throw new Unreadable("it has %.0f values for each cell, and may have 1 to %d", layers, MOST_LAYERS);
        }
        Accumulations.checkNotRunningTotals(array, frame, directory);
        var _ = new ValueDecoder(array);
        return frame;
    }

    private static Selection mainOf(List<Selection> rivals, Map<String, String> leftOut) {
        if (rivals.isEmpty()) {
            throw new Unreadable(
                    "it has no variable that can be used%s", leftOut.isEmpty() ? "" : ". " + summary(leftOut));
        }
        Comparator<Selection> order = Comparator.<Selection, Boolean>comparing(
                        rival -> rival.frame.clock().isEmpty())
                .thenComparing(rival -> -rival.variables.size());
        List<Selection> sorted = rivals.stream().sorted(order).toList();
        if (sorted.size() > 1 && order.compare(sorted.get(0), sorted.get(1)) == 0) {
            throw new Unreadable(
                    "its variables have different coordinates: %s. Choose some with --variables",
                    sorted.stream()
                            .limit(REASONS_SHOWN)
                            .map(rival -> Directory.list(rival.variables) + " along " + rival.frame.describe())
                            .collect(Collectors.joining("; ")));
        }
        return sorted.getFirst();
    }

    /** A dataset knows a variable by the last part of its path alone. */
    private Selection withoutNamesakes() {
        Map<String, List<FileArray>> byName = variables.stream().collect(Collectors.groupingBy(FileArray::name));
        for (FileArray variable : variables) {
            if (byName.get(variable.name()).size() > 1) {
                leftOut.put(variable.path(), "a variable in another group has the same name");
            }
        }
        variables.removeIf(variable -> leftOut.containsKey(variable.path()));
        if (variables.isEmpty()) {
            throw new Unreadable("%s", summary(leftOut));
        }
        return this;
    }

    private static String summary(Map<String, String> reasons) {
        var pathsByReason = new LinkedHashMap<String, List<String>>();
        reasons.forEach((path, reason) ->
                pathsByReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(path));
        return pathsByReason.entrySet().stream()
                .sorted(Comparator.comparing(entry -> -entry.getValue().size()))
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
