package org.trixel.formats.export;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;

/**
 * What a dataset knows of its cells and CF cannot say exactly. An exported file has it as JSON in a global attribute, so
 * that it fits its dataset again and raises no doubt. The components' names are the keys there, and must not change.
 *
 * @param file the name that it was written under, which stands for that of its {@code granule}, if it is one
 * @param arrays the names of all its arrays, by which a file that has been rewritten is told
 * @param coordinates the arrays of its {@code latitude}, its {@code longitude} and any {@code time}
 * @param accumulationMillis 0 unless its steps are sums over one length of time
 * @param restart when its running totals start again; empty if it has none
 * @param generation tells its dataset from others that have had the name; 0 in a file of release 0.2
 */
public record ExportNote(
        String dataset,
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

    /** How the JSON of each of a dataset's files begins. */
    public static String openingOf(String dataset) {
        return "{\"dataset\":\"%s\"".formatted(dataset);
    }
}
