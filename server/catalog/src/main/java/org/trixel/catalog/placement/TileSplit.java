package org.trixel.catalog.placement;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.stream.IntStream;
import org.trixel.mesh.Trixel;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.Durations;
import org.trixel.model.time.TimeRange;

/**
 * One split in the {@link TileMap}: it divides a large or busy tile, for all datasets at once, into finer trixels,
 * shorter periods, or both, so that more nodes share its load.
 *
 * @param levels how much finer the children's trixels are
 * @param parts into how many equal periods it is divided
 * @param slots one for each of the {@link #children}
 * @param isPending whether the children are still being filled. Until then, jobs and ingests use the tile itself.
 */
public record TileSplit(Tile tile, int levels, int parts, List<Integer> slots, boolean isPending) {
    public static final int MAX_CHILDREN = 256;
    public static final int FINEST_LEVEL = 12;
    public static final long MIN_PERIOD_MILLIS = 60_000;

    private static final int FIXED_HEAP_BYTES = 256;
    private static final int HEAP_BYTES_A_CHILD = 20;

    public TileSplit {
        slots = List.copyOf(slots);
        checkArgument(slots.size() == childCount(tile, levels, parts), "each child needs a slot");
        checkArgument(slots.stream().allMatch(slot -> slot >= 0 && slot < TileMap.SLOTS), "a slot is out of range");
    }

    /**
     * The tiles that a split of this shape makes: period by period, and by trixel id within each. Refuses a shape that
     * no split may have.
     */
    public static List<Tile> childrenOf(Tile tile, int levels, int parts) {
        return IntStream.range(0, childCount(tile, levels, parts))
                .mapToObj(index -> child(tile, levels, parts, index))
                .toList();
    }

    public List<Tile> children() {
        return childrenOf(tile, levels, parts);
    }

    public TileSplit switched() {
        return new TileSplit(tile, levels, parts, slots, false);
    }

    /** An estimate that is the same on every node. */
    public long heapBytes() {
        return FIXED_HEAP_BYTES + (long) HEAP_BYTES_A_CHILD * slots.size();
    }

    Tile child(int index) {
        return child(tile, levels, parts, index);
    }

    /** The index of the child that contains a tile, or -1 if none does. */
    int indexOf(Tile inside) {
        int level = tile.trixel().level() + levels;
        if (!tile.contains(inside) || inside.trixel().level() < level) {
            return -1;
        }
        int place = (int) (inside.trixel().ancestor(level).id() - (tile.trixel().id() << 2 * levels));
        for (int part = 0; part < parts; part++) {
            if (inside.period().start() < edge(tile, parts, part + 1)) {
                return inside.period().end() <= edge(tile, parts, part + 1) ? (part << 2 * levels) + place : -1;
            }
        }
        return -1;
    }

    private static Tile child(Tile tile, int levels, int parts, int index) {
        int part = index >> 2 * levels;
        return new Tile(
                new Trixel((tile.trixel().id() << 2 * levels) + index - (part << 2 * levels)),
                new TimeRange(edge(tile, parts, part), edge(tile, parts, part + 1)));
    }

    private static long edge(Tile tile, int parts, int part) {
        return tile.period().start() + tile.period().length() * part / parts;
    }

    private static int childCount(Tile tile, int levels, int parts) {
        if (tile.isTimeless() && parts != 1) {
            throw refusal("A timeless tile can be split only in space.");
        }
        if (levels < 0 || levels > FINEST_LEVEL - tile.trixel().level()) {
            throw refusal("Tiles go no finer than level %d; this one is of level %d."
                    .formatted(FINEST_LEVEL, tile.trixel().level()));
        }
        if (parts < 1 || tile.period().length() / parts < MIN_PERIOD_MILLIS) {
            throw refusal("A tile must last a minute at least; this one lasts %s, and cannot have %d parts."
                    .formatted(Durations.format(tile.period().length()), parts));
        }
        long count = (long) parts << 2 * levels;
        if (count < 2 || count > MAX_CHILDREN) {
            throw refusal("A split makes from 2 to %d tiles, not %d.".formatted(MAX_CHILDREN, count));
        }
        return (int) count;
    }

    private static TrixelException refusal(String message) {
        return new TrixelException(ErrorCode.BAD_ARGUMENT, "%s", message);
    }
}
