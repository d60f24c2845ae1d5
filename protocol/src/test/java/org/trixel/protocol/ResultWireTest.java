package org.trixel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trixel.model.result.ResultBlock;
import org.trixel.protocol.v1.BlockProto;

class ResultWireTest {

    @Test
    void everyBitComesBackAndBytesThatAreAlwaysZeroAreNotSent() {
        Random random = new Random(1);
        for (int groups : new int[] {1, 2, 9, 70_000}) {
            for (int zeroBytes = 0; zeroBytes <= Double.BYTES; zeroBytes++) {
                long mask = zeroBytes == Double.BYTES ? 0 : -1L << Byte.SIZE * zeroBytes;
                // Without one bit of the exponent, none is NaN.
                double[] values = random.longs(groups)
                        .mapToDouble(bits -> Double.longBitsToDouble(bits & mask & ~(1L << 62)))
                        .toArray();
                values[groups / 2] = zeroBytes == 6 ? Double.NaN : values[0];
                List<BlockProto> messages = new ArrayList<>();
                ResultWire.encode(new ResultBlock.Dense(5, new double[][] {values}), messages::add);
                double[] received = messages.stream()
                        .flatMapToDouble(message ->
                                Arrays.stream(ResultWire.decode(message).values()[0]))
                        .toArray();
                assertThat(Arrays.equals(received, values)).isTrue();
                assertThat(messages.stream()
                                .mapToInt(message -> message.getValues(0).size())
                                .sum())
                        .isLessThanOrEqualTo(groups * Math.max(1, Double.BYTES - zeroBytes));
            }
        }
    }
}
