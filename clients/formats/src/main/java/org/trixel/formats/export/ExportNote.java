package org.trixel.formats.export;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;

/**
 * What a dataset knows of its cells and CF cannot say exactly. An exported file has it as JSON in a global attribute, so
 * that it fits its dataset again and raises no doubt. The components' names are the keys there, and must not change.
 *
 * @param federation the digits that its tokens begin with; empty if unknown, and before release 0.5
 * @param window the {@code CellWindow} to which a granule was cut, as text; empty if it is whole, and before release 0.5
 * @param extent likewise, the part of that window whose times the granule's cells span
 * @param file the name that it was written under, which stands for that of its {@code granule}, if it is one
 * @param arrays the names of all its arrays, by which a file that has been rewritten is told
 * @param coordinates the arrays of its {@code latitude}, its {@code longitude} and any {@code time}
 * @param accumulationMillis 0 unless its steps are sums over one length of time
 * @param restart when its running totals start again; empty if it has none
 * @param generation tells its dataset from others that have had the name; 0 in a file of release 0.2
 */
public record ExportNote(
        String dataset,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String federation,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String window,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String extent,
        String file,
        String granule,
        List<String> arrays,
        Map<String, String> coordinates,
        List<Series> variables,
        long accumulationMillis,
        String restart,
        int generation) {
    public static final String ATTRIBUTE = "trixel_export";

    /** The global attribute with the constants of the dataset's reading, if it has any. */
    public static final String CONSTANTS = "trixel_constants";

    /** Likewise, with the repeated cells that the reading drops. */
    public static final String REPEATED = "trixel_repeated";

    private static final ObjectMapper JSON = new ObjectMapper()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    public record Named(String name, String value) {}

    /**
     * A {@link Variable}, but for its units and levels, which its array has.
     *
     * @param dimensions each with its meaning
     */
    public record Series(
            String name, String array, List<Named> dimensions, List<Named> scalars, String method, String period) {
        public static Series of(Variable variable, String array) {
            return new Series(
                    variable.name(),
                    array,
                    variable.dimensions().stream()
                            .map(each -> new Named(each.name(), each.meaning()))
                            .toList(),
                    variable.scalars().stream()
                            .map(each -> new Named(each.name(), each.value()))
                            .toList(),
                    variable.sampling().method(),
                    variable.sampling().period());
        }

        public TimeSampling sampling() {
            return new TimeSampling(method, period);
        }

        /** @param found as CF describes its array */
        public Variable restore(Variable found) {
            return new Variable(
                    name,
                    found.units(),
                    IntStream.range(0, found.dimensions().size())
                            .mapToObj(axis -> new Variable.Dimension(
                                    dimensions.get(axis).name(),
                                    found.dimensions().get(axis).values(),
                                    dimensions.get(axis).value(),
                                    found.dimensions().get(axis).labels(),
                                    found.dimensions().get(axis).timeKind()))
                            .toList(),
                    scalars.stream()
                            .map(each -> new Variable.ScalarCoordinate(each.name(), each.value()))
                            .toList(),
                    sampling());
        }
    }

    public static ExportNote parse(String text) throws JsonProcessingException {
        return JSON.readValue(text, ExportNote.class);
    }

    public String toJson() throws JsonProcessingException {
        return JSON.writeValueAsString(this);
    }

    /** The {@code extent} in a text that has the beginning of a note's JSON. */
    public static String extentIn(String head) {
        return valueIn(head, "extent");
    }

    /** Whether a text has the beginning of the note of a dataset's export, as far as that tells it from its namesakes. */
    public static boolean beginsIn(String head, String federation, DatasetId dataset) {
        String itsFederation = valueIn(head, "federation");
        return head.contains(openingOf(dataset.name()))
                && (federation.isEmpty() || itsFederation.isEmpty() || itsFederation.equals(federation))
                && List.of("", String.valueOf(dataset.generation())).contains(valueIn(head, "generation"));
    }

    /** How the JSON of each of a dataset's files begins. */
    public static String openingOf(String dataset) {
        return "{\"dataset\":\"%s\"".formatted(dataset);
    }

    private static String valueIn(String head, String key) {
        Matcher value = Pattern.compile("\"" + key + "\":\"?([-0-9a-f ]*)").matcher(head);
        return value.find() ? value.group(1) : "";
    }
}
