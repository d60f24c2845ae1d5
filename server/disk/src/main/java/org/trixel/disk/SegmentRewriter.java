package org.trixel.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * The segment cleaner of the log-structured store. It reclaims the space of <i>dead</i> records, those that were
 * removed or put again: it appends a segment's live records to the newest segment, and then deletes the old file. A
 * crash at any step leaves each piece in one place or in both. A file is never deleted while it has a live record, even
 * a corrupt one. For one thread at a time.
 */
final class SegmentRewriter implements DiskLeveller.Mover {
    /** A segment is rewritten once this share of it is dead, so at most three bytes are copied for each one freed. */
    private static final int DEAD_SHARE = 4;

    private static final int DEAD_SHARE_WHEN_FULL = 32;

    /** Puts take their turns in between. */
    private static final int BYTES_PER_STEP = 4 << 20;

    private final Volumes volumes;
    private final SegmentInventory inventory;
    private final GroupCommitQueue queue;
    private final PieceAppender appender;
    private final Runnable onLoss;

    /** The segments with live records that failed their checks. They wait until those are put again or removed. */
    private final Set<Integer> damaged = new HashSet<>();

    /** The segments whose files were not there, or not whole, at the last look. */
    private Set<Integer> vanished = Set.of();

    SegmentRewriter(
            Volumes volumes,
            SegmentInventory inventory,
            GroupCommitQueue queue,
            PieceAppender appender,
            Runnable onLoss) {
        this.volumes = volumes;
        this.inventory = inventory;
        this.queue = queue;
        this.appender = appender;
        this.onLoss = onLoss;
    }

    /**
     * A segment is rewritten once one part in {@code deadShare} is dead; or any, if at most {@code cheapBytes} are
     * live.
     */
    private record Threshold(int deadShare, long cheapBytes) {}

