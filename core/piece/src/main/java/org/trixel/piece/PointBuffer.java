package org.trixel.piece;

import java.util.Arrays;
import org.trixel.mesh.Box;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.position.CurveReader;

/**
 * A reusable buffer into which a scan decodes the positions of one {@link PointPatch} after another. Times and indexes
 * are decoded only if they are asked for. The arrays are indexed by cell, may be longer than the patch, and must not be
 * changed. Not thread-safe.
 */
public final class PointBuffer {
    private static final String TIME_OUTSIDE = "a cell's time lies outside its patch";

    private final BlockBuffer block = new BlockBuffer();
    private final CurveReader curves = new CurveReader();
    private final int[] latitudes;
    private final int[] longitudes;
    private int[] delays = {};
    private long[] times = {};
    private PointShape shape;
    private ByteReader timesPart;
    private ByteReader indexesPart;
    private int count;
    private boolean hasDelays;
    private boolean hasTimes;

    public PointBuffer() {
        this(Patch.MAX_CELLS);
    }

    @SuppressWarnings("NullAway.Init") // open() sets the shape and the parts, before anything is read.
    PointBuffer(int capacity) {
        latitudes = new int[CurveReader.roomFor(capacity)];
        longitudes = new int[latitudes.length];
    }

    /** Finds the parts of a patch's block, and decodes none. Returns that of the latitudes and longitudes. */
    ByteReader open(PieceBytes bytes, PatchEntry entry) {
        shape = (PointShape) entry.shape();
        count = shape.cellCount();
        entry.readBlock(bytes, 0, block);
        ByteReader in = ChecksummedBlock.open(block);
        ByteReader places = in.readPart();
        timesPart = shape.hasTimes() ? in.readPart() : in;
        indexesPart = in.readPart();
        in.expectEnd();
        hasDelays = false;
        hasTimes = !shape.hasTimes();
        return places;
    }

    PointBuffer load(PieceBytes bytes, PatchEntry entry) {
        ByteReader places = open(bytes, entry);
        Box extent = shape.extent();
        int north = extent.north() == Box.WORLD.north() ? extent.north() : extent.north() - 1;
        int[] origins = {extent.south(), extent.west()};
        int[] greatest = {north - extent.south(), extent.east() - 1 - extent.west()};
        Corruption.check(
                curves.read(places, count(), new int[][] {latitudes, longitudes}, origins, greatest),
                "a cell lies outside its patch");
        return this;
    }

    /** For a grid's cells that are in no piece. */
    public void load(CellPositions positions) {
        count = positions.latitudes().length;
        System.arraycopy(positions.latitudes(), 0, latitudes, 0, count);
        System.arraycopy(positions.longitudes(), 0, longitudes, 0, count);
    }

    public int count() {
        return count;
    }

    public int[] latitudes() {
        return latitudes;
    }

    public int[] longitudes() {
        return longitudes;
    }

    /** Milliseconds after the patch's first time. Only of a swath's patch whose times span less than 2^31. */
    public int[] delays() {
        if (!hasDelays) {
            delays = delays.length == 0 ? new int[latitudes.length] : delays;
            int[] greatest = {Math.toIntExact(maxDelay())};
            Corruption.check(curves.read(timesPart, count(), new int[][] {delays}, new int[1], greatest), TIME_OUTSIDE);
            hasDelays = true;
        }
        return delays;
    }

    /** Only of a swath. */
    public long[] times() {
        if (!hasTimes) {
            times = times.length == 0 ? new long[latitudes.length] : times;
            readTimes(shape.times(), count());
            hasTimes = true;
        }
        return times;
    }

    private void readTimes(TimeRange range, int count) {
        if (maxDelay() > Integer.MAX_VALUE) {
            curves.read(timesPart, count, range.start(), times);
            Corruption.check(Arrays.stream(times, 0, count).allMatch(range::contains), TIME_OUTSIDE);
            return;
        }
        int[] after = delays();
        long first = range.start();
        for (int cell = 0; cell < count; cell++) {
            times[cell] = first + after[cell];
        }
    }

    private long maxDelay() {
        return shape.times().end() - 1 - shape.times().start();
    }

    CellPositions toPositions() {
        return new CellPositions(
                Arrays.copyOf(latitudes, count()),
                Arrays.copyOf(longitudes, count()),
                Arrays.copyOf(times(), shape.hasTimes() ? count() : 0));
    }

    /** May be called only once for each patch. */
    long[] indexesInFile() {
        long[] indexes = new long[CurveReader.roomFor(count())];
        curves.read(indexesPart, count(), 0, indexes);
        return indexes;
    }
}
