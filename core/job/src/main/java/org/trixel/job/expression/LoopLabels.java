package org.trixel.job.expression;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.job.expression.Expression.LoopVariable;
import org.trixel.job.text.JobField;
import org.trixel.model.dataset.Variable;
import org.trixel.model.dataset.Variable.Dimension;
import org.trixel.model.work.YieldPoint;

/**
 * What a job's loop variables mean, and so which level each picks in a dimension. One whose set has labels picks by their
 * meaning. One over bare numbers picks by number, and takes on the labels that it meets, which must agree.
 */
public final class LoopLabels {
    private final Loops loops;
    private final boolean picksByNumberAlone;
    private final Map<LoopVariable, List<Use>> uses = new HashMap<>();
    private boolean differsFromNumbers;

    /** @param others what the variable's other coordinates along the dimension say, by their names */
    private record Use(String name, Dimension dimension, Map<String, String> others) {}

    /** @param picksByNumberAlone as at a snapshot from before format 9 */
    LoopLabels(Loops loops, boolean picksByNumberAlone) {
        this.loops = loops;
        this.picksByNumberAlone = picksByNumberAlone;
    }

    /** Whether picking by number and picking by meaning give this job different answers. */
    boolean differsFromNumbers() {
        return differsFromNumbers;
    }

    /** The index in which a loop variable finds its level of a dimension. Empty if the dimension's own numbers serve. */
    Optional<LevelIndex> indexFor(
            LoopVariable loop, String alias, Variable variable, Dimension dimension, JobField place) {
        var use = new Use(alias + "." + dimension.name(), dimension, othersAlong(dimension, variable));
        Optional<Dimension> own = loops.setOf(loop).labels().filter(LabelPairing::hasMeaning);
        note(loop, use, own.isEmpty(), place);
        if (own.isEmpty()) {
            return Optional.empty();
        }
        Optional<int[]> levels = LabelPairing.levels(own.get(), dimension);
        if (levels.isEmpty()) {
            refuse(loop, new Use(nameOf(loop), own.get(), Map.of()), use, place);
        }
        levels = levels.filter(meant -> !Arrays.equals(meant, LabelPairing.byNumber(own.get(), dimension)));
        differsFromNumbers |= levels.isPresent();
        return levels.filter(_ -> !picksByNumberAlone)
                .map(meant -> new LevelIndex(own.get().values(), meant));
    }

    /** The groups of a {@code by} whose formula is a loop variable, with the labels that their numbers have there. */
    public NumberSet labelled(NumberSet groups, LoopVariable loop, JobField place) {
        List<Dimension> known = Stream.concat(
                        loops.setOf(loop).labels().stream(),
                        uses.getOrDefault(loop, List.of()).stream().map(Use::dimension))
                .filter(LabelPairing::hasMeaning)
                .toList();
        if (known.isEmpty()) {
            return groups;
        }
        Optional<Dimension> own = groups.labels().filter(LabelPairing::hasMeaning);
        // A set that states its units does not say that xarray takes them for timedeltas, but a dataset may.
        Dimension fullest = known.stream()
                .filter(each -> each.meaning().equals(known.getFirst().meaning())
                        && !each.timeKind().isEmpty())
                .findFirst()
                .orElse(known.getFirst());
        if (own.isEmpty() || own.get().equals(known.getFirst())) {
            return new NumberSet.Listed(labelsIn(fullest, groups));
        }
        if (!picksByNumberAlone && !LabelPairing.agree(known.getFirst(), own.get(), groups)) {
            throw place.refusal(
                    "'%s' is %s, but these groups are %s. Group by the set that it runs over, or by bare numbers.",
                    nameOf(loop), LabelPairing.describe(known.getFirst()), LabelPairing.describe(own.get()));
        }
        return groups;
    }

    private static Dimension labelsIn(Dimension dimension, NumberSet groups) {
        List<Double> numbers = groups.stream().boxed().toList();
        List<String> texts = dimension.texts();
        if (texts.isEmpty() || numbers.equals(dimension.values())) {
            return new Dimension("", numbers, dimension.meaning(), dimension.labels(), dimension.timeKind());
        }
        var index = new LevelIndex(dimension.values());
        List<String> labels = numbers.stream()
                .map(number -> index.levelOf(number) < 0 ? number.toString() : texts.get(index.levelOf(number)))
                .toList();
        return new Dimension("", numbers, "", labels, "");
    }

    private void note(LoopVariable loop, Use use, boolean isByNumber, JobField place) {
        List<Use> earlier = uses.computeIfAbsent(loop, _ -> new ArrayList<>(origin(loop)));
        if (earlier.stream().anyMatch(each -> each.dimension.equals(use.dimension) && each.others.equals(use.others))) {
            return;
        }
        for (Use one : earlier) {
            YieldPoint.offer();
            if (isByNumber && !LabelPairing.agree(one.dimension, use.dimension, loops.setOf(loop))) {
                refuse(loop, one, use, place);
            }
            checkOthers(loop, one, use, place);
        }
        earlier.add(use);
    }

    private List<Use> origin(LoopVariable loop) {
        return loops.setOf(loop).labels().stream()
                .map(labels -> new Use(nameOf(loop), labels, Map.of()))
                .toList();
    }

    /** Bands 1, 2 and 3 of two sensors are not the same bands if their wavelengths differ. */
    private void checkOthers(LoopVariable loop, Use one, Use other, JobField place) {
        if (!one.dimension.values().equals(other.dimension.values())) {
            return;
        }
        one.others.forEach((coordinate, values) -> {
            if (!other.others.getOrDefault(coordinate, values).equals(values)) {
                refuse(
                        loop,
                        "%s and %s only count their levels, and differ in '%s'."
                                .formatted(one.name, other.name, coordinate),
                        place);
            }
        });
    }

    /** The readers keep them as a scalar with the dimension's name: {@code wavelength: 470, 550 nm; ...}. */
    private static Map<String, String> othersAlong(Dimension dimension, Variable variable) {
        return variable.scalars().stream()
                .filter(scalar -> scalar.name().equals(dimension.name()) && !LabelPairing.hasMeaning(dimension))
                .flatMap(scalar -> Splitter.on("; ").splitToStream(scalar.value()))
                .map(part -> Splitter.on(": ").limit(2).splitToList(part))
                .collect(Collectors.toMap(List::getFirst, List::getLast, (first, _) -> first));
    }

    private void refuse(LoopVariable loop, Use one, Use other, JobField place) {
        boolean canPair = LabelPairing.levels(one.dimension, other.dimension).isPresent();
        refuse(
                loop,
                "%s is %s, but %s is %s, so equal numbers are not the same level. %s"
                        .formatted(
                                one.name,
                                LabelPairing.describe(one.dimension),
                                other.name,
                                LabelPairing.describe(other.dimension),
                                canPair
                                        ? "To pair them by meaning, write 'for_each: {%s: %s}'."
                                                .formatted(nameOf(loop), one.name)
                                        : "Ingest or save them with labels of one kind."),
                place);
    }

    private void refuse(LoopVariable loop, String reason, JobField place) {
        differsFromNumbers = true;
        if (!picksByNumberAlone) {
            throw place.refusal("%s To pair them by number all the same, select '%s + 0' here.", reason, nameOf(loop));
        }
    }

    private String nameOf(LoopVariable loop) {
        return loops.names().get(loop.index());
    }
}
