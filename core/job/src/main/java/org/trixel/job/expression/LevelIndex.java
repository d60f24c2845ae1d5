package org.trixel.job.expression;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/** Finds the level of a further dimension that a {@code select} names by its coordinate. Immutable. */
public final class LevelIndex {
    public static final int NONE = -1;
    /** Several levels have the coordinate. */
    static final int REPEATED = -2;

    private static final long BYTES_PER_LEVEL = 160;

    private final Map<Double, Integer> levels = new HashMap<>();

    LevelIndex(List<Double> coordinates) {
        MemoryAccount.current().add(MemoryUse.LAYERS, BYTES_PER_LEVEL * coordinates.size());
        Map<Double, Integer> byDecimal = new HashMap<>();
        for (int level = 0; level < coordinates.size(); level++) {
            double coordinate = coordinates.get(level) + 0.0;
            levels.merge(coordinate, level, (_, _) -> REPEATED);
            // People see a float32 coordinate as its shortest decimal: 0.1, and not 0.10000000149011612.
            if (coordinate == (float) coordinate) {
                byDecimal.merge(Double.parseDouble(Float.toString((float) coordinate)), level, (_, _) -> REPEATED);
            }
        }
        byDecimal.forEach(levels::putIfAbsent);
        levels.remove(Double.NaN);
    }

    /** For the numbers of another dimension, each with the level here that means the same. */
    LevelIndex(List<Double> coordinates, int[] meant) {
        MemoryAccount.current().add(MemoryUse.LAYERS, BYTES_PER_LEVEL * coordinates.size());
        for (int index = 0; index < meant.length; index++) {
            levels.put(coordinates.get(index) + 0.0, meant[index]);
        }
    }

    /** {@link #NONE} if the coordinate is missing, or no level's. */
    public int levelOf(double coordinate) {
        return levels.getOrDefault(coordinate + 0.0, NONE);
    }
}
