package org.trixel.piece.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;

/**
 * Successive records in a {@link Spool}, each of which holds some arrays: one record for each {@link PatchGroup} of a
 * band, with its frames at one step, or with its blocks of positions.
 */
final class SpooledRecords {
    private final Spool spool;
    private final long start;
    private final int[] ends;

    SpooledRecords(Spool spool, int count, IntFunction<List<byte[]>> arraysOf) {
        this.spool = spool;
        this.start = spool.size();
        this.ends = new int[count];
        ByteWriter content = new ByteWriter(256);
        for (int index = 0; index < count; index++) {
            content.clear();
            for (byte[] array : arraysOf.apply(index)) {
                content.writeVarint(array.length);
                content.write(array);
            }
            spool.append(content.array(), content.size());
            ends[index] = Math.toIntExact(spool.size() - start);
        }
    }

    SpooledRecords copyTo(Spool other) {
        return new SpooledRecords(other, ends.length, this::read);
    }

    List<byte[]> read(int index) {
        byte[] record = spool.read(start + ends[index] - size(index), start + ends[index]);
        List<byte[]> arrays = new ArrayList<>();
        for (ByteReader in = new ByteReader(record, 0, record.length - Spool.TRAILER_BYTES); in.remaining() > 0; ) {
            arrays.add(in.readBytes(in.readCount()));
        }
        return arrays;
    }

    int size(int index) {
        return ends[index] - (index == 0 ? 0 : ends[index - 1]);
    }

    int size() {
        return ends[ends.length - 1];
    }

    int largest() {
        return IntStream.range(0, ends.length).map(this::size).max().orElseThrow();
    }
}
