package org.trixel.compute.match.swath;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheStats;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.cells.IngestUnit;
import org.trixel.piece.PointPatch;

/**
 * A process-wide cache of {@link JoinMap}s, which lets a later job skip the search. It takes at most a sixteenth of the
 * heap. A key holds everything that decides the matches, including digests of the patches, so no snapshot, replacement,
 * compaction or split can make an entry wrong. No value of any variable is cached.
 */
public final class JoinMaps {
    private static final long BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final int ENTRY_BYTES = 250;

    private static final Cache<Key, JoinMap> MAPS = CacheBuilder.newBuilder()
            .softValues()
            .recordStats()
            .maximumWeight(BYTES)
            .<Key, JoinMap>weigher((key, map) -> ENTRY_BYTES + key.bytes() + map.bytes())
            .build();

    /**
     * The join's distance and time, the digests of the driving patch and of the near ones, and their granules' names.
     */
    private record Key(long[] numbers, List<String> granules) {
        int bytes() {
            return Long.BYTES * numbers.length
                    + granules.stream().mapToInt(name -> 48 + name.length()).sum();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Key that && Arrays.equals(numbers, that.numbers) && granules.equals(that.granules);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(numbers);
        }
    }

    private final TimeEligibility.Within within;
    private final long millimetres;

    JoinMaps(TimeEligibility.Within within, long millimetres) {
        this.within = within;
        this.millimetres = millimetres;
    }

    /** Since the process started. */
    public static CacheStats stats() {
        return MAPS.stats();
    }

    /** @param search for all the cells of a swath's patch, among the near patches in their order */
    @Nullable
    JoinMap of(PointPatch driver, List<PointPatch> near, Supplier<@Nullable JoinMap> search) {
        Key key = keyOf(driver, near);
        JoinMap map = MAPS.getIfPresent(key);
        if (map == null) {
            map = search.get();
            if (map != null) {
                MAPS.put(key, map);
            }
        }
        return map;
    }

    private Key keyOf(PointPatch driver, List<PointPatch> near) {
        LongBuffer numbers = LongBuffer.allocate(5 + 2 * near.size());
        numbers.put(within.millis()).put(within.isBackward() ? 1 : 0).put(millimetres);
        numbers.put(driver.digest().first()).put(driver.digest().second());
        List<String> granules = new ArrayList<>(near.size());
        for (PointPatch patch : near) {
            numbers.put(patch.digest().first()).put(patch.digest().second());
            granules.add(((IngestUnit.Granule) patch.unit(0)).name());
        }
        return new Key(numbers.array(), granules);
    }
}
