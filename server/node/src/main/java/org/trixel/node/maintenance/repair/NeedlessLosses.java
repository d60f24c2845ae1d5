package org.trixel.node.maintenance.repair;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.BackupRegistry;
import org.trixel.catalog.state.CompactionRegistry;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tilings;
import org.trixel.node.data.HaloExchange;

/**
 * Tells which lost pieces have no cell of any version that is kept, as after their steps were ingested again. Those do not
 * count as missing, or their slots could never move. No empty piece takes their place, since a backup's catalog would
 * read that as having no cells. Thread-safe.
 */
final class NeedlessLosses {

    private enum Search {
        TO_REPEAT,
        GIVEN_UP
    }

    /** The pieces that repair has looked for in vain. Until then each is copied like any other. */
    private final Map<BatchId, Map<Tile, Search>> searched = new ConcurrentHashMap<>();

    /** An earlier answer only needs more. */
    private final LoadingCache<StoredBatch, Predicate<Tile>> tilesNeeded;

    private final Tilings tilings;
    private final BackupRegistry backups;
    private final Predicate<Tile> reachesAllHolders;

    NeedlessLosses(Catalog catalog, Predicate<Tile> reachesAllHolders) {
        this.reachesAllHolders = reachesAllHolders;
        backups = catalog.backups();
        tilings = catalog.view().tileMap().tilings();
        CompactionRegistry compactions = catalog.compactions();
        tilesNeeded = CacheBuilder.newBuilder()
                .maximumSize(2)
                .expireAfterWrite(Duration.ofSeconds(1))
                .build(CacheLoader.from(batch ->
                        compactions.tilesNeeded(batch.serial(), batch.id().number())));
    }

    /**
     * For a piece that no node at any site gave. A backup may need what no version does, and a holder that is down may have
     * it. So may one that has returned since it was asked, and so it then takes two searches in a row.
     *
     * @param unheard the pieces for which a call of this search has failed
     */
    void noteNotFound(ExpectedPiece piece, Set<PieceKey> unheard) {
        if (!isNeedless(piece)) {
            return;
        }
        Map<Tile, Search> tiles = searched.computeIfAbsent(piece.key().batch(), _ -> new ConcurrentHashMap<>());
        if (!piece.isSupplement()) {
            tiles.compute(piece.key().tile(), (tile, last) -> {
                if (last == Search.GIVEN_UP || !backups.mayHoldPieces()) {
                    return Search.GIVEN_UP;
                }
                boolean wasThorough = !unheard.contains(piece.key()) && reachesAllHolders.test(tile);
                return !wasThorough ? null : last == null ? Search.TO_REPEAT : Search.GIVEN_UP;
            });
        }
    }

    /** Supplements go by their batch, which may have millions. No backup needs them. */
    boolean excuses(ExpectedPiece absent) {
        Map<Tile, Search> tiles = searched.get(absent.key().batch());
        return tiles != null
                && (absent.isSupplement() || tiles.get(absent.key().tile()) == Search.GIVEN_UP)
                && isNeedless(absent);
    }

    /** A supplement that draws on a lost piece cannot be stored. Jobs gather what they need of it. */
    private boolean isNeedless(ExpectedPiece piece) {
        PieceKey key = piece.key();
        Stream<Tile> sources = piece.isSupplement()
                ? HaloExchange.sources(
                        piece.dataset(), piece.batch(), key.tile(), key.supplement(), tilings.of(piece.dataset()))
                : Stream.of(key.tile());
        return !sources.allMatch(tilesNeeded.getUnchecked(piece.batch()));
    }
}
