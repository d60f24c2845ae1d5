package org.trixel.node.query.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.protocol.v1.TileProto;

class ScanListMemoryTest {
    private static final int MORE_THAN_FIT = 1_000_000;

    private final ScanListMemory lists = new ScanListMemory(new ParentBudget(1L << 30, () -> 0));

    @Test
    @SuppressWarnings("NullAway") // The nulls show that the refusal comes before any other part is used.
    void aScanIsRefusedBeforeItsTilesAreDecodedWhileOthersFillThePool() {
        ScanRequest request = ScanRequest.newBuilder()
                .addAllTiles(Collections.nCopies(16_384, TileProto.getDefaultInstance()))
                .build();
        try (CpuScheduler cpu = new CpuScheduler(1);
                var _ = lists.hold(MORE_THAN_FIT)) {
            ScanService scanService =
                    new ScanService(null, null, null, null, null, null, null, null, null, cpu, null, null, lists);

            assertThatThrownBy(() -> scanService.scan(null, request, _ -> {}))
                    .isInstanceOfSatisfying(
                            TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
        }
    }

    @Test
    void longListsLeaveRoomForShortOnesAndGiveTheirsBack() {
        try (var _ = lists.hold(MORE_THAN_FIT)) {
            lists.hold(1000).close();
        }
        lists.hold(MORE_THAN_FIT).close();
    }
}
