package org.trixel.compute.series;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * A process-wide cache of {@link GroupMatrix}es, in at most a 64th of the heap. A regridded chunk, or a round of running
 * values, has only a few steps, so no scan could repay building its own.
 */
final class GroupMatrices {
    /** Stands for a job in the keys, which must not keep the job itself alive. */
    private static final LoadingCache<Job, Object> TOKENS =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(Object::new));

    private static final Cache<Key, GroupMatrix> MATRICES = CacheBuilder.newBuilder()
            .softValues()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 64)
            .<Key, GroupMatrix>weigher((_, matrix) -> matrix.bytesHeld())
            .build();

    private record Key(Object job, long firstSpace, long endSpace, PatchFootprint footprint) {}

    private final Object token;
    private final Chunk chunk;
    private final RectilinearGrid grid;

    GroupMatrices(Job job, Chunk chunk, RectilinearGrid grid) {
        token = TOKENS.getUnchecked(job);
        this.chunk = chunk;
        this.grid = grid;
    }

    GroupMatrix of(PatchFootprint footprint) {
        Key key = new Key(token, chunk.firstSpace(), chunk.endSpace(), footprint);
        // No scan may wait for another, which may be paused.
        GroupMatrix matrix = MATRICES.getIfPresent(key);
        if (matrix == null) {
            matrix = new GroupMatrix(chunk, grid, footprint);
            MATRICES.put(key, matrix);
        }
        return matrix;
    }
}
