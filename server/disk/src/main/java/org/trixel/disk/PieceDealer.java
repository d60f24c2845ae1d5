package org.trixel.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.PieceKey;

/** Greedy load balancing: gives each piece to the listed disk with the lowest tally of bytes that has room. For one thread. */
final class PieceDealer {
    /**
     * A disk that is new, or was full, makes up for no more than this. If it took every new piece, a scan of those would
     * read it alone.
     */
    private static final long MAX_ARREARS = 64 << 20;

    private enum Kind {
        IN_TURN,
        LEVELLING,
        IN_PLACE
    }

    private final Kind kind;
    private final Map<Volume, Long> tally;

    private PieceDealer(Kind kind, Map<Volume, Long> tally) {
        this.kind = kind;
        this.tally = new HashMap<>(tally);
    }

    /** For new pieces: each disk gets as many bytes, whatever it holds. */
    static PieceDealer inTurn() {
        return new PieceDealer(Kind.IN_TURN, Map.of());
    }

    /** Fills the emptiest disks first. */
    static PieceDealer levelling(Map<Volume, Long> bytesHeld) {
        return new PieceDealer(Kind.LEVELLING, bytesHeld);
    }

    /** For a rewrite, which stays on its disk and may use that one's reserve. */
    static PieceDealer inPlace(Volume volume) {
        return new PieceDealer(Kind.IN_PLACE, Map.of(volume, 0L));
    }

    /** Throws {@link ErrorCode#DISK_FULL} if a piece fits nowhere. */
    Map<Volume, List<Map.Entry<PieceKey, byte[]>>> deal(Map<PieceKey, byte[]> pieces, List<Volume> working)
            throws IOException {
        if (kind == Kind.IN_TURN) {
            tally.keySet().removeIf(Volume::isLost);
            long floor = tally.values().stream().reduce(0L, Math::max) - MAX_ARREARS;
            working.forEach(volume -> tally.put(volume, Math.max(tally.getOrDefault(volume, 0L), floor)));
        }
        List<Volume> candidates =
                new ArrayList<>(working.stream().filter(tally::containsKey).toList());
        if (candidates.isEmpty()) {
            throw new IOException("the disk that was to take them has failed");
        }
        // One that has just failed a write is asked last.
        Map<Volume, Boolean> isSuspect = new HashMap<>();
        candidates.forEach(volume -> isSuspect.put(volume, volume.room().awaitsTrial()));
        Comparator<Volume> order = Comparator.<Volume, Boolean>comparing(
                        volume -> isSuspect.getOrDefault(volume, false))
                .thenComparingLong(volume -> tally.getOrDefault(volume, 0L));
        Map<Volume, Long> promised = new HashMap<>();
        Map<Volume, List<Map.Entry<PieceKey, byte[]>>> shares = new LinkedHashMap<>();
        for (Map.Entry<PieceKey, byte[]> piece : pieces.entrySet()) {
            long bytes = bytesOf(List.of(piece));
            candidates.sort(order);
            Volume taker = candidates.stream()
                    .filter(volume -> kind == Kind.IN_PLACE
                            || volume.room().takes(bytes, promised.getOrDefault(volume, 0L) + bytes))
                    .findFirst()
                    .orElseThrow(() -> new TrixelException(
                            ErrorCode.DISK_FULL, "Every disk of the node that works is full, but for its reserve."));
            promised.merge(taker, bytes, Long::sum);
            tally.merge(taker, bytes, Long::sum);
            shares.computeIfAbsent(taker, _ -> new ArrayList<>()).add(Map.entry(piece.getKey(), piece.getValue()));
        }
        return shares;
    }

    static long bytesOf(List<Map.Entry<PieceKey, byte[]>> pieces) {
        return pieces.stream()
                .mapToLong(piece -> RecordHeader.BYTES + piece.getValue().length)
                .sum();
    }
}
