package org.trixel.job.expression;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.job.text.JobField;
import org.trixel.model.dataset.LabelUnits;
import org.trixel.model.dataset.Variable.Dimension;

/** Reads a {@code select} that names one level by its label: {@code r1i1p1f1}, {@code {label: "2"}} or {@code 500 hPa}. */
final class LabelChoice {
    private static final Pattern AMOUNT =
            Pattern.compile("([+-]?(?:\\d{1,30}\\.?\\d{0,30}|\\.\\d{1,30})(?:[eE][+-]?\\d{1,2})?) *(\\p{L}+)");

    private LabelChoice() {}

    /** The level's own number. Empty if the choice is a bare number or a formula. */
    static Optional<Double> numberOf(JobField choice, Dimension dimension, Loops loops) {
        if (!choice.isSingleValue()) {
            String label = choice.withKeys("label")
                    .get("label")
                    .required("Write {label: TEXT}.")
                    .text();
            return Optional.of(find(ofText(label), dimension, choice));
        }
        String text = choice.text();
        if (dimension.texts().contains(text) && loops.variable(text).isEmpty()) {
            double number = find(ofText(text), dimension, choice);
            if (choice.isNumber()
                    && choice.number() != number
                    && dimension.values().contains(choice.number())) {
                throw choice.refusal(
                        "%s is the label of one level, and the number of another. Write {label: %1$s} for the first, or"
                                + " (%1$s) for the second.",
                        text);
            }
            return Optional.of(number);
        }
        Matcher amount = AMOUNT.matcher(text);
        if (amount.matches() && LabelUnits.known(amount.group(2)).isPresent()) {
            var wanted = new Dimension("", List.of(Double.parseDouble(amount.group(1))), amount.group(2));
            if (!LabelPairing.hasMeaning(dimension)) {
                throw choice.refusal("the dimension has no units. Give a bare number.");
            }
            return Optional.of(find(wanted, dimension, choice));
        }
        return Optional.empty();
    }

    private static Dimension ofText(String label) {
        return new Dimension("", List.of(0.0), "", List.of(label), "");
    }

    private static double find(Dimension wanted, Dimension dimension, JobField choice) {
        int level = LabelPairing.levels(wanted, dimension)
                .orElseThrow(() -> choice.refusal(
                        "the dimension's labels are %s. Pick one of %s.",
                        LabelPairing.describe(dimension), choices(dimension)))[0];
        if (level < 0) {
            throw choice.refusal(
                    "%s of the dimension has that label. Pick one of %s.",
                    level == LevelIndex.NONE ? "no level" : "more than one level", choices(dimension));
        }
        return dimension.values().get(level);
    }

    /** For messages. */
    static String choices(Dimension dimension) {
        return dimension.texts().isEmpty()
                ? NameResolver.list(dimension.values())
                        + (dimension.units().isEmpty() ? "" : " (" + dimension.units() + ")")
                : NameResolver.list(dimension.texts());
    }
}
