package org.trixel.piece;

import org.trixel.mesh.Box;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.Corruption;

/**
 * A bounding box of some patches, with all four edges included: in rows and columns for a rectilinear grid, and in
 * microdegrees for points. A piece's header has one for each {@link DirectoryPage}.
 */
record PatchBox(int south, int north, int west, int east) {
    static PatchBox of(PatchShape shape) {
        return switch (shape) {
            case GridShape grid -> grid.box();
            case PointShape points -> {
                Box extent = points.extent();
                yield new PatchBox(extent.south(), extent.north(), extent.west(), extent.east());
            }
        };
    }

    PatchBox span(PatchBox other) {
        return new PatchBox(
                Math.min(south, other.south),
                Math.max(north, other.north),
                Math.min(west, other.west),
                Math.max(east, other.east));
    }

    boolean covers(PatchBox other) {
        return south <= other.south && north >= other.north && west <= other.west && east >= other.east;
    }

    /** Holds the centres of these rows and columns. */
    Box extentOn(RectilinearGrid grid) {
        Corruption.check(
                south >= 0 && west >= 0 && north < grid.rows() && east < grid.columns(),
                "a patch lies outside its grid");
        return PatchExtents.around(
                grid.latitude(south), grid.latitude(north), grid.longitude(west), grid.longitude(east));
    }

    void write(ByteWriter out) {
        out.writeInt(south);
        out.writeInt(north);
        out.writeInt(west);
        out.writeInt(east);
    }

    static PatchBox read(ByteReader in) {
        PatchBox box = new PatchBox(in.readInt(), in.readInt(), in.readInt(), in.readInt());
        Corruption.check(box.south <= box.north && box.west <= box.east, "a box is inside out");
        return box;
    }
}
