package org.trixel.node.maintenance.repair;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.disk.ScrubMark;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.tile.PieceKey;
import org.trixel.node.data.LocalPieces;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Background scrubbing: reads every piece of this node and verifies its checksums, at a low rate, so that bit rot is
 * repaired before the other copies have rotted too. A piece that fails is put in doubt, and its batch reported to
 * {@link RepairService}. Between passes it rests twenty times as long as the last pass took, from 20 seconds to a day.
 * It notes its progress on the disk, so that a pass of weeks goes on after a restart.
 */
final class Scrubber {
    /** Waking up costs more than reading a small piece does. */
    private static final Duration MIN_BETWEEN_PAUSES = Duration.ofMillis(60);

    /** Noting how far it has come writes a file. */
    private static final Duration BETWEEN_MARKS = Duration.ofMinutes(10);

    private static final int REST_TO_PASS_RATIO = 20;
    private static final Duration MIN_REST = Duration.ofSeconds(20);
    private static final Duration MAX_REST = Duration.ofDays(1);
    /** A test raises it, so that only the test's job can find corruption. */
    private static final Duration FIRST_REST =
            Duration.ofSeconds(Long.getLong("trixel.firstScrubSeconds", MIN_REST.toSeconds()));

    private final ExpectedPieces expectedPieces;
    private final Supplier<Stream<PieceKey>> unexpectedPieces;
    private final LocalPieces pieces;
    private final LogReplayBarrier replay;
    private final BiConsumer<DatasetId, StoredBatch> onAbsent;
    private Duration rest = FIRST_REST;
    private final Stopwatch sinceMark = new Stopwatch();
    private final Stopwatch sincePause = new Stopwatch();
    private long piecesSincePause;
    private long bytesSincePause;
    private long bytesStored;

    /** Null until it has been read from the disk. */
    private volatile @Nullable ScrubMark mark;

    Scrubber(
            ExpectedPieces expectedPieces,
            Supplier<Stream<PieceKey>> unexpectedPieces,
            LocalPieces pieces,
            LogReplayBarrier replay,
            BiConsumer<DatasetId, StoredBatch> onAbsent) {
        this.expectedPieces = expectedPieces;
        this.unexpectedPieces = unexpectedPieces;
        this.pieces = pieces;
        this.replay = replay;
        this.onAbsent = onAbsent;
    }

    void restAndScrub() {
        mark();
        InterruptibleWaits.sleep(rest);
        replay.awaitOpen();
        Stopwatch pass = new Stopwatch();
        finishPass();
        rest = Comparators.min(
                MAX_REST, pass.elapsed().multipliedBy(REST_TO_PASS_RATIO).plus(MIN_REST));
    }

    /** Goes on with the pass that is under way, or else makes a new one. */
    void finishPass() {
        ScrubMark resumed = mark();
        long began = resumed.began() == 0 ? System.currentTimeMillis() : resumed.began();
        bytesStored = pieces.bytesStored();
        sincePause.restart();
        expectedPieces.forEachBatchAfter(resumed.serial(), (dataset, batch) -> {
            advance(new ScrubMark(batch.serial() - 1, began, resumed.lastBegan()));
            scrub(dataset, batch);
        });
        unexpectedPieces.get().forEach(this::isIntact);
        advance(new ScrubMark(0, 0, began));
    }

    /** How long ago the last whole pass began. Every piece that was here then has been read since. */
    Optional<Duration> age() {
        return Optional.ofNullable(mark)
                .filter(known -> known.lastBegan() != 0)
                .map(known -> Duration.ofMillis(Math.max(0, System.currentTimeMillis() - known.lastBegan())));
    }

    private ScrubMark mark() {
        ScrubMark known = mark;
        if (known == null) {
            known = pieces.scrubMark();
            mark = known;
        }
        return known;
    }

    private void advance(ScrubMark reached) {
        mark = reached;
        if (sinceMark.elapsed().compareTo(BETWEEN_MARKS) >= 0 && pieces.hasRoomInFolder()) {
            sinceMark.restart();
            bytesStored = pieces.bytesStored();
            pieces.noteScrubMark(reached);
        }
    }

    private void scrub(DatasetId dataset, StoredBatch batch) {
        // Counted rather than searched for, so that the pieces after a bad one are verified too.
        long absent = expectedPieces
                .all(dataset, batch)
                .filter(expected -> !isIntact(expected.key()))
                .count();
        if (absent > 0) {
            onAbsent.accept(dataset, batch);
        }
    }

    private boolean isIntact(PieceKey key) {
        Optional<Integer> length = pieces.verify(key);
        piecesSincePause++;
        bytesSincePause += length.orElse(0);
        Duration allowed = ScrubPace.timeFor(piecesSincePause, bytesSincePause, bytesStored);
        if (allowed.compareTo(MIN_BETWEEN_PAUSES) >= 0) {
            InterruptibleWaits.sleep(Comparators.max(Duration.ZERO, allowed.minus(sincePause.elapsed())));
            sincePause.restart();
            piecesSincePause = 0;
            bytesSincePause = 0;
        }
        return length.isPresent();
    }
}
