package org.trixel.model.cells;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;

/**
 * Identifies a curvilinear grid: the SHA-256 of each cell's latitude and longitude in turn, as big-endian 32-bit
 * microdegrees.
 */
public final class PositionDigest {
    private final Hasher hasher = Hashing.sha256().newHasher();

    /** Bands must come in order. */
    public void add(CellPositions band) {
        ByteBuffer bytes = ByteBuffer.allocate(2 * Integer.BYTES * band.latitudes().length);
        for (int cell = 0; cell < band.latitudes().length; cell++) {
            bytes.putInt(band.latitudes()[cell]).putInt(band.longitudes()[cell]);
        }
        hasher.putBytes(bytes.array());
    }

    /** In hexadecimal. Nothing may be added afterwards. */
    public String finish() {
        return hasher.hash().toString();
    }
}
