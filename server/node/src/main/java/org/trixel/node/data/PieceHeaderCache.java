package org.trixel.node.data;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.function.Function;
import org.trixel.model.tile.PieceKey;
import org.trixel.piece.Piece;

/**
 * Caches the disk locations and parsed headers of recently opened pieces, but none of their cells, so that a repeated
 * scan skips the index look-up and the parsing. A key always names the same cells, and every block is checksummed as it
 * is read. So a stale entry may make a read fail, but never makes it wrong. Thread-safe.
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
        Piece cached = pieces.getIfPresent(key);
        if (cached != null) {
            return cached;
        }
        Piece piece = fromDisk.apply(key);
        if (piece.isWhole()) {
            pieces.put(key, piece);
        }
        return piece;
    }

    boolean has(PieceKey key) {
        return pieces.getIfPresent(key) != null;
    }

    void forget(PieceKey key) {
        pieces.invalidate(key);
    }

    void forgetAll() {
        pieces.invalidateAll();
    }
}
