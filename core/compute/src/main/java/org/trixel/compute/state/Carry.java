package org.trixel.compute.state;

import org.trixel.compute.wire.WireReader;
import org.trixel.mesh.Trixel;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The running values of one tile's cells after its last step. A scan hands them to the merger, which hands them to the
 * scans of the next tiles at that place. They are raw, and so stay within a site.
 *
 * @param bytes the trixel's id, the period between restarts, and then the values as the job's scanner keeps them
 */
public record Carry(Trixel trixel, byte[] bytes) {
    /** Two must fit in a message, since a tile that is split in time may follow both a smaller and a larger one. */
    public static final int MAX_BYTES = 24 << 20;

    public static Carry of(byte[] bytes) {
        return new Carry(new Trixel(new WireReader(bytes).readUnsigned()), bytes);
    }

    /** In one tile, if each has so many values. */
    public static int maxCells(int columns) {
        return MAX_BYTES / Double.BYTES / (columns + 1);
    }

    public static TrixelException tooLarge() {
        return new TrixelException(
                ErrorCode.LIMIT_EXCEEDED,
                "The running values of one tile's cells take more than %,d bytes. Use fewer running values, give 'for_each' fewer values, or narrow the job's 'region'.",
                MAX_BYTES);
    }

    public boolean overlaps(Trixel other) {
        return trixel.contains(other) || other.contains(trixel);
    }
}
