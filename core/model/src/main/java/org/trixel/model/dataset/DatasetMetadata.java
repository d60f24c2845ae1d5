package org.trixel.model.dataset;

import java.util.Map;
import java.util.Optional;

/**
 * What the file that a dataset was created from says of itself, kept for people to read. No cell depends on it, and no
 * later file is compared with it. An attribute's value is text, a number, or a list of numbers; the maps keep their
 * order.
 *
 * @param attributes the file's own, such as its title
 * @param variables each variable's, such as its long name and flag meanings
 * @param box of a curvilinear grid, whose positions the catalog does not have
 * @param spacingMillimetres the median distance between such a grid's neighbouring cells; otherwise 0
 */
public record DatasetMetadata(
        Map<String, Object> attributes,
        Map<String, Map<String, Object>> variables,
        Optional<CentreBox> box,
        long spacingMillimetres) {
    public static final DatasetMetadata NONE = new DatasetMetadata(Map.of(), Map.of(), Optional.empty(), 0);

    public Map<String, Object> attributesOf(String variable) {
        return variables.getOrDefault(variable, Map.of());
    }

    /** Empty if it has none. */
    public String longName(String variable) {
        return attributesOf(variable).getOrDefault("long_name", "").toString();
    }
}
