package org.trixel.job.expression;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * A variable whose layer is chosen anew for each visit, because its {@code select} has a formula or a loop variable.
 *
 * @param join as in {@link Expression.Value}
 * @param firstLayer its layer if each pick gives level 0
 */
public record LayerSelection(int join, int firstLayer, List<Pick> picks) {
    /** The variable is missing at this visit. */
    public static final int NO_LAYER = -1;

    /**
     * The choice along one dimension.
     *
     * @param stride the layers from one level to the next
     * @param candidates every level that the formula may give
     */
    public record Pick(Expression coordinate, LevelIndex index, int stride, List<Integer> candidates) {
        /** Moves a layer on to the level with a coordinate. */
        public int advance(int layer, double coordinate) {
            int level = index.levelOf(coordinate);
            return layer == NO_LAYER || level == LevelIndex.NONE ? NO_LAYER : layer + level * stride;
        }
    }

    public int layerAt(ToDoubleFunction<Expression.Input> inputs) {
        int layer = firstLayer;
        for (Pick pick : picks) {
            layer = pick.advance(layer, pick.coordinate.evaluate(inputs));
        }
        return layer;
    }

    public List<Expression> coordinates() {
        return picks.stream().map(Pick::coordinate).toList();
    }

    /** Every layer that it may choose. */
    IntStream candidates() {
        IntStream layers = IntStream.of(firstLayer);
        for (Pick pick : picks) {
            layers = layers.flatMap(layer -> pick.candidates.stream().mapToInt(level -> layer + level * pick.stride));
        }
        return layers;
    }
}
