package org.trixel.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.trixel.model.tile.PieceKey;

/**
 * The store's write path: it appends pieces to the current segment, syncs them, and only then indexes them. It starts a
 * new segment when the current one is full. Only the thread of the {@link GroupCommitQueue} may call it.
 *
 * <p>Listed disks each have a current segment. A {@link PieceDealer} shares the pieces out, all disks write at once, and
 * the share of one that fails is dealt again. Of two records of a key, the later always has the higher segment or offset,
 * which is how a recovery tells them apart.
 */
final class PieceAppender {
    private final Volumes volumes;
    private final SegmentInventory inventory;
    private final PieceDealer newPieces = PieceDealer.inTurn();
    private List<Volume> lastWorking = List.of();

    PieceAppender(Volumes volumes, SegmentInventory inventory) {
        this.volumes = volumes;
        this.inventory = inventory;
    }

    void append(List<Map.Entry<PieceKey, byte[]>> pieces) throws IOException {
        append(pieces, newPieces);
    }

    /** @param dealer is not asked if there are no listed disks */
    void append(List<Map.Entry<PieceKey, byte[]>> pieces, PieceDealer dealer) throws IOException {
        if (pieces.isEmpty()) {
            return;
        }
        inventory.checkWritable();
        if (volumes.areListed()) {
            appendToListed(pieces, dealer);
            return;
        }
        Volume home = volumes.home();
        if (home.hasFilledSegment()) {
            home.closeSegment();
            inventory.beginSaving();
        }
        inventory.add(DiskThreads.await(home.beginAppending(pieces)));
    }

    /** Closes a segment if it is a current one, so that nothing more is written to it. */
    void leave(Volume volume, int segment) throws IOException {
        if (volume.segment() == segment) {
            volume.closeSegment();
        }
    }

    private void appendToListed(List<Map.Entry<PieceKey, byte[]>> pieces, PieceDealer dealer) throws IOException {
        Map<PieceKey, byte[]> left = new LinkedHashMap<>();
        pieces.forEach(piece -> left.put(piece.getKey(), piece.getValue()));
        int latest = left.keySet().stream()
                .flatMap(key -> inventory.location(PieceKeyCodec.encode(key)).stream())
                .map(RecordLocation::segment)
                .max(Comparator.naturalOrder())
                .orElse(0);
        List<Volume> working = volumes.working();
        // A disk that has gone or come may have records that the index does not point to.
        int floor = working.equals(lastWorking) ? latest : Integer.MAX_VALUE;
        lastWorking = working;
        List<Volume> candidates = new ArrayList<>(working);
        if (candidates.stream().anyMatch(Volume::hasFilledSegment)) {
            inventory.beginSaving();
        }
        candidates.stream()
                .filter(volume -> volume.segment() < floor || volume.hasFilledSegment())
                .forEach(PieceAppender::closeSegment);
        List<RecordHeader> written = new ArrayList<>();
        Map<Integer, Volume> used = new HashMap<>();
        IOException failure = new IOException("none of its disks works");
        while (!left.isEmpty()) {
            if (candidates.isEmpty()) {
                throw failure;
            }
            Map<Volume, List<Map.Entry<PieceKey, byte[]>>> shares = dealer.deal(left, candidates);
            Map<Volume, CompletableFuture<List<RecordHeader>>> writes = new LinkedHashMap<>();
            shares.forEach((volume, share) -> writes.put(volume, volume.beginAppending(share)));
            for (var write : writes.entrySet()) {
                List<Map.Entry<PieceKey, byte[]>> share = shares.getOrDefault(write.getKey(), List.of());
                try {
                    List<RecordHeader> records = DiskThreads.await(write.getValue());
                    written.addAll(records);
                    used.put(records.getFirst().location().segment(), write.getKey());
                    share.forEach(piece -> left.remove(piece.getKey()));
                } catch (IOException | RuntimeException | Error e) {
                    failure = new IOException(e.getMessage(), e);
                    write.getKey().room().noteFailure(PieceDealer.bytesOf(share));
                    candidates.remove(write.getKey());
                }
            }
            if (!left.isEmpty()) {
                // The failed write may have left records that the index will not know of, and all that follows is
                // later.
                volumes.working().forEach(PieceAppender::closeSegment);
            }
        }
        Map<Integer, Long> ends = new HashMap<>();
        written.forEach(record ->
                ends.merge(record.location().segment(), record.location().end(), Math::max));
        used.forEach(inventory::noteDisk);
        inventory.addListed(written, ends);
        volumes.announceIfLost(used.values());
    }

    private static void closeSegment(Volume volume) {
        try {
            volume.closeSegment();
        } catch (IOException _) {
            // All that it holds was synced, and a disk that is lost fails its next write too.
        }
    }
}
