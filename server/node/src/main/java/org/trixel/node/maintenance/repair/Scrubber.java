package org.trixel.node.maintenance.repair;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.DatasetId;
import org.trixel.node.data.LocalPieces;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Background scrubbing: reads every piece of this node and verifies its checksums, at a low rate, so that bit rot is
 * repaired before the other copies have rotted too. A piece that fails is put in doubt, and its batch reported to
 * {@link RepairService}. Between passes it rests twenty times as long as the last pass took, from 20 seconds to a day.
 */
final class Scrubber {
    /** About a percent of a core, and a terabyte in three days. */
    private static final long BYTES_PER_SECOND = 4 << 20;
    /** A seek is charged as this many bytes. */
    private static final long SEEK_BYTES = 4 << 10;

    /** Waking up costs more than reading a small piece does. */
    private static final long MIN_BYTES_BETWEEN_PAUSES = 256 << 10;

    private static final int REST_TO_PASS_RATIO = 20;
    private static final Duration MIN_REST = Duration.ofSeconds(20);
    private static final Duration MAX_REST = Duration.ofDays(1);
    /** A test raises it, so that only the test's job can find corruption. */
    private static final Duration FIRST_REST =
            Duration.ofSeconds(Long.getLong("trixel.firstScrubSeconds", MIN_REST.toSeconds()));

    private final ExpectedPieces expectedPieces;
    private final LocalPieces pieces;
    private final LogReplayBarrier replay;
    private final BiConsumer<DatasetId, StoredBatch> onAbsent;
    private Duration rest = FIRST_REST;
    private long bytesSincePause;

    Scrubber(
            ExpectedPieces expectedPieces,
            LocalPieces pieces,
            LogReplayBarrier replay,
            BiConsumer<DatasetId, StoredBatch> onAbsent) {
        this.expectedPieces = expectedPieces;
        this.pieces = pieces;
        this.replay = replay;
        this.onAbsent = onAbsent;
    }

    void restAndScrub() {
        InterruptibleWaits.sleep(rest);
        replay.awaitOpen();
        Stopwatch pass = new Stopwatch();
        expectedPieces.forEachBatchAfter(0, this::scrub);
        rest = Comparators.min(
                MAX_REST, pass.elapsed().multipliedBy(REST_TO_PASS_RATIO).plus(MIN_REST));
    }

    private void scrub(DatasetId dataset, StoredBatch batch) {
        // Counted rather than searched for, so that the pieces after a bad one are verified too.
        long absent = expectedPieces
                .all(dataset, batch)
                .filter(expected -> !isIntact(expected))
                .count();
        if (absent > 0) {
            onAbsent.accept(dataset, batch);
        }
    }

    private boolean isIntact(ExpectedPiece expected) {
        Optional<Integer> length = pieces.verify(expected.key());
        bytesSincePause += SEEK_BYTES + length.orElse(0);
        if (bytesSincePause >= MIN_BYTES_BETWEEN_PAUSES) {
            InterruptibleWaits.sleep(Duration.ofSeconds(bytesSincePause).dividedBy(BYTES_PER_SECOND));
            bytesSincePause = 0;
        }
        return length.isPresent();
    }
}
