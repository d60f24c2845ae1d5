package org.trixel.compute.match.grid;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.compute.match.reduce.RunReducer;
import org.trixel.compute.match.reduce.Totals;
import org.trixel.compute.match.search.Memo;
import org.trixel.compute.match.search.Orders;
import org.trixel.compute.match.search.Runs;
import org.trixel.compute.match.search.Timeline;
import org.trixel.job.join.Reduce;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;

/**
 * The totals of a {@link Neighbourhood}'s targets over steps. Those of 1, 2, 4, ... steps are kept, so a long {@code
 * within} costs the logarithm of its steps, and each step's values are read about once.
 */
final class StepTotals {
    private final Reduce reduce;
    private final int[] layers;
    private final Timeline timeline;
    private final double[] decoded = new double[Patch.MAX_CELLS];

    /** A memo for each length, or making one long block would push out all the others. */
    private final Map<Integer, Memo<Block, Totals>> blocks = new HashMap<>();

    private final Memo<Stack, Reached> cellsOfStacks = new Memo<>(16, _ -> 8L * Patch.MAX_CELLS);
    private final Memo<Link, Runs> links = new Memo<>(32, Runs::bytes);
    private final Memo<Patch, ReadLayers> read = new Memo<>(32, ReadLayers::bytes);
    private long reachedCount;

    /**
     * Targets, and the stacks that hold their partners.
     *
     * @param number stands for the neighbourhood in keys, which should not keep it alive
     */
    record Reached(long number, Neighbourhood neighbourhood, List<Stack> stacks) {}

    private record Block(long reached, int from) {}

    private record Link(long reached, Stack stack) {}

    private record ReadLayers(List<Layer> layers, long bytes) {}

    StepTotals(Reduce reduce, int[] layers, Timeline timeline) {
        this.reduce = reduce;
        this.layers = layers;
        this.timeline = timeline;
    }

    /** Narrows the stacks that may hold a partner to those that do. */
    Reached reach(Neighbourhood neighbourhood, List<Stack> near) {
        long number = reachedCount++;
        Reached wide = new Reached(number, neighbourhood, near);
        return new Reached(
                number,
                neighbourhood,
                near.stream().filter(stack -> runs(wide, stack).count() > 0).toList());
    }

    Totals empty(int targets) {
        return new Totals(reduce, layers.length, targets);
    }

    /** Totals that together hold each of the spans' steps once. They must not be changed. */
    List<Totals> over(Reached reached, List<Timeline.Span> spans) {
        List<Totals> parts = new ArrayList<>();
        for (Timeline.Span span : spans) {
            int from = span.from();
            while (from < span.to()) {
                int length = Integer.lowestOneBit(from | Integer.highestOneBit(span.to() - from));
                parts.add(block(reached, from, length));
                from += length;
            }
        }
        return parts;
    }

    /**
     * The same partners as {@link #over}, reduced first over time and then over space. Totals of a stack's own cells
     * serve every neighbourhood, which pays where none comes twice, as under a swath.
     */
    Totals timeFirst(Reached reached, List<Timeline.Span> spans) {
        Totals totals = empty(reached.neighbourhood.targetCount());
        for (Stack stack : reached.stacks) {
            Runs runs = runs(reached, stack);
            Reached cells = cellsOfStacks.get(stack, _ -> reach(Neighbourhood.ofCells(runs.order()), List.of(stack)));
            new RunReducer(merged(cells, over(cells, spans)), runs.order().length).addTo(totals, runs);
        }
        return totals;
    }

    private Totals block(Reached reached, int from, int length) {
        return blocks.computeIfAbsent(length, _ -> new Memo<>(12, Totals::bytes))
                .get(
                        new Block(reached.number, from),
                        _ -> length == 1 ? ofStep(reached, timeline.time(from)) : ofHalves(reached, from, length / 2));
    }

    private Totals ofHalves(Reached reached, int from, int half) {
        return merged(reached, List.of(block(reached, from, half), block(reached, from + half, half)));
    }

    private Totals merged(Reached reached, List<Totals> parts) {
        Totals totals = empty(reached.neighbourhood.targetCount());
        parts.forEach(totals::merge);
        return totals;
    }

    private Totals ofStep(Reached reached, long time) {
        Totals totals = empty(reached.neighbourhood.targetCount());
        for (Stack stack : reached.stacks) {
            Stack.Slice slice = stack.at(time);
            if (slice != null) {
                Runs runs = runs(reached, stack);
                RunReducer.of(values(slice, runs.order()), runs.order().length).addTo(totals, runs);
            }
        }
        return totals;
    }

    private Runs runs(Reached reached, Stack stack) {
        return links.get(
                new Link(reached.number, stack),
                _ -> reached.neighbourhood.runsIn().apply(stack));
    }

    private double[][] values(Stack.Slice slice, int[] order) {
        List<Layer> stored = read.get(slice.patch(), this::readLayers).layers;
        double[][] values = new double[layers.length][];
        for (int layer = 0; layer < layers.length; layer++) {
            stored.get(layer).decode(slice.step(), decoded);
            values[layer] = Orders.arranged(decoded, order);
        }
        return values;
    }

    private ReadLayers readLayers(Patch patch) {
        return new ReadLayers(
                Arrays.stream(layers).mapToObj(patch::layer).toList(),
                (long) Double.BYTES * layers.length * patch.cellCount() * patch.stepCount());
    }
}
