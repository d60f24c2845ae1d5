package org.trixel.node.query.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.protocol.v1.BlockProto;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.JobFrame;

class ResultDeliveryTest {
    private static final JobFrame ONE_VALUE = JobFrame.newBuilder()
            .setBlock(BlockProto.newBuilder().addTrixels(8).addValues(ByteString.copyFrom(new byte[Double.BYTES])))
            .build();

    @Test
    void aBlockThatIsSentAgainCountsOnceAgainstTheLimit() {
        JobLimits threeValues = new JobLimits(3 * Double.BYTES, Long.MAX_VALUE);
        ResultDelivery delivery = new ResultDelivery(
                _ -> {},
                new JobTrafficCounter(new FakeNetwork()),
                threeValues,
                new ChunkSelection(FetchRequest.getDefaultInstance(), 2));
        Consumer<JobFrame> slow = delivery.newAttempt(0);
        Consumer<JobFrame> rival = delivery.newAttempt(0);
        Consumer<JobFrame> otherChunk = delivery.newAttempt(1);

        slow.accept(ONE_VALUE);
        rival.accept(ONE_VALUE);
        rival.accept(ONE_VALUE);
        slow.accept(ONE_VALUE);
        otherChunk.accept(ONE_VALUE);

        assertThatThrownBy(() -> otherChunk.accept(ONE_VALUE)).hasMessageContaining("comes to 32 bytes");
    }

    @Test
    void soDoesOneThatItsMergerSendsAgainInALaterTurn() {
        JobLimits twoValues = new JobLimits(2 * Double.BYTES, Long.MAX_VALUE);
        Consumer<JobFrame> merger = new ResultDelivery(
                        _ -> {},
                        new JobTrafficCounter(new FakeNetwork()),
                        twoValues,
                        new ChunkSelection(FetchRequest.getDefaultInstance(), 1))
                .newAttempt(0);

        merger.accept(ONE_VALUE.toBuilder().setValuesDone(0).build());
        merger.accept(ONE_VALUE.toBuilder().setValuesDone(1).build());
        merger.accept(ONE_VALUE.toBuilder().setValuesDone(1).build());

        assertThatThrownBy(() -> merger.accept(ONE_VALUE)).hasMessageContaining("comes to 24 bytes");
    }
}
