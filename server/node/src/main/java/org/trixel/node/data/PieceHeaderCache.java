package org.trixel.node.data;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.function.Function;
import org.trixel.model.tile.PieceKey;
import org.trixel.piece.Piece;

/**
 * The places and headers of the pieces that were lately opened; no cells. A key always names the same cells, and every
 * block is checked as it is read. So an entry that is out of date may make a read fail, but never makes it wrong.
 */
final class PieceHeaderCache {
    private static final long MAX_BYTES = Math.max(1 << 20, Runtime.getRuntime().maxMemory() / 24);

    private final Cache<PieceKey, Piece> pieces = Caffeine.newBuilder()
            .softValues()
            .maximumWeight(MAX_BYTES)
            .<PieceKey, Piece>weigher((_, piece) -> piece.bytesHeld())
            .expireAfterWrite(Duration.ofMinutes(5))
            .executor(Runnable::run)
            .build();

    Piece open(PieceKey key, Function<PieceKey, Piece> fromDisk) {
        Piece known = pieces.getIfPresent(key);
        if (known != null) {
            return known.reopen();
        }
        Piece piece = fromDisk.apply(key);
        if (piece.isWhole()) {
            pieces.put(key, piece);
        }
        return piece;
    }

    void forget(PieceKey key) {
        pieces.invalidate(key);
    }

    void forgetAll() {
        pieces.invalidateAll();
    }
}
