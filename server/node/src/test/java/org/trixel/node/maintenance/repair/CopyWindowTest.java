package org.trixel.node.maintenance.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.piece.cut.Batch;

class CopyWindowTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1000, 2 << 20, 3 << 20, 8 << 20, Batch.MAX_PIECE_BYTES})
    void aFullWindowIsReservedAndFitsWhatRepairIsGuaranteed(long pieceBytes) {
        CopyWindow window =
                CopyWindow.of(LongStream.generate(() -> pieceBytes).limit(128).summaryStatistics());

        assertThat(window.repliesAhead()).isPositive();
        assertThat(window.heapBytes())
                .isBetween((window.repliesAhead() + 1) * pieceBytes, MemoryBudget.MAINTENANCE_GUARANTEED_BYTES);
    }
}
