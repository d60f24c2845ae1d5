package org.trixel.node.scan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Cover;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;

/**
 * Hands each tile of a request to one lane, as its index. The tiles lie in runs: a lane keeps to its run, then begins
 * the next, and at last helps with the longest that is left. Thread-safe.
 */
final class TileQueue {
    private final Queue<Queue<Integer>> fresh;
    private final List<Queue<Integer>> begun = new ArrayList<>();
    private int left;

    private TileQueue(List<Queue<Integer>> runs) {
        fresh = new ArrayDeque<>(runs);
        left = runs.stream().mapToInt(Queue::size).sum();
    }

    static TileQueue inOrder(int count) {
        return new TileQueue(
                List.of(new ArrayDeque<>(IntStream.range(0, count).boxed().toList())));
    }

    /**
     * For a grid of latitudes and longitudes. A lane works out where a trixel's cells lie once for all its periods. And
     * the trixels near the poles, which have several times the cells of others, go first, so the lanes end together.
     */
    static TileQueue byTrixel(List<Tile> tiles) {
        Map<Trixel, Queue<Integer>> runs = new LinkedHashMap<>();
        for (int item = 0; item < tiles.size(); item++) {
            runs.computeIfAbsent(tiles.get(item).trixel(), _ -> new ArrayDeque<>())
                    .add(item);
        }
        return new TileQueue(runs.keySet().stream()
                .map(trixel -> Map.entry(trixel, areaOnGrid(trixel)))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(sized -> runs.get(sized.getKey()))
                .toList());
    }

    private static long areaOnGrid(Trixel trixel) {
        Box bounds = Cover.bounds(trixel);
        return (long) bounds.width() * (bounds.north() - bounds.south());
    }

    synchronized boolean isEmpty() {
        return left == 0;
    }

    Cursor newCursor() {
        return new Cursor();
    }

    /** One lane's place. */
    final class Cursor {
        private Queue<Integer> run = new ArrayDeque<>();

        OptionalInt next() {
            synchronized (TileQueue.this) {
                if (left == 0) {
                    return OptionalInt.empty();
                }
                if (run.isEmpty()) {
                    run = nextRun();
                }
                left--;
                return OptionalInt.of(run.remove());
            }
        }

        boolean hasEndedItsRun() {
            synchronized (TileQueue.this) {
                return run.isEmpty();
            }
        }

        private Queue<Integer> nextRun() {
            begun.removeIf(Queue::isEmpty);
            if (fresh.isEmpty()) {
                return Collections.max(begun, Comparator.comparingInt(Queue::size));
            }
            begun.add(fresh.remove());
            return begun.getLast();
        }
    }
}
