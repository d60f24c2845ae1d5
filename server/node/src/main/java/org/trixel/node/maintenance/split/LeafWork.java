package org.trixel.node.maintenance.split;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.model.tile.Tile;

/**
 * Where in its period a leaf's work lies, as far as its slices have told. Work that was counted for a longer slice is taken
 * to lie as that of its halves does, so each round of slicing sharpens the next.
 */
final class LeafWork {
    /** Each slice reads the leaf's headers again. */
    private static final int MAX_HALVINGS = 8;

    record Slice(Tile leaf, Tile tile, double work) {}

    private final Tile tile;
    private final Map<Tile, Double> counted = new HashMap<>();

    LeafWork(Tile tile) {
        this.tile = tile;
    }

    Tile tile() {
        return tile;
    }

    void add(Tile slice, double work) {
        counted.merge(slice, work, Double::sum);
    }

    double total() {
        return within(tile);
    }

    /** Halves it until each slice has at most so much work, or is as short as slices get. They are in order of time. */
    List<Slice> slices(double maxWork) {
        List<Slice> slices = new ArrayList<>();
        halve(tile, total(), MAX_HALVINGS, maxWork, slices);
        return slices;
    }

    private void halve(Tile slice, double work, int halvings, double maxWork, List<Slice> slices) {
        if (work <= maxWork || halvings == 0 || slice.period().length() < 2 * TileSplit.MIN_PERIOD_MILLIS) {
            slices.add(new Slice(tile, slice, work));
            return;
        }
        List<Tile> halves = TileSplit.childrenOf(slice, 0, 2);
        double first = within(halves.getFirst());
        double both = first + within(halves.getLast());
        double share = both > 0 ? first / both : 0.5;
        halve(halves.getFirst(), work * share, halvings - 1, maxWork, slices);
        halve(halves.getLast(), work * (1 - share), halvings - 1, maxWork, slices);
    }

    private double within(Tile slice) {
        return counted.entrySet().stream()
                .filter(part -> slice.contains(part.getKey()))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }
}
