package org.trixel.compute.match.swath;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.function.Supplier;
import org.trixel.job.join.Eligibility;
import org.trixel.storage.piece.PointPatch;

/**
 * The nearest partners of whole patches, kept from job to job. A key is a digest of all that the search reads, so no
 * snapshot, replacement, compaction or split can make an entry wrong. Off unless {@code joinMapMebibytes} is set.
 */
final class JoinMaps {
    private static final long BYTES = Long.getLong("joinMapMebibytes", 0) << 20;
    private static final Cache<HashCode, int[]> MAPS = CacheBuilder.newBuilder()
            .maximumWeight(BYTES)
            .<HashCode, int[]>weigher((_, found) -> 200 + Integer.BYTES * found.length)
            .build();

    private JoinMaps() {}

    static int[] of(
            PointPatch driver, List<PointPatch> near, Eligibility.Within within, long millimetres, Supplier<int[]> search) {
        if (BYTES == 0) {
            return search.get();
        }
        // A benchmark sets the property to stand for the node whose copy of the tile is scanned.
        Hasher hasher = Hashing.sha256().newHasher().putInt(Integer.getInteger("copy", 0));
        hasher.putLong(within.millis()).putBoolean(within.isBackward()).putLong(millimetres);
        hasher.putBytes(driver.digest().asBytes());
        for (PointPatch patch : near) {
            String unit = patch.unit(0).toString();
            hasher.putBytes(patch.digest().asBytes()).putInt(unit.length()).putString(unit, UTF_8);
        }
        HashCode key = hasher.hash();
        int[] found = MAPS.getIfPresent(key);
        if (found == null) {
            found = search.get();
            MAPS.put(key, found);
        }
        return found;
    }
}
