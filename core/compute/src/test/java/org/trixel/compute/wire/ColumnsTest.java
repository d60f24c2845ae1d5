package org.trixel.compute.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trixel.testing.RandomSearch;

class ColumnsTest {
    private final Random random = RandomSearch.random();

    @Test
    void aColumnComesBackWhicheverBitsItUsesAndTakesOnlyThose() {
        for (int bits = 0; bits <= Long.SIZE; bits++) {
            for (int shift = 0; shift <= Long.SIZE - bits; shift++) {
                long mask = (bits == Long.SIZE ? -1 : (1L << bits) - 1) << shift;
                long[] column = random.longs(random.nextInt(12))
                        .map(value -> value & mask)
                        .toArray();
                WireWriter out = new WireWriter();
                System.arraycopy(column, 0, out.column(column.length), 0, column.length);
                out.writeColumn(column.length);
                assertThat(out.size()).isLessThanOrEqualTo(2 + column.length * Math.ceilDiv(bits, Byte.SIZE));
                WireReader in = new WireReader(out.toBytes());
                assertThat(in.readColumn(column.length)).isEqualTo(column);
                assertThat(in.isAtEnd()).isTrue();
            }
        }
    }
}
