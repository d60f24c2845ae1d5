package org.trixel.piece;

import com.google.common.hash.Hashing;
import org.trixel.mesh.Box;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.codec.LittleEndian;

/**
 * A content hash of a {@link PointPatch}: half of a SHA-256 of its positions, times and indexes, as they are stored.
 * Scans cache the results of joins under it, since patches with equal digests have the same cells.
 */
public record PatchDigest(long first, long second) {
    /** The block's numbers count from the extent's corner and the first time. */
    static PatchDigest of(int cellCount, Box extent, TimeRange times, byte[] block) {
        byte[] hash = Hashing.sha256()
                .newHasher()
                .putInt(cellCount)
                .putInt(extent.south())
                .putInt(extent.west())
                .putLong(times.start())
                .putBytes(block)
                .hash()
                .asBytes();
        return new PatchDigest(LittleEndian.longAt(hash, 0), LittleEndian.longAt(hash, Long.BYTES));
    }
}
