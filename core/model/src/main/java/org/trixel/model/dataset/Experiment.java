package org.trixel.model.dataset;

import java.util.regex.Pattern;

/**
 * The climate model experiment that a step comes from, such as {@code ssp126}. A series may pass from one experiment to
 * another, so this belongs to each step and not to the {@link Schema}.
 *
 * @param name in lower case; empty if the file names none
 */
public record Experiment(String name) {
    public static final Experiment UNKNOWN = new Experiment("");

    private static final Pattern HISTORY = Pattern.compile("historical|esm-?hist(orical)?");
    private static final Pattern SCENARIO = Pattern.compile("(esm-?)?(ssp|rcp).*");

    public boolean isKnown() {
        return !name.isEmpty();
    }

    /** Whether steps of the two at one time are surely of different series, so that neither may replace the other. */
    public boolean contradicts(Experiment other) {
        return isKnown() && other.isKnown() && !equals(other) && !continues(other) && !other.continues(this);
    }

    /** Some models' historical runs overlap their scenarios, by a month or by years. */
    private boolean continues(Experiment earlier) {
        return SCENARIO.matcher(name).matches() && HISTORY.matcher(earlier.name).matches();
    }
}
