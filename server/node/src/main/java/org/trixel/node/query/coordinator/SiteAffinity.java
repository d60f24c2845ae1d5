package org.trixel.node.query.coordinator;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SequencedMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.trixel.job.group.Chunk;
import org.trixel.node.query.plan.JobPlan;

/**
 * Work stealing with cache affinity, for the sites that share a call's chunks. Each time bucket has a favourite site, the
 * same for every job, so that a job finds the summaries which an earlier one has left there. A site takes another's chunk
 * only when it has none of its own among the next few. Not thread-safe.
 */
final class SiteAffinity {
    private static final int CHUNKS_AHEAD = 48;

    private final PrimitiveIterator.OfInt chunks;
    private final IntFunction<String> favourites;
    private final SequencedMap<Integer, String> next = new LinkedHashMap<>();

    SiteAffinity(IntStream chunks, IntFunction<String> favourites) {
        this.chunks = chunks.iterator();
        this.favourites = favourites;
    }

    /** Hashed, since a stripe has every n-th chunk, and n may be a multiple of the number of sites. */
    static IntFunction<String> favouritesOf(JobPlan plan, Collection<String> sites) {
        List<String> sorted = sites.stream().sorted().toList();
        List<Chunk> all = plan.chunks();
        return chunk -> {
            long bucket = plan.tiling().bucketOf(all.get(chunk).times().start()).start();
            return sorted.get(Hashing.consistentHash(Hashing.murmur3_128().hashLong(bucket), sorted.size()));
        };
    }

    boolean hasNext() {
        return !next.isEmpty() || chunks.hasNext();
    }

    /** For a site that has no others beside it. */
    int takeFirst() {
        return next.isEmpty() ? chunks.nextInt() : next.pollFirstEntry().getKey();
    }

    int takeFor(String site) {
        while (next.size() < CHUNKS_AHEAD && chunks.hasNext()) {
            int chunk = chunks.nextInt();
            next.put(chunk, favourites.apply(chunk));
        }
        int chunk = Maps.filterValues(next, site::equals).keySet().stream()
                .findFirst()
                .orElse(next.firstEntry().getKey());
        next.remove(chunk);
        return chunk;
    }
}
