package org.trixel.node.data;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.PieceBytes;

/**
 * The bytes of a piece on another node, by demand paging. A prefetch is only noted, and the first page that is needed
 * brings the noted ones that follow it in the same call. Thread-safe.
 */
final class PagedBytes implements PieceBytes {
    static final int PAGE_BYTES = 16 << 10;
    static final int MAX_PAGES_AT_ONCE = 64;

    private final int length;
    private final IntPredicate isCached;
    private final IntFunction<Optional<ByteString>> cached;
    private final Function<List<Integer>, ByteString> fetch;
    private final NavigableSet<Integer> noted = new ConcurrentSkipListSet<>();

    /** @param fetch gives the first of some pages, and offers all to the cache */
    PagedBytes(
            int length,
            IntPredicate isCached,
            IntFunction<Optional<ByteString>> cached,
            Function<List<Integer>, ByteString> fetch) {
        this.isCached = isCached;
        this.length = length;
        this.cached = cached;
        this.fetch = fetch;
    }

    /** Empty if it lies beyond the end. */
    static ByteString pageOf(PieceBytes piece, int number) {
        int start = Math.clamp((long) number * PAGE_BYTES, 0, piece.length());
        return UnsafeByteOperations.unsafeWrap(piece.read(start, Math.min(PAGE_BYTES, piece.length() - start)));
    }

    @Override
    public int length() {
        return length;
    }

    @Override
    public void read(int offset, int count, byte[] into) {
        if (offset < 0 || count < 0 || count > length - offset) {
            throw new TrixelException(ErrorCode.CORRUPT_DATA, "A piece is shorter than its header says.");
        }
        for (int done = 0; done < count; ) {
            int at = offset + done;
            int left = count - done;
            ByteString page = cached.apply(at / PAGE_BYTES).orElseGet(() -> {
                prefetch(at, left);
                return fetchFrom(at / PAGE_BYTES);
            });
            int part = Math.min(left, PAGE_BYTES - at % PAGE_BYTES);
            page.substring(at % PAGE_BYTES, at % PAGE_BYTES + part).copyTo(into, done);
            done += part;
        }
    }

    @Override
    public PieceBytes prefetch(int offset, int count) {
        int end = Math.ceilDiv(Math.clamp((long) offset + count, 0, length), PAGE_BYTES);
        IntStream.range(Math.max(0, offset) / PAGE_BYTES, end)
                .filter(isCached.negate())
                .forEach(noted::add);
        return this;
    }

    /** For one call's worth, since the cache may not keep more until it is read. */
    @Override
    public void await() {
        noted.stream().findFirst().ifPresent(this::fetchFrom);
    }

    private ByteString fetchFrom(int first) {
        noted.removeIf(isCached::test);
        List<Integer> numbers = Stream.concat(Stream.of(first), noted.tailSet(first, false).stream())
                .limit(MAX_PAGES_AT_ONCE)
                .toList();
        numbers.forEach(noted::remove);
        return fetch.apply(numbers);
    }
}
