package org.trixel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trixel.model.result.ResultBlock;
import org.trixel.protocol.v1.BlockProto;
import org.trixel.protocol.v1.JobFrame;

class PackedValuesTest {
    private static final double[] AWKWARD = {
        0, -0.0, 1, -1, 0.5, Double.NaN, Integer.MAX_VALUE, Integer.MIN_VALUE, 0x1p31, 1e300, Double.MIN_VALUE
    };

    @Test
    void everyBitOfEveryValueComesBack() {
        Random random = new Random(37);
        for (int round = 0; round < 2000; round++) {
            double[][] values = new double[1 + random.nextInt(3)][1 + random.nextInt(round % 100 == 0 ? 100_000 : 20)];
            for (double[] entry : values) {
                double usual = AWKWARD[random.nextInt(AWKWARD.length)];
                int kind = random.nextInt(3);
                Arrays.setAll(entry, _ -> kind == 0 ? usual : kind == 1 ? random.nextInt() : random.nextGaussian());
                if (random.nextBoolean()) {
                    entry[random.nextInt(entry.length)] = AWKWARD[random.nextInt(AWKWARD.length)];
                }
            }
            ResultBlock block = new ResultBlock.Dense(round, values);
            List<BlockProto> plain = new ArrayList<>();
            List<BlockProto> unpacked = new ArrayList<>();
            ResultWire.encode(block, plain::add);
            ResultWire.encode(block, /* packs= */ true, packed -> unpacked.add(unpack(packed)));

            assertThat(unpacked).as("round %s", round).isEqualTo(plain);
        }
    }

    @Test
    void emptyGroupsTakeNextToNoBytes() {
        double[][] values = new double[2][100_000];
        Arrays.fill(values[0], Double.NaN);
        List<BlockProto> plain = new ArrayList<>();
        List<BlockProto> packed = new ArrayList<>();
        ResultWire.encode(new ResultBlock.Dense(7, values), plain::add);
        ResultWire.encodeRepeated(new double[] {Double.NaN, 0}, 7, 100_000, packed::add);

        assertThat(packed.stream().map(PackedValuesTest::unpack).toList()).isEqualTo(plain);
        assertThat(packed.stream().mapToInt(BlockProto::getSerializedSize).sum())
                .isLessThan(200);
    }

    private static BlockProto unpack(BlockProto block) {
        return ResultWire.unpacked(JobFrame.newBuilder().setBlock(block).build())
                .getBlock();
    }
}
