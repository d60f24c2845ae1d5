package org.trixel.piece.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VarintTest {
    @Test
    void numbersOfEveryLengthHaveThePlainBytesAndAreReadBack() {
        Random random = new Random(1);
        long[] values = IntStream.range(0, 50 * Long.SIZE)
                .mapToObj(bits -> LongStream.of(1L << bits, (1L << bits) - 1, random.nextLong() >>> bits))
                .flatMapToLong(some -> some)
                .toArray();
        ByteWriter out = new ByteWriter(0);
        ByteArrayOutputStream plain = new ByteArrayOutputStream();
        for (long value : values) {
            out.writeVarint(value);
            long rest = value;
            for (; rest >>> 7 != 0; rest >>>= 7) {
                plain.write((int) rest | 0x80);
            }
            plain.write((int) rest);
        }
        assertThat(out.toByteArray()).isEqualTo(plain.toByteArray());
        ByteReader in = new ByteReader(out.toByteArray(), 0, out.size());
        assertThat(LongStream.generate(in::readVarint).limit(values.length).toArray())
                .isEqualTo(values);
        in.expectEnd();
    }
}
