package org.trixel.formats.read.cf;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;

/**
 * An index of a file's arrays by path. It resolves the references that CF attributes such as {@code coordinates} and
 * {@code bounds} make to other arrays, searching from the nearest group upwards, and also the names that a user types.
 */
final class ArrayDirectory {
    private final Map<String, FileArray> byPath = new LinkedHashMap<>();
    private final Set<String> bounds = new HashSet<>();
    private final Supplier<Set<String>> referredTo = Suppliers.memoize(this::findReferredTo);

    ArrayDirectory(List<FileArray> arrays) {
        for (FileArray array : arrays) {
            byPath.merge(
                    "/" + array.path(),
                    array,
                    (first, _) ->
                            first.refused("the file has several arrays of that name. Give each a name of its own"));
        }
        for (FileArray array : arrays) {
            for (String attribute : List.of("bounds", "climatology")) {
                seenFrom(array, array.attributes().text(attribute)).ifPresent(found -> bounds.add(found.path()));
            }
        }
    }

    Collection<FileArray> all() {
        return byPath.values();
    }

    boolean isBounds(FileArray array) {
        return bounds.contains(array.path());
    }

    /** Whether any of CF's attributes that link arrays names it. */
    boolean isReferredTo(FileArray array) {
        return isBounds(array) || referredTo.get().contains(array.path());
    }

    private Set<String> findReferredTo() {
        var links = List.of("coordinates", "grid_mapping", "formula_terms", "ancillary_variables", "cell_measures");
        return all().stream()
                .flatMap(array -> links.stream()
                        .flatMap(link -> Stream.of(array.attributes().text(link).split("[\\s,:]+")))
                        .flatMap(name -> seenFrom(array, name).stream()))
                .map(FileArray::path)
                .collect(Collectors.toSet());
    }

    /** What a name in one array's attribute means: a path, or the nearest such array in its group or those above. */
    Optional<FileArray> seenFrom(FileArray from, String name) {
        if (name.startsWith("/")) {
            return Optional.ofNullable(byPath.get(name));
        }
        String relative = name.replaceFirst("^(\\.\\.?/)+", "");
        String group = from.group();
        for (int up = 0; name.startsWith("../", 3 * up); up++) {
            group = parentOf(group);
        }
        for (; !group.isEmpty(); group = parentOf(group)) {
            FileArray found = byPath.get(group + relative);
            if (found != null) {
                return Optional.of(found);
            }
        }
        return Optional.empty();
    }

    /** Those that a variable names in its {@code coordinates} attribute. */
    Stream<FileArray> listedBy(FileArray variable) {
        return namesListedBy(variable).flatMap(name -> seenFrom(variable, name).stream());
    }

    /** Those that a group's {@code coordinates} attribute names, where xarray puts any that no variable lists. */
    Stream<FileArray> listedIn(ArrayAttributes group, FileArray variable) {
        return listedBy(variable.with(group));
    }

    /** The names in a variable's {@code coordinates} attribute that mean no array. */
    Stream<String> absentFromListOf(FileArray variable) {
        return namesListedBy(variable).filter(name -> seenFrom(variable, name).isEmpty());
    }

    private static Stream<String> namesListedBy(FileArray variable) {
        return Arrays.stream(variable.attributes().text("coordinates").split("[\\s,]+"));
    }

    /** Whether any variable {@link #lists} it. */
    boolean isListed(FileArray coordinate) {
        return all().stream().anyMatch(variable -> lists(variable, coordinate));
    }

    /** How many auxiliary coordinates along just these dimensions declare themselves as some variable's time. */
    long listedTimesAlong(List<ArrayDimension> dimensions) {
        return all().stream()
                .filter(array -> array.dimensions().equals(dimensions) && !array.isAxis())
                .filter(array -> CoordinateRole.standardName(array).equals("time") && isListed(array))
                .count();
    }

    boolean lists(FileArray variable, FileArray coordinate) {
        return listedBy(variable).anyMatch(coordinate::isSameAs);
    }

    /** What a user's name may mean: the array with that path, or else all with that last part. */
    List<FileArray> named(String name) {
        if (name.contains("/")) {
            return Stream.ofNullable(byPath.get(name.startsWith("/") ? name : "/" + name))
                    .toList();
        }
        return all().stream().filter(array -> array.name().equals(name)).toList();
    }

    /** The coordinate variable of one of an array's dimensions. */
    Optional<FileArray> axisOf(FileArray array, ArrayDimension dimension) {
        return seenFrom(array, dimension.name())
                .filter(axis -> axis.dimensions().equals(List.of(dimension)));
    }

    Stream<FileArray> axesOf(FileArray array) {
        return array.dimensions().stream().flatMap(dimension -> axisOf(array, dimension).stream());
    }

    /** For messages. */
    static String list(Collection<FileArray> arrays) {
        int shown = 12;
        String first = arrays.stream().limit(shown).map(FileArray::path).collect(Collectors.joining(", "));
        return arrays.size() <= shown ? first : first + " and %d more".formatted(arrays.size() - shown);
    }

    /** How many groups, from the root down, the two arrays have in common. */
    static long sharedDepth(FileArray one, FileArray other) {
        return Strings.commonPrefix(one.group(), other.group())
                .chars()
                .filter(letter -> letter == '/')
                .count();
    }

    /** The innermost group that holds them all. */
    static String groupOfAll(List<FileArray> arrays) {
        String shared = arrays.stream()
                .map(FileArray::group)
                .reduce(Strings::commonPrefix)
                .orElse("/");
        return shared.substring(0, shared.lastIndexOf('/') + 1);
    }

    /** Empty for the root. */
    static String parentOf(String group) {
        return group.substring(0, group.lastIndexOf('/', group.length() - 2) + 1);
    }
}
