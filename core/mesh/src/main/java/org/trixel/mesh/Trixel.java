package org.trixel.mesh;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.stream.LongStream;

/**
 * A trixel: one spherical triangle of the Hierarchical Triangular Mesh ({@link Htm}). Its id is the standard HTM id: a
 * 1 bit, three bits for the root triangle, then two bits a level. The roots are 8 to 15.
 */
public record Trixel(long id) implements Comparable<Trixel> {
    public static final int MAX_LEVEL = 20;

    public Trixel {
        checkArgument(
                id >= 8 && id < 16L << 2 * MAX_LEVEL && Long.numberOfLeadingZeros(id) % 2 == 0,
                "Not an HTM id: %s",
                id);
    }

    /** Every trixel of a level, in order of id. */
    public static List<Trixel> all(int level) {
        return LongStream.range(8L << 2 * level, 16L << 2 * level)
                .mapToObj(Trixel::new)
                .toList();
    }

    public int level() {
        return (60 - Long.numberOfLeadingZeros(id)) / 2;
    }

    /** The trixel that holds this one at a level no finer than its own. */
    public Trixel ancestor(int level) {
        checkArgument(level >= 0 && level <= level(), "%s has no ancestor at level %s", this, level);
        return new Trixel(id >> 2 * (level() - level));
    }

    /** Whether the other is this one or lies in it. */
    public boolean contains(Trixel other) {
        return level() <= other.level() && other.ancestor(level()).equals(this);
    }

    @Override
    public int compareTo(Trixel other) {
        return Long.compare(id, other.id);
    }

    /** Written out, since a record's own is slow until it is optimised, and every scan looks these up. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Trixel that && id == that.id;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(id);
    }
}
