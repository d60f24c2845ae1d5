package org.trixel.node.query.scan;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.trixel.compute.task.TileInput;
import org.trixel.disk.DiskWaits;
import org.trixel.job.group.Chunk;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.MemoryAccount;

/**
 * Read-ahead across the tiles of one {@code Scan} request, so that the disk works while the cores do. It is a pipeline
 * of two stages, since a piece's header says which blocks to ask for: headers far ahead, and blocks less far. It rests
 * while all that is asked for is in the page cache already. Thread-safe.
 */
final class TileReadAhead {
    private static final int TILES_OF_HEADERS = 40;
    private static final int TILES_OF_BLOCKS = 24;
    private static final int MIN_TILES_OF_BLOCKS = 8;
    private static final long BYTES_OF_BLOCKS = 6 << 20;

    /** Some thousands of patches. */
    private static final long MAX_HEAP_BYTES = 3 << 20;

    private final Chunk chunk;
    private final IntFunction<TileInputLoader> loaders;
    private final IntPredicate isSummarised;
    private final BooleanSupplier mayReadBlocksAhead;
    private final Set<Integer> withHeaders = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Long> bytesByTile = new ConcurrentHashMap<>();

    /** Whether the last tiles that it fetched ahead had to come from the disk. */
    private volatile boolean isAheadCold;

    /**
     * @param loaders makes one for a tile, by its index in the request
     * @param isSummarised holds for the tiles whose cells will hardly be read
     */
    TileReadAhead(
            Chunk chunk,
            IntFunction<TileInputLoader> loaders,
            IntPredicate isSummarised,
            BooleanSupplier mayReadBlocksAhead) {
        this.isSummarised = isSummarised;
        this.chunk = chunk;
        this.loaders = loaders;
        this.mayReadBlocksAhead = mayReadBlocksAhead;
    }

    /** Starts to fetch the headers of a lane's tile and, if the disk is needed, those of the next ones. */
    void fetchHeaders(int item, TileQueue.Cursor cursor) {
        if (DiskWaits.happenDuring(() -> fetchHeaders(item))) {
            upcoming(cursor).forEach(this::fetchHeaders);
        }
    }

    /** Likewise, the blocks. Returns whether the disk is needed. */
    boolean fetch(TileInputLoader loader, TileInput input, TileQueue.Cursor cursor) {
        boolean readsAhead = mayReadBlocksAhead.getAsBoolean();
        boolean isCold = DiskWaits.happenDuring(() -> loader.fetch(chunk, input)) || (readsAhead && isAheadCold);
        if (isCold) {
            List<Integer> upcoming = upcoming(cursor);
            upcoming.forEach(this::fetchHeaders);
            if (readsAhead && isRunningLow(upcoming)) {
                refill(upcoming, loader);
            }
        }
        return isCold;
    }

    private List<Integer> upcoming(TileQueue.Cursor cursor) {
        return cursor.upcoming(TILES_OF_HEADERS).stream()
                .filter(item -> withHeaders.contains(item) || !isSummarised.test(item))
                .toList();
    }

    private void fetchHeaders(int item) {
        if (withHeaders.add(item)) {
            TileInputLoader loader = loaders.apply(item);
            loader.attempt(() -> {
                loader.prefetchHeaders(chunk);
                return true;
            });
        }
    }

    /** Each refill may wait behind other jobs' reads, so they are few. */
    private boolean isRunningLow(List<Integer> upcoming) {
        LongSummaryStatistics ahead = upcoming.stream()
                .takeWhile(bytesByTile::containsKey)
                .mapToLong(item -> bytesByTile.getOrDefault(item, 0L))
                .summaryStatistics();
        return ahead.getCount() < MIN_TILES_OF_BLOCKS && ahead.getSum() < BYTES_OF_BLOCKS;
    }

    private void refill(List<Integer> upcoming, TileInputLoader like) {
        long ahead = 0;
        for (int place = 0; place < Math.min(TILES_OF_BLOCKS, upcoming.size()) && ahead < BYTES_OF_BLOCKS; place++) {
            Long known = bytesByTile.putIfAbsent(upcoming.get(place), 0L);
            ahead += known == null ? fetchBlocks(upcoming.get(place), like) : known;
        }
    }

    /** It has a small account of its own, so that mere advice never makes a job wait for memory, or fail. */
    private long fetchBlocks(int item, TileInputLoader like) {
        var account = new MemoryAccount(
                MAX_HEAP_BYTES, _ -> MAX_HEAP_BYTES, MemoryAccount.current().caches());
        TileInputLoader loader = account.call(() -> loaders.apply(item));
        try {
            isAheadCold = DiskWaits.happenDuring(() -> account.run(() -> loader.attempt(() -> {
                loader.prefetchBlocksLike(like, chunk);
                return true;
            })));
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.LIMIT_EXCEEDED) {
                throw e;
            }
            // So large a tile keeps the disk busy by itself.
            bytesByTile.put(item, BYTES_OF_BLOCKS);
            return BYTES_OF_BLOCKS;
        }
        bytesByTile.put(item, loader.bytesRead());
        return loader.bytesRead();
    }
}
