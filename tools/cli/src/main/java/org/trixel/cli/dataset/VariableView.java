package org.trixel.cli.dataset;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.cli.terminal.JsonObject;
import org.trixel.model.dataset.Variable;

/** How {@code trixel dataset} shows a variable, with the attributes that its dataset's first file gave it. */
record VariableView(Variable variable, Map<String, Object> attributes) implements JsonObject {
    @Override
    public Map<String, Object> members() {
        Map<String, Object> json = new LinkedHashMap<>();
        json.put("name", variable.name());
        json.put("units", variable.units());
        json.put(
                "dimensions",
                variable.dimensions().stream().map(VariableView::membersOf).toList());
        json.put("scalars", variable.scalars());
        json.put("sampling", variable.sampling());
        attributes.forEach(json::putIfAbsent);
        return json;
    }

    private static Map<String, Object> membersOf(Variable.Dimension dimension) {
        Map<String, Object> json = new LinkedHashMap<>();
        json.put("name", dimension.name());
        json.put("values", dimension.values());
        json.put("meaning", dimension.meaning());
        if (!dimension.texts().isEmpty()) {
            json.put("labels", dimension.texts());
        }
        return json;
    }

    String describe() {
        String sampling = variable.sampling().describe();
        return variable.name()
                + (variable.units().isEmpty() ? "" : " [" + variable.units() + "]")
                + variable.dimensions().stream()
                        .map(dimension -> ", by " + dimension.name() + " ("
                                + dimension.values().size() + ")")
                        .collect(Collectors.joining())
                + variable.scalars().stream()
                        .map(scalar -> (scalar.doubt().isEmpty() ? ", at " : ", with the ") + scalar)
                        .collect(Collectors.joining())
                + (sampling.isEmpty() ? "" : ", " + sampling);
    }

    /** Empty if the file gave none. */
    String longName() {
        return attributes
                .getOrDefault("long_name", attributes.getOrDefault("standard_name", ""))
                .toString();
    }

    /** As in {@code 0 = clear, 1 = cloudy}; empty if it has none. */
    String flags() {
        List<String> meanings = Splitter.on(CharMatcher.whitespace())
                .omitEmptyStrings()
                .splitToList(attributes.getOrDefault("flag_meanings", "").toString());
        List<?> masks = listed("flag_masks");
        List<?> values = listed("flag_values");
        return IntStream.range(0, meanings.size())
                .mapToObj(i -> (masks.size() == meanings.size() ? "mask " + masks.get(i) + ": " : "")
                        + (values.size() == meanings.size() ? values.get(i) + " = " : "")
                        + meanings.get(i))
                .collect(Collectors.joining(", "));
    }

    private List<?> listed(String attribute) {
        Object value = attributes.getOrDefault(attribute, List.of());
        return value instanceof List<?> values ? values : List.of(value);
    }
}
