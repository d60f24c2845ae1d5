package org.trixel.http.zarr;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.BlockProto;

/**
 * The ids along the dimension {@code trixel}, which Zarr needs before any value. A coarse level has them all, so that
 * its metadata need not wait for the job. A fine one has those that are not empty.
 */
final class TrixelAxis {
    private static final int MAX_WHOLE_LEVEL = 7;
    private static final int MAX_IDS = 1 << 20;

    private final LongConsumer charge;
    private long[] ids = {};
    private int count;

    private TrixelAxis(LongConsumer charge) {
        this.charge = charge;
    }

    /**
     * @param result passes on every block of the result, if it is called
     * @param charge is told of each growth of the memory in use meanwhile
     */
    static long[] idsAt(int level, Consumer<Consumer<BlockProto>> result, LongConsumer charge) {
        if (level <= MAX_WHOLE_LEVEL) {
            return LongStream.range(8L << 2 * level, 16L << 2 * level).toArray();
        }
        TrixelAxis axis = new TrixelAxis(charge);
        result.accept(block -> block.getTrixelsList().forEach(axis::add));
        axis.dropRepeats();
        return Arrays.copyOf(axis.ids, axis.count);
    }

    private void add(long id) {
        if (count == ids.length) {
            dropRepeats();
            int length = 2 * count + 1024;
            charge.accept((long) Long.BYTES * (length - ids.length));
            ids = Arrays.copyOf(ids, length);
        }
        ids[count++] = id;
    }

    private void dropRepeats() {
        Arrays.sort(ids, 0, count);
        int distinct = 0;
        for (int i = 0; i < count; i++) {
            if (distinct == 0 || ids[i] != ids[distinct - 1]) {
                ids[distinct++] = ids[i];
            }
        }
        count = distinct;
        if (count > MAX_IDS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A result with over %,d trixels is not served as Zarr. Fetch it with 'trixel result'.",
                    MAX_IDS);
        }
    }
}
