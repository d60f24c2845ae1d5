package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.protocol.v1.Seal;
import org.trixel.protocol.v1.SealList;

class SealCollectorTest {
    @Test
    void everyParcelIsInOneSealHoweverTheyRace() {
        SealCollector collector = new SealCollector(100, SealCollectorTest::join);

        IntStream.range(0, 10_000).parallel().forEach(_ -> collector.add(sealOf(ByteString.copyFromUtf8("p"))));

        assertThat(collector.all()).hasSizeLessThan(400);
        assertThat(collector.all().stream()
                        .mapToInt(seal -> seal.getStatement().size())
                        .sum())
                .isEqualTo(10_000);
    }

    private static SealList join(SealList some) {
        ByteString all = ByteString.copyFrom(
                some.getSealsList().stream().map(Seal::getStatement).toList());
        return SealList.newBuilder().addSeals(sealOf(all)).build();
    }

    private static Seal sealOf(ByteString statement) {
        return Seal.newBuilder().setStatement(statement).build();
    }
}
