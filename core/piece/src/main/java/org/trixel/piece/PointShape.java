package org.trixel.piece;

import org.trixel.mesh.Box;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.bitmap.CellMask;

/**
 * What a piece's header says of a {@link PointPatch}'s cells, so that a scan can skip the patch without reading it. The
 * positions themselves are the patch's first block.
 *
 * @param extent a bounding box of the cells' centres
 * @param times holds each cell's time for a swath, and is empty for a grid
 */
public record PointShape(int cellCount, Box extent, TimeRange times, PatchDigest digest) implements PatchShape {
    static final TimeRange NO_TIMES = new TimeRange(0, 0);

    @Override
    public CellMask cells() {
        return CellMask.first(cellCount);
    }

    @Override
    public int leadingBlocks() {
        return 1;
    }

    boolean hasTimes() {
        return times.start() < times.end();
    }

    void verifyDigest(byte[] positions) {
        Corruption.check(
                PatchDigest.of(cellCount, extent, times, positions).equals(digest),
                "positions do not have the digest that their patch gives");
    }

    void write(ByteWriter out) {
        out.writeVarint(cellCount);
        out.writeInt(extent.south());
        out.writeInt(extent.north());
        out.writeInt(extent.west());
        out.writeInt(extent.east());
        HeaderTimes.writeRange(times, 0, out);
        out.writeLong(digest.first());
        out.writeLong(digest.second());
    }

    static PointShape read(ByteReader in) {
        int cellCount = in.readBetween(1, Patch.MAX_CELLS);
        int south = in.readInt();
        int north = in.readInt();
        int west = in.readInt();
        int east = in.readInt();
        Corruption.check(
                Box.WORLD.south() <= south && south < north && north <= Box.WORLD.north(),
                "a patch has impossible latitudes");
        Corruption.check(
                Box.WORLD.west() <= west && west < east && east <= Box.WORLD.east(),
                "a patch has impossible longitudes");
        return new PointShape(
                cellCount,
                new Box(south, north, west, east),
                HeaderTimes.readRange(in, 0),
                new PatchDigest(in.readLong(), in.readLong()));
    }
}
