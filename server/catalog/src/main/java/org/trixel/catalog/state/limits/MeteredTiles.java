package org.trixel.catalog.state.limits;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.TileSetProto;

/**
 * Decodes and encodes sets of tiles for one log entry, and charges its {@link EntryBudget} for them. A few bytes of
 * runs can name a great many tiles, and each of those may have been split into many leaves.
 */
public record MeteredTiles(EntryBudget budget) {
    /** Finding a leaf's holders takes a walk down from its base tile. */
    private static final int STEPS_A_SPLIT_TILE = 16;

    private static final int HEAP_BYTES_A_PERIOD = 256;

    /** Refuses a set that is malformed, or too large for one batch. */
    static long count(TileSetProto tiles) {
        long count = 0;
        for (TileSetProto.Period period : tiles.getPeriodsList()) {
            checkArgument(period.getRunsCount() % 2 == 0, "a run of tiles has no length");
            for (int run = 1; run < period.getRunsCount(); run += 2) {
                count += Math.clamp(period.getRuns(run), 0, StoredBatch.MAX_TILES + 1);
            }
        }
        checkFitsBatch(count);
        return count;
    }

    public static void checkFitsBatch(long tiles) {
        if (tiles > StoredBatch.MAX_TILES) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A batch of the ingest touches over %d tiles. Ingest fewer files at a time.",
                    StoredBatch.MAX_TILES);
        }
    }

    public List<Tile> decode(TileSetProto tiles) {
        budget.chargeSteps(count(tiles));
        return TileSetWire.decode(tiles);
    }

    /** For a set that is kept until the entry is written. */
    public TileSetProto encode(List<Tile> tiles) {
        TileSetProto set = TileSetWire.encode(tiles);
        for (TileSetProto.Period period : set.getPeriodsList()) {
            budget.chargeHeap(HEAP_BYTES_A_PERIOD + (long) Long.BYTES * period.getRunsCount());
        }
        return set;
    }

    public List<Tile> leaves(TileMap map, List<Tile> tiles) {
        budget.chargeSteps(3L * tiles.size());
        List<Tile> leaves = new ArrayList<>();
        for (Tile tile : tiles) {
            leaves.addAll(map.leaves(tile, _ -> {
                budget.chargeSteps(STEPS_A_SPLIT_TILE);
                return true;
            }));
            checkFitsBatch(leaves.size());
        }
        return leaves;
    }
}
