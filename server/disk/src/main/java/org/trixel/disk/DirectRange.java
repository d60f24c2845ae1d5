package org.trixel.disk;

import org.jspecify.annotations.Nullable;
import org.trixel.piece.PieceBytes;

/**
 * A piece of which one range is being read past the page cache, by {@link DirectReads}. If that fails, or its buffer is
 * taken back, the range is prefetched as any other.
 */
final class DirectRange implements PieceBytes {
    private final PieceBytes whole;
    private final DirectReads.Read read;
    private final long pieceOffset;
    private final int start;
    private final int rangeLength;
    private volatile boolean isAwaited;
    private volatile @Nullable PieceBytes fallback;

    DirectRange(PieceBytes whole, DirectReads.Read read, long pieceOffset, int start, int rangeLength) {
        this.whole = whole;
        this.read = read;
        this.pieceOffset = pieceOffset;
        this.start = start;
        this.rangeLength = rangeLength;
    }

    @Override
    public int length() {
        return whole.length();
    }

    @Override
    public void await() {
        if (!isAwaited) {
            if (!read.await()) {
                fallBack().await();
            }
            isAwaited = true;
        }
    }

    @Override
    public void read(int offset, int length, byte[] into) {
        if (offset < start || length <= 0 || length > start + rangeLength - offset) {
            whole.read(offset, length, into);
            return;
        }
        await();
        PieceBytes cached = fallback;
        if (cached != null) {
            cached.read(offset, length, into);
        } else if (!read.copy(pieceOffset + offset, length, into)) {
            fallBack().read(offset, length, into);
        }
    }

    private PieceBytes fallBack() {
        read.release();
        PieceBytes cached = whole.prefetch(start, rangeLength);
        fallback = cached;
        return cached;
    }

    @Override
    public PieceBytes prefetch(int offset, int length) {
        return whole.prefetch(offset, length);
    }

    @Override
    public void release() {
        read.release();
    }
}
