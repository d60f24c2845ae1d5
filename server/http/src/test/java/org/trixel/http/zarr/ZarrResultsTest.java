package org.trixel.http.zarr;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.HeaderWire;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.v1.Chunking;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.ResultFrame;

class ZarrResultsTest {
    private static final ResultLayout LAYOUT =
            new ResultLayout(List.of(), List.of(new ResultLayout.Entry("x", "max(a.b)", "", false, Double.NaN)), "", 1);

    private boolean hasRight = true;
    private final JobId job = JobId.random();
    private final JobRecord.Builder record = JobRecord.newBuilder().setText("first");
    private final ZarrResults results =
            new ZarrResults(new ParentBudget(1 << 30, () -> 0), _ -> Optional.of(record.build()));

    @Test
    void aKeptChunkIsNotGivenToACallerWhoseRightHasGoneSinceItsFirstCheck() {
        assertThat(readFromNodeWith(1)).isEqualTo(1);
        hasRight = false;
        assertThatThrownBy(this::readFromNodeWith).hasMessage("no right");
    }

    @Test
    void aJobThatTakesAnExpiredIdGetsNoneOfItsChunks() {
        assertThat(readFromNodeWith(1)).isEqualTo(1);
        assertThat(readFromNodeWith()).isEqualTo(1);
        record.setText("second");
        assertThat(readFromNodeWith(2)).isEqualTo(2);
    }

    @Test
    void aGroupThatDidNotComeIsAnError() {
        assertThatThrownBy(this::readFromNodeWith).hasMessageContaining("did not come");
    }

    private double readFromNodeWith(double... values) {
        ZarrResults.Fetcher node = (_, frames) -> {
            frames.accept(ResultFrame.newBuilder()
                    .setLayout(ResultWire.encode(LAYOUT).toBuilder().setHeader(HeaderWire.encode(LAYOUT)))
                    .setChunking(Chunking.newBuilder()
                            .addPeriodStarts(0)
                            .addCategoryStarts(0)
                            .addSpaceStarts(0))
                    .build());
            ResultWire.encode(
                    new ResultBlock.Dense(0, new double[][] {values}),
                    block -> frames.accept(
                            ResultFrame.newBuilder().setBlock(block).build()));
        };
        byte[] chunk = results.prepare(job, "x/0", node, _ -> checkState(hasRight, "no right"))
                .get()
                .orElseThrow();
        return ByteBuffer.wrap(Zstd.decompress(chunk, Double.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getDouble();
    }
}
