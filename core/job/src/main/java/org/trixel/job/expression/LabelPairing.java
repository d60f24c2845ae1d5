package org.trixel.job.expression;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.model.dataset.LabelUnits;
import org.trixel.model.dataset.Variable.Dimension;

/** Pairs the levels of two further dimensions by what their labels mean: text with the same text, and an amount with the same amount. */
final class LabelPairing {
    private static final LabelUnits BARE = new LabelUnits("", BigDecimal.ONE);

    private LabelPairing() {}

    /** Whether its values stand for text, or have units. */
    static boolean hasMeaning(Dimension dimension) {
        return dimension.isText() || unitsOf(dimension).isPresent();
    }

    /**
     * For each value of one dimension, the level of the other that means the same: {@link LevelIndex#NONE} or
     * {@link LevelIndex#REPEATED} unless just one does. Empty if their labels cannot be compared.
     */
    static Optional<int[]> levels(Dimension from, Dimension to) {
        if (from.isText() || to.isText()) {
            if (numberSameTexts(from, to)) {
                return Optional.of(byNumber(from, to));
            }
            return from.texts().isEmpty() || to.texts().isEmpty()
                    ? Optional.empty()
                    : Optional.of(byKey(from.texts(), to.texts()));
        }
        Optional<LabelUnits> own = unitsOf(from);
        Optional<LabelUnits> other = unitsOf(to);
        if (own.isEmpty() || other.isEmpty()) {
            return own.or(() -> other).filter(LabelUnits::areOfTime).isPresent()
                    ? Optional.empty()
                    : Optional.of(byNumberOrDecimal(from, to));
        }
        if (!own.get().quantity().equals(other.get().quantity()) || from.hasOtherCalendarThan(to)) {
            return Optional.empty();
        }
        return Optional.of(
                own.equals(other)
                        ? byNumberOrDecimal(from, to)
                        : byKey(amounts(from, own.get()), amounts(to, other.get())));
    }

    /** Whether each of some numbers means the same in both, or is in neither. */
    static boolean agree(Dimension one, Dimension other, NumberSet numbers) {
        if (one.isText() || other.isText()) {
            return pairsByNumber(one, other, numbers) && pairsByNumber(other, one, numbers);
        }
        return levels(one, other).isPresent()
                && (!hasMeaning(one) || !hasMeaning(other) || unitsOf(one).equals(unitsOf(other)));
    }

    static int[] byNumber(Dimension from, Dimension to) {
        return from.values().stream()
                .mapToInt(new LevelIndex(to.values())::levelOf)
                .toArray();
    }

    private static boolean pairsByNumber(Dimension from, Dimension to, NumberSet numbers) {
        int[] plain = byNumber(from, to);
        return levels(from, to)
                .filter(meant -> IntStream.range(0, meant.length)
                        .allMatch(level -> meant[level] == plain[level]
                                || numbers.indexOf(from.values().get(level)) == NumberSet.ABSENT))
                .isPresent();
    }

    /** This holds even where labels repeat, or only a checksum of them is known. */
    private static boolean numberSameTexts(Dimension one, Dimension other) {
        return one.texts().isEmpty() || other.texts().isEmpty()
                ? !one.meaning().isEmpty() && one.meaning().equals(other.meaning())
                : one.texts().equals(other.texts()) && one.values().equals(other.values());
    }

    /** One dataset may keep 0.1 as float32, and the other as float64. */
    private static int[] byNumberOrDecimal(Dimension from, Dimension to) {
        int[] exact = byNumber(from, to);
        if (IntStream.of(exact).noneMatch(level -> level == LevelIndex.NONE)) {
            return exact;
        }
        int[] near = byKey(amounts(from, BARE), amounts(to, BARE));
        return IntStream.range(0, exact.length)
                .map(level -> exact[level] == LevelIndex.NONE
                                && isFraction32(from.values().get(level))
                        ? near[level]
                        : exact[level])
                .toArray();
    }

    private static boolean isFraction32(double value) {
        return value == (float) value && value != Math.rint(value);
    }

    /** What is not finite equals nothing. */
    private static List<Object> amounts(Dimension dimension, LabelUnits units) {
        return dimension.values().stream()
                .map(value -> Double.isFinite(value) ? units.amountOf(value) : new Object())
                .toList();
    }

    private static int[] byKey(List<?> from, List<?> to) {
        Map<Object, Integer> levels = new HashMap<>();
        for (int level = 0; level < to.size(); level++) {
            levels.merge(to.get(level), level, (_, _) -> LevelIndex.REPEATED);
        }
        return from.stream()
                .mapToInt(key -> levels.getOrDefault(key, LevelIndex.NONE))
                .toArray();
    }

    private static Optional<LabelUnits> unitsOf(Dimension dimension) {
        return LabelUnits.of(dimension.units());
    }

    /** For messages. */
    static String describe(Dimension dimension) {
        if (dimension.isText()) {
            return dimension.texts().isEmpty()
                    ? "text of which its dataset has kept only the start (create that again)"
                    : "the text " + NameResolver.list(dimension.texts());
        }
        return hasMeaning(dimension)
                ? "in " + dimension.units()
                        + (LabelUnits.areOfDates(dimension.units()) ? " " + dimension.timeKind() : "")
                : "numbers without units";
    }
}
