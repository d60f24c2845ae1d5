package org.trixel.compute.match.grid;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.compute.match.reduce.PartnerTotals;
import org.trixel.compute.match.reduce.RunReducer;
import org.trixel.compute.match.search.EligibleTimes;
import org.trixel.compute.match.search.IndexSorting;
import org.trixel.compute.match.search.PartnerRuns;
import org.trixel.compute.match.search.ScanCache;
import org.trixel.compute.scan.CoordinateLayers;
import org.trixel.job.expression.CellCoordinate;
import org.trixel.job.join.Reduce;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;

/**
 * Reduces the partners of a {@link Neighbourhood}'s targets over ranges of steps, with a lazily built segment tree. The
 * totals of aligned blocks of 1, 2, 4, ... steps are cached, so a long {@code within} costs the logarithm of its steps,
 * and each step's values are read about once.
 */
final class StepTotals {
    private final Optional<Reduce> reduce;
    private final int[] layers;
    private final EligibleTimes eligibleTimes;
    private final double[] decoded = new double[Patch.MAX_CELLS];

    /** A cache for each length, or making one long block would push out all the others. */
    private final Map<Integer, ScanCache<Block, PartnerTotals>> blocks = new HashMap<>();

    private final ScanCache<PositionStack, Reached> cellsOfStacks = new ScanCache<>(16, _ -> 8L * Patch.MAX_CELLS);
    private final ScanCache<Link, PartnerRuns> links = new ScanCache<>(32, PartnerRuns::bytes);
    private final ScanCache<Patch, ReadLayers> read = new ScanCache<>(32, ReadLayers::bytes);
    private long reachedCount;

    /**
     * Targets, and the stacks that hold their partners.
     *
     * @param number stands for the neighbourhood in keys, which should not keep it alive
     */
    record Reached(long number, Neighbourhood neighbourhood, List<PositionStack> stacks) {}

    private record Block(long reached, int from) {}

    private record Link(long reached, PositionStack stack) {}

    private record ReadLayers(List<Layer> layers, long bytes) {}

    StepTotals(Optional<Reduce> reduce, int[] layers, EligibleTimes eligibleTimes) {
        this.reduce = reduce;
        this.layers = layers;
        this.eligibleTimes = eligibleTimes;
    }

    /** Narrows the stacks that may hold a partner to those that do. */
    Reached reach(Neighbourhood neighbourhood, List<PositionStack> near) {
        long number = reachedCount++;
        Reached wide = new Reached(number, neighbourhood, near);
        return new Reached(
                number,
                neighbourhood,
                near.stream().filter(stack -> runs(wide, stack).count() > 0).toList());
    }

    PartnerTotals empty(int targets) {
        return reduce.isPresent()
                ? new PartnerTotals(reduce.get(), layers.length, targets)
                : PartnerTotals.ofOnePartner(layers.length, targets);
    }

    /**
     * Totals that together hold each of the spans' steps once. They must not be changed. There may be thousands, so each
     * is made when it is read from the list, and should not be kept.
     */
    List<PartnerTotals> over(Reached reached, List<EligibleTimes.Span> spans) {
        List<EligibleTimes.Span> parts = new ArrayList<>();
        for (EligibleTimes.Span span : spans) {
            int from = span.from();
            while (from < span.to()) {
                int length = Integer.lowestOneBit(from | Integer.highestOneBit(span.to() - from));
                parts.add(new EligibleTimes.Span(from, from + length));
                from += length;
            }
        }
        return Lists.transform(parts, part -> block(reached, part.from(), part.to() - part.from()));
    }

    /**
     * The same partners as {@link #over}, reduced first over time and then over space. Totals of a stack's own cells
     * serve every neighbourhood, which pays where none comes twice, as under a swath.
     */
    PartnerTotals timeFirst(Reached reached, List<EligibleTimes.Span> spans) {
        PartnerTotals totals = empty(reached.neighbourhood.targetCount());
        for (PositionStack stack : reached.stacks) {
            PartnerRuns runs = runs(reached, stack);
            Reached cells = cellsOfStacks.get(stack, _ -> reach(Neighbourhood.ofCells(runs.order()), List.of(stack)));
            new RunReducer(merged(cells, over(cells, spans)), runs.order().length).addTo(totals, runs);
        }
        return totals;
    }

    private PartnerTotals block(Reached reached, int from, int length) {
        return blocks.computeIfAbsent(length, _ -> new ScanCache<>(12, PartnerTotals::bytes))
                .get(
                        new Block(reached.number, from),
                        _ -> length == 1
                                ? ofStep(reached, eligibleTimes.time(from))
                                : ofHalves(reached, from, length / 2));
    }

    private PartnerTotals ofHalves(Reached reached, int from, int half) {
        return merged(reached, List.of(block(reached, from, half), block(reached, from + half, half)));
    }

    private PartnerTotals merged(Reached reached, List<PartnerTotals> parts) {
        PartnerTotals totals = empty(reached.neighbourhood.targetCount());
        parts.forEach(totals::merge);
        return totals;
    }

    private PartnerTotals ofStep(Reached reached, long time) {
        PartnerTotals totals = empty(reached.neighbourhood.targetCount());
        for (PositionStack stack : reached.stacks) {
            PositionStack.Slice slice = stack.at(time);
            if (slice != null) {
                PartnerRuns runs = runs(reached, stack);
                RunReducer.of(values(slice, runs.order()), runs.order().length).addTo(totals, runs);
            }
        }
        return totals;
    }

    private PartnerRuns runs(Reached reached, PositionStack stack) {
        return links.get(
                new Link(reached.number, stack),
                _ -> reached.neighbourhood.runsIn().apply(stack));
    }

    private double[][] values(PositionStack.Slice slice, int[] order) {
        List<Layer> stored = read.get(slice.patch(), this::readLayers).layers;
        double[][] values = new double[layers.length][];
        int coordinates = layers.length - stored.size();
        for (int layer = 0; layer < layers.length; layer++) {
            if (layer < coordinates) {
                CoordinateLayers.decode(slice.patch(), layers[layer], slice.step(), decoded);
            } else {
                stored.get(layer - coordinates).decode(slice.step(), decoded);
            }
            values[layer] = IndexSorting.arranged(decoded, order);
        }
        return values;
    }

    private ReadLayers readLayers(Patch patch) {
        return new ReadLayers(
                Arrays.stream(layers)
                        .filter(layer -> !CellCoordinate.isLayer(layer))
                        .mapToObj(patch::layer)
                        .toList(),
                (long) Double.BYTES * layers.length * patch.cellCount() * patch.stepCount());
    }
}
