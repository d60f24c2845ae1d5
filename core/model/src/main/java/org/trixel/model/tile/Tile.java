package org.trixel.model.tile;

import java.util.Comparator;
import org.trixel.mesh.Trixel;
import org.trixel.model.time.TimeRange;

/**
 * The unit of partitioning: one trixel during one period. A node that holds a tile holds the cells of every dataset
 * of its size there, so it can run any job's joins for that tile alone.
 *
 * <p>The cells of timeless datasets lie in tiles of their own, whose period is {@link TimeRange#ALWAYS}; so does a
 * second copy of steps with long bounds.
 */
public record Tile(Trixel trixel, TimeRange period) implements Comparable<Tile> {
    private static final Comparator<Tile> ORDER = Comparator.<Tile>comparingLong(tile -> tile.period.start())
            .thenComparingLong(tile -> tile.period.end())
            .thenComparing(Tile::trixel);

    public static Tile timeless(Trixel trixel) {
        return new Tile(trixel, TimeRange.ALWAYS);
    }

    public boolean isTimeless() {
        return period.equals(TimeRange.ALWAYS);
    }

    /** Whether it owns every cell that another tile owns, as it does if that was split from it, or is itself. */
    public boolean contains(Tile other) {
        return isTimeless() == other.isTimeless() && period.contains(other.period) && trixel.contains(other.trixel);
    }

    /** Whether they have a place and a time in common. */
    public boolean overlaps(Tile other) {
        return period.overlaps(other.period) && (trixel.contains(other.trixel) || other.trixel.contains(trixel));
    }

    /** Of tiles that overlap. */
    public Tile intersection(Tile other) {
        return new Tile(
                trixel.level() > other.trixel.level() ? trixel : other.trixel, period.intersection(other.period));
    }

    @Override
    public int compareTo(Tile other) {
        return ORDER.compare(this, other);
    }

    /** Written out, since a record's own is slow until it is optimised, and every scan looks these up. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Tile that && trixel.equals(that.trixel) && period.equals(that.period);
    }

    @Override
    public int hashCode() {
        return 31 * trixel.hashCode() + period.hashCode();
    }
}
