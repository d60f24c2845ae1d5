package org.trixel.node.query.scan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.tile.Tile;

/**
 * A work-stealing queue that hands each tile of one {@code Scan} request, as its index, to exactly one lane. The tiles
 * are grouped in runs, usually of one trixel. A lane finishes its run, then begins a new one, and when none is left
 * helps with the longest unfinished run. Thread-safe.
 */
final class TileQueue {
    private final SequencedMap<Trixel, Queue<Integer>> fresh;
    private final RecentDiskReads reads;
    private final List<Queue<Integer>> begun = new ArrayList<>();
    private int left;

    private TileQueue(SequencedMap<Trixel, Queue<Integer>> runs, RecentDiskReads reads) {
        this.reads = reads;
        fresh = runs;
        left = runs.values().stream().mapToInt(Queue::size).sum();
    }

    static TileQueue inOrder(int count) {
        TileQueue queue = new TileQueue(new LinkedHashMap<>(), new RecentDiskReads());
        queue.begun.add(new ArrayDeque<>(IntStream.range(0, count).boxed().toList()));
        queue.left = count;
        return queue;
    }

    /**
     * For a grid of latitudes and longitudes. A lane works out where a trixel's cells lie once for all its periods. And
     * the trixels near the poles, which have several times the cells of others, go first, so the lanes end together.
     * But a trixel that has just come from the disk goes before all.
     */
    static TileQueue byTrixel(List<Tile> tiles, RecentDiskReads reads) {
        Map<Trixel, Queue<Integer>> runs = new LinkedHashMap<>();
        for (int item = 0; item < tiles.size(); item++) {
            runs.computeIfAbsent(tiles.get(item).trixel(), _ -> new ArrayDeque<>())
                    .add(item);
        }
        SequencedMap<Trixel, Queue<Integer>> largestFirst = new LinkedHashMap<>();
        runs.keySet().stream()
                .map(trixel -> Map.entry(trixel, areaOnGrid(trixel)))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .forEachOrdered(sized -> largestFirst.put(sized.getKey(), runs.get(sized.getKey())));
        return new TileQueue(largestFirst, reads);
    }

    private static long areaOnGrid(Trixel trixel) {
        Box bounds = TrixelCover.bounds(trixel);
        return (long) bounds.width() * (bounds.north() - bounds.south());
    }

    synchronized boolean isEmpty() {
        return left == 0;
    }

    synchronized int size() {
        return left;
    }

    Cursor newCursor() {
        return new Cursor();
    }

    /** One lane's position in the queue. */
    final class Cursor {
        private Queue<Integer> run = new ArrayDeque<>();
        private int takenOfRun;

        OptionalInt next() {
            synchronized (TileQueue.this) {
                if (left == 0) {
                    return OptionalInt.empty();
                }
                if (run.isEmpty()) {
                    run = nextRun();
                    takenOfRun = 0;
                }
                takenOfRun++;
                left--;
                return OptionalInt.of(run.remove());
            }
        }

        /** The tiles that it would take next, if no other lane took any. */
        @SuppressWarnings("ReferenceEquality") // Its own run is among those that have begun.
        List<Integer> upcoming(int count) {
            synchronized (TileQueue.this) {
                List<Integer> items = new ArrayList<>(Math.min(count, left));
                addUpTo(count, run, items);
                Iterator<Queue<Integer>> later = (fresh.isEmpty() ? begun : fresh.values()).iterator();
                while (items.size() < count && later.hasNext()) {
                    Queue<Integer> other = later.next();
                    if (other != run) {
                        addUpTo(count, other, items);
                    }
                }
                return items;
            }
        }

        private static void addUpTo(int count, Queue<Integer> from, List<Integer> items) {
            for (Iterator<Integer> each = from.iterator(); items.size() < count && each.hasNext(); ) {
                items.add(each.next());
            }
        }

        boolean hasEndedItsRun() {
            synchronized (TileQueue.this) {
                return run.isEmpty();
            }
        }

        boolean hasEndedARunOfSeveral() {
            return takenOfRun > 1 && hasEndedItsRun();
        }

        private Queue<Integer> nextRun() {
            begun.removeIf(Queue::isEmpty);
            if (fresh.isEmpty()) {
                return Collections.max(begun, Comparator.comparingInt(Queue::size));
            }
            begun.add(fresh.remove(
                    reads.newestOf(fresh.keySet()).orElse(fresh.firstEntry().getKey())));
            return begun.getLast();
        }
    }
}
