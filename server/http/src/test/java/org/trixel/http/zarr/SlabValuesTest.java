package org.trixel.http.zarr;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.result.ResultBlock;
import org.trixel.protocol.ResultCompression;
import org.trixel.protocol.ResultWire;

class SlabValuesTest {
    private static final int GROUPS = 1000;

    @Test
    void oneEntryIsReadThoughItIsPackedAsAQuotientOfAnother() {
        Random random = new Random(1);
        double[] counts = random.ints(GROUPS, 3, 100).asDoubleStream().toArray();
        double[] means = IntStream.range(0, GROUPS)
                .mapToDouble(group -> random.nextFloat() / counts[group])
                .toArray();
        for (double[][] values : List.of(new double[][] {counts, means}, new double[][] {means, counts})) {
            for (ResultCompression compression : ResultCompression.values()) {
                for (int entry = 0; entry < values.length; entry++) {
                    SlabValues slab = new SlabValues(new SlabGrid.Slab(0, GROUPS), entry, new long[0], Double.NaN);
                    ResultWire.encode(new ResultBlock.Dense(0, values), compression, slab::add);

                    assertThat(slab.whole()).isEqualTo(values[entry]);
                }
            }
        }
    }
}
