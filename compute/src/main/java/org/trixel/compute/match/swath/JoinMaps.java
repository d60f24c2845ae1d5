package org.trixel.compute.match.swath;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.function.Supplier;
import org.trixel.compute.match.search.VicinitySearch;
import org.trixel.job.join.Eligibility;
import org.trixel.model.cells.Unit;
import org.trixel.storage.piece.Patch;
import org.trixel.storage.piece.PointPatch;

/**
 * What {@link VicinitySearch} found for whole patches, kept from job to job in a small part of the heap. A key is a
 * digest of all that decides the matches, so no snapshot, replacement, compaction or split can make an entry wrong.
 * No value of any variable is kept.
 */
final class JoinMaps {
    private static final long BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final int ENTRY_BYTES = 200;

    /** With no more partner patches than this, a match fits in two bytes. */
    private static final int MOST_PATCHES = (Character.MAX_VALUE + VicinitySearch.OPEN) / Patch.MAX_CELLS;

    private static final Cache<HashCode, char[]> MAPS = CacheBuilder.newBuilder()
            .softValues()
            .maximumWeight(BYTES)
            .<HashCode, char[]>weigher((_, map) -> ENTRY_BYTES + Character.BYTES * map.length)
            .build();

    private final Eligibility.Within within;
    private final long millimetres;

    JoinMaps(Eligibility.Within within, long millimetres) {
        this.within = within;
        this.millimetres = millimetres;
    }

    /** @param search for all the cells of a swath's patch, among the near patches in their order */
    int[] of(PointPatch driver, List<PointPatch> near, Supplier<int[]> search) {
        if (near.size() > MOST_PATCHES) {
            return search.get();
        }
        HashCode key = keyOf(driver, near);
        char[] map = MAPS.getIfPresent(key);
        if (map != null) {
            return unpack(map);
        }
        int[] found = search.get();
        MAPS.put(key, pack(found));
        return found;
    }

    private HashCode keyOf(PointPatch driver, List<PointPatch> near) {
        Hasher hasher = Hashing.sha256().newHasher();
        hasher.putLong(within.millis()).putBoolean(within.isBackward()).putLong(millimetres);
        hasher.putBytes(driver.digest().asBytes());
        for (PointPatch patch : near) {
            byte[] name = ((Unit.Granule) patch.unit(0)).name().getBytes(UTF_8);
            hasher.putBytes(patch.digest().asBytes()).putInt(name.length).putBytes(name);
        }
        return hasher.hash();
    }

    private static char[] pack(int[] found) {
        char[] map = new char[found.length];
        for (int cell = 0; cell < map.length; cell++) {
            map[cell] = (char) (found[cell] - VicinitySearch.OPEN);
        }
        return map;
    }

    private static int[] unpack(char[] map) {
        int[] found = new int[map.length];
        for (int cell = 0; cell < map.length; cell++) {
            found[cell] = map[cell] + VicinitySearch.OPEN;
        }
        return found;
    }
}
