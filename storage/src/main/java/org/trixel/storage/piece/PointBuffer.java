package org.trixel.storage.piece;

import java.util.Arrays;
import org.trixel.mesh.Box;
import org.trixel.model.cells.Positions;
import org.trixel.storage.codec.Block;
import org.trixel.storage.codec.BlockBuffer;
import org.trixel.storage.codec.ByteReader;
import org.trixel.storage.codec.Curve;
import org.trixel.storage.codec.Damage;

/**
 * Memory for the positions of one {@link PointPatch} after another. Times and indexes are decoded only if they are asked
 * for. The arrays are by cell, may be longer than the patch, and must not be changed. Not thread-safe.
 */
public final class PointBuffer {
    private final BlockBuffer block = new BlockBuffer();
    private final int[] latitudes;
    private final int[] longitudes;

    /** Scratch space until the times are asked for. */
    private final long[] times;

    private PointShape shape;
    private ByteReader timesPart;
    private ByteReader indexesPart;
    private boolean hasTimes;

    public PointBuffer() {
        this(Patch.MAX_CELLS);
    }

    PointBuffer(int capacity) {
        latitudes = new int[capacity];
        longitudes = new int[capacity];
        times = new long[Curve.roomFor(capacity)];
    }

    PointBuffer load(PieceBytes bytes, PatchEntry entry) {
        shape = (PointShape) entry.shape();
        entry.readBlock(bytes, 0, block);
        ByteReader in = Block.open(block);
        ByteReader places = in.readPart();
        timesPart = shape.hasTimes() ? in.readPart() : in;
        indexesPart = in.readPart();
        in.expectEnd();
        hasTimes = !shape.hasTimes();
        Box extent = shape.extent();
        Curve.read(places, count(), extent.south(), latitudes, extent.west(), longitudes, times);
        int north = extent.north() == Box.WORLD.north() ? extent.north() : extent.north() - 1;
        Damage.check(
                areBetween(latitudes, extent.south(), north)
                        && areBetween(longitudes, extent.west(), extent.east() - 1),
                "a cell lies outside its patch");
        return this;
    }

    public int count() {
        return shape.cellCount();
    }

    public int[] latitudes() {
        return latitudes;
    }

    public int[] longitudes() {
        return longitudes;
    }

    /** Only of a swath. */
    public long[] times() {
        if (!hasTimes) {
            Curve.read(timesPart, count(), shape.times().start(), times);
            Damage.check(
                    areBetween(times, shape.times().start(), shape.times().end() - 1),
                    "a cell's time lies outside its patch");
            hasTimes = true;
        }
        return times;
    }

    /** Only once, and only if the buffer was made for this patch alone. */
    Positions toPositions() {
        return new Positions(latitudes, longitudes, Arrays.copyOf(times(), shape.hasTimes() ? count() : 0));
    }

    /** Only once. */
    long[] indexesInFile() {
        long[] indexes = new long[Curve.roomFor(count())];
        Curve.read(indexesPart, count(), 0, indexes);
        return indexes;
    }

    /** Both included. Signs are gathered, since the compiler makes vector code of that. */
    private boolean areBetween(int[] values, int least, int greatest) {
        int signs = 0;
        for (int i = 0, count = count(); i < count; i++) {
            signs |= (values[i] - least) | (greatest - values[i]);
        }
        return signs >= 0;
    }

    private boolean areBetween(long[] values, long least, long greatest) {
        long signs = 0;
        for (int i = 0, count = count(); i < count; i++) {
            signs |= (values[i] - least) | (greatest - values[i]);
        }
        return signs >= 0;
    }
}