    /**
     * The emptiest first, since it makes room for the others. One that cannot be read does not hold up the rest.
     *
     * @param isThorough whether a small segment is rewritten for a single dead byte
     */
    void run(boolean isThorough) throws IOException {
        noteVanishedFiles();
        IOException failure = null;
        for (Volume volume : volumes.all()) {
            Threshold threshold = thresholdOf(volume.room().freeSpace(), isThorough);
            Map<Integer, Long> wasteful = new TreeMap<>();
            volume.files().lengths().keySet().stream()
                    .filter(segment -> isWasteful(volume, segment, threshold))
                    .forEach(segment -> wasteful.put(segment, inventory.liveBytes(segment)));
            for (int segment : wasteful.keySet().stream()
                    .sorted(Comparator.comparing(wasteful::get))
                    .toList()) {
                try {
                    rewriteIf(
                            () -> isWasteful(volume, segment, threshold), volume, segment, PieceDealer.inPlace(volume));
                } catch (IOException e) {
                    failure = volume.isLost() ? failure : e;
                }
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    private static Threshold thresholdOf(FreeSpace freeSpace, boolean isThorough) {
        return freeSpace.fitsPieces(0)
                ? new Threshold(DEAD_SHARE, isThorough ? freeSpace.cheapRewriteBytes() : 0)
                : new Threshold(DEAD_SHARE_WHEN_FULL, freeSpace.cheapRewriteBytes());
    }

    @Override
    public boolean canMove(Volume volume, int segment) {
        return isWhole(segment)
                && !volume.room().isReadOnly()
                && !volume.files().isKept(segment);
    }

    @Override
    public void move(Volume volume, int segment, PieceDealer dealer) throws IOException {
        rewriteIf(() -> true, volume, segment, dealer);
    }

    /** A file that was deleted behind our back would go on being read, until the node next starts. */
    private void noteVanishedFiles() throws IOException {
        Set<Integer> now = new HashSet<>();
        for (Volume volume : volumes.all()) {
            try {
                Set<Integer> gone = volume.files().closeVanished();
                // If a whole disk has gone, its probe is about to say so, which needs no walk through the index.
                if (volume.equals(volumes.home())
                        || gone.isEmpty()
                        || volume.files().hasFolder()) {
                    now.addAll(gone);
                }
            } catch (IOException _) {
                // Its disk is lost.
            }
        }
        doubtAllIn(Sets.difference(now, vanished));
        vanished = now;
    }

    private void doubtAllIn(Set<Integer> lost) throws IOException {
        if (lost.stream().anyMatch(segment -> inventory.liveBytes(segment) > 0)) {
            queue.run(() -> inventory.doubtAllIn(lost));
            onLoss.run();
        }
    }

    private boolean isWhole(int segment) {
        return !damaged.contains(segment) && !vanished.contains(segment);
    }

    private boolean isWasteful(Volume volume, int segment, Threshold threshold) {
        long live = inventory.liveBytes(segment);
        long dead = volume.files().lengths().getOrDefault(segment, 0L) - live;
        boolean isWorthIt = dead * threshold.deadShare() >= dead + live || (dead > 0 && live <= threshold.cheapBytes());
        return (live == 0 || (isWorthIt && canRewrite(volume, segment, live)))
                && !volume.room().isReadOnly()
                && !volume.files().isKept(segment);
    }

    private boolean canRewrite(Volume volume, int segment, long live) {
        return isWhole(segment)
                && (!volumes.areListed() || volumes.working().contains(volume))
                && volume.room().freeSpace().fitsRewrite(live);
    }

    private void rewriteIf(BooleanSupplier isDue, Volume volume, int segment, PieceDealer dealer) throws IOException {
        if (!queue.call(() -> closeIf(isDue, volume, segment))) {
            return;
        }
        if (inventory.liveBytes(segment) > 0) {
            moveLiveRecords(volume.files(), segment, dealer);
        }
        if (inventory.liveBytes(segment) > 0) {
            doubtAllIn(Set.of(segment));
            damaged.add(segment);
        } else {
            volume.files().delete(segment);
            damaged.remove(segment);
            if (!volume.equals(volumes.home())) {
                inventory.forgetSegment(segment);
            }
        }
    }

    /** On the writing thread, since to any other the records that are synced but not yet indexed look dead. */
    private boolean closeIf(BooleanSupplier isDue, Volume volume, int segment) throws IOException {
        inventory.checkLoaded();
        boolean due = isDue.getAsBoolean();
        if (due) {
            appender.leave(volume, segment);
        }
        return due;
    }

    private void moveLiveRecords(SegmentFiles segments, int segment, PieceDealer dealer) throws IOException {
        Map<RecordHeader, byte[]> step = new LinkedHashMap<>();
        AtomicLong bytes = new AtomicLong();
        new SegmentScanner(segments, segment, segments.size(segment)).scan(0, inventory::pointsTo, (record, piece) -> {
            step.put(record, piece);
            if (bytes.addAndGet(piece.length) >= BYTES_PER_STEP) {
                move(Map.copyOf(step), dealer);
                step.clear();
                bytes.set(0);
            }
        });
        move(step, dealer);
    }

    private void move(Map<RecordHeader, byte[]> records, PieceDealer dealer) throws IOException {
        if (queue.call(() -> appendLive(records, dealer))) {
            // Repair may have looked in the moment before a piece was put in doubt again.
            onLoss.run();
        }
    }

    /** Returns whether any was in doubt. It stays so, since a piece that is not understood may have a sound record. */
    private boolean appendLive(Map<RecordHeader, byte[]> records, PieceDealer dealer) throws IOException {
        List<RecordHeader> live = records.keySet().stream()
                // One that was removed or put again since it was read must not come back.
                .filter(inventory::pointsTo)
                .sorted(Comparator.comparingLong(record -> record.location().offset()))
                .toList();
        List<RecordHeader> inDoubt = live.stream()
                .filter(record -> !inventory.hasUndoubted(record.key()))
                .toList();
        appender.append(
                live.stream()
                        .map(record ->
                                Map.entry(PieceKeyCodec.decode(record.key()), requireNonNull(records.get(record))))
                        .toList(),
                dealer);
        inDoubt.forEach(record -> inventory.mark(record.key(), /* isInDoubt= */ true));
        return !inDoubt.isEmpty();
    }
}
