package org.trixel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trixel.model.result.ResultBlock;
import org.trixel.protocol.v1.BlockProto;
import org.trixel.protocol.v1.FetchRequest;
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
            ResultWire.encode(
                    block, ResultCompression.values()[1 + round / 100 % 2], packed -> unpacked.add(unpack(packed)));

            assertThat(unpacked).as("round %s", round).isEqualTo(plain);
        }
    }

    @Test
    void meansComeBackWhateverTheirCounts() {
        Random random = new Random(38);
        for (int round = 0; round < 2000; round++) {
            double[][] values = meansAndCounts(random, 1 + random.nextInt(300));
            for (int change = random.nextInt(3); change > 0; change--) {
                values[random.nextInt(2)][random.nextInt(values[0].length)] =
                        random.nextBoolean() ? AWKWARD[random.nextInt(AWKWARD.length)] : random.nextGaussian();
            }
            assertThat(unpack(only(values, ResultCompression.PLANES)))
                    .as("round %s", round)
                    .isEqualTo(only(values, ResultCompression.NONE));
        }
    }

    @Test
    void aMeanIsSentAsItsShorterSum() {
        double[][] values = meansAndCounts(new Random(39), 10_000);
        int alone = only(new double[][] {values[0]}, ResultCompression.PLANES)
                .getValues(0)
                .size();

        assertThat(only(values, ResultCompression.PLANES).getValues(0).size()).isLessThan(alone * 2 / 3);
    }

    @Test
    void anEarlierClientGetsThePackingsThatItKnows() {
        double[][] values = meansAndCounts(new Random(40), 1000);
        JobFrame frame = JobFrame.newBuilder()
                .setBlock(only(values, ResultCompression.PLANES))
                .build();
        FetchRequest earlier = FetchRequest.newBuilder().setAcceptsPacked(true).build();

        assertThat(ResultWire.readableWith(ResultCompression.readBy(earlier), frame)
                        .getBlock())
                .isEqualTo(only(values, ResultCompression.betweenNodes(8)))
                .extracting(BlockProto::getPackingsList)
                .isEqualTo(List.of(BlockProto.Packing.ZSTD, BlockProto.Packing.INTEGER_PLANES));
    }

    private static double[][] meansAndCounts(Random random, int groups) {
        double[] counts = random.ints(groups, 0, 100).asDoubleStream().toArray();
        double[] means = Arrays.stream(counts)
                .map(count -> count == 0 ? Double.NaN : Math.max(0, (float) random.nextGaussian()) / count)
                .toArray();
        return new double[][] {means, counts};
    }

    private static BlockProto only(double[][] values, ResultCompression compression) {
        List<BlockProto> messages = new ArrayList<>();
        ResultWire.encode(new ResultBlock.Dense(0, values), compression, messages::add);
        assertThat(messages).hasSize(1);
        return messages.getFirst();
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
        return ResultWire.readableWith(
                        ResultCompression.NONE,
                        JobFrame.newBuilder().setBlock(block).build())
                .getBlock();
    }
}
