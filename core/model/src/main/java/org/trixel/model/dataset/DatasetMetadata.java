package org.trixel.model.dataset;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What the file that a dataset was created from says of itself, kept for people to read. No cell depends on it, and no
 * later file is compared with it. An attribute's value is text, a number, or a list of numbers; the maps keep their
 * order.
 *
 * @param attributes the file's own, such as its title
 * @param variables each variable's, such as its long name and flag meanings; and, under {@link #COORDINATE} and a
 *     dimension's name, how the file labelled that
 * @param box of a curvilinear grid, whose positions the catalog does not have
 * @param spacingMillimetres the median distance between such a grid's neighbouring cells; otherwise 0
 */
public record DatasetMetadata(
        Map<String, Object> attributes,
        Map<String, Map<String, Object>> variables,
        Optional<CentreBox> box,
        long spacingMillimetres) {
    public static final DatasetMetadata NONE = new DatasetMetadata(Map.of(), Map.of(), Optional.empty(), 0);

    public static final String COORDINATE = "coordinate:";
    public static final String FIRST_LONGITUDE = "first_longitude";
    public static final String DESCENDING_AXES = "descending_axes";

    /** The same, but with the source's way of labelling latitudes and longitudes. */
    public DatasetMetadata withAxesOf(DatasetMetadata source) {
        return with(source, name -> name.equals(FIRST_LONGITUDE) || name.equals(DESCENDING_AXES) || isOfAxis(name));
    }

    /** Likewise for the source's further dimensions. */
    public DatasetMetadata withDimensionsOf(DatasetMetadata source) {
        return with(source, name -> name.startsWith(COORDINATE) && !isOfAxis(name));
    }

    private static boolean isOfAxis(String name) {
        return name.equals(COORDINATE + "lat") || name.equals(COORDINATE + "lon");
    }

    private DatasetMetadata with(DatasetMetadata source, Predicate<String> isTaken) {
        return new DatasetMetadata(
                joined(attributes, source.attributes, isTaken),
                joined(variables, source.variables, name -> name.startsWith(COORDINATE) && isTaken.test(name)),
                box,
                spacingMillimetres);
    }

    private static <T> Map<String, T> joined(Map<String, T> own, Map<String, T> others, Predicate<String> isTaken) {
        Map<String, T> all = new LinkedHashMap<>(own);
        all.keySet().removeIf(isTaken);
        others.entrySet().stream()
                .filter(each -> isTaken.test(each.getKey()))
                .forEach(each -> all.put(each.getKey(), each.getValue()));
        return all;
    }

    public Map<String, Object> attributesOf(String variable) {
        return variables.getOrDefault(variable, Map.of());
    }

    /** Empty if it has none. */
    public String longName(String variable) {
        return attributesOf(variable).getOrDefault("long_name", "").toString();
    }
}
