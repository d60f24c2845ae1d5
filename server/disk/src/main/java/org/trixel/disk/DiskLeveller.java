package org.trixel.disk;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Rebalances a node's listed disks after one has been added, replaced or has returned, and empties the home volume onto
 * them. Each step has the {@link SegmentRewriter} deal one segment of the fullest disk to the emptiest ones. It rests once
 * they are level, until the set of disks changes: new pieces are dealt evenly anyway. For one thread at a time.
 */
final class DiskLeveller {
    /** Disks are level if they differ by no more than one part in this. */
    private static final int TOLERANCE = 10;

    interface Mover {
        boolean canMove(Volume volume, int segment);

        void move(Volume volume, int segment, PieceDealer dealer) throws IOException;
    }

    private final Volumes volumes;
    private final SegmentInventory inventory;
    private final Mover mover;

    /** Those that have nothing more to give. Large pieces may make it impossible to get level. */
    private final Set<Volume> spent = new HashSet<>();

    private List<Volume> lastSeen = List.of();

    DiskLeveller(Volumes volumes, SegmentInventory inventory, Mover mover) {
        this.volumes = volumes;
        this.inventory = inventory;
        this.mover = mover;
    }

    void step() throws IOException {
        List<Volume> working = volumes.working();
        if (!working.equals(lastSeen)) {
            lastSeen = working;
            spent.clear();
        }
        if (working.isEmpty()
                || (spent.containsAll(working) && firstToMove(volumes.home()).isEmpty())) {
            return;
        }
        Map<Volume, Long> held = new LinkedHashMap<>();
        working.forEach(volume -> held.put(volume, inventory.liveBytes(volume)));
        Volume source = firstToMove(volumes.home()).isPresent()
                ? volumes.home()
                : working.stream()
                        .filter(volume -> !spent.contains(volume))
                        .max(Comparator.comparingLong(volume -> held.getOrDefault(volume, 0L)))
                        .orElse(working.getFirst());
        Optional<Integer> segment = firstToMove(source);
        spent.add(source);
        if (segment.isPresent() && moveFrom(source, segment.get(), held)) {
            spent.remove(source);
        }
    }

    /** Returns whether that helped much. */
    private boolean moveFrom(Volume source, int segment, Map<Volume, Long> held) throws IOException {
        long live = inventory.liveBytes(segment);
        long before = held.getOrDefault(source, Long.MAX_VALUE);
        boolean hasTaker = held.entrySet().stream()
                .anyMatch(other -> other.getValue() < before - before / TOLERANCE
                        && !other.getKey().room().isReadOnly()
                        && other.getKey().room().freeSpace().fitsPieces(live));
        if (!hasTaker) {
            return false;
        }
        Map<Volume, Long> without = new HashMap<>(held);
        without.computeIfPresent(source, (_, bytes) -> bytes - live);
        mover.move(source, segment, PieceDealer.levelling(without));
        return before - inventory.liveBytes(source) >= live / (2 * TOLERANCE) + 1;
    }

    /** Oldest first. */
    private Optional<Integer> firstToMove(Volume volume) {
        return volume.files().lengths().keySet().stream()
                .filter(segment -> inventory.liveBytes(segment) > 0 && mover.canMove(volume, segment))
                .findFirst();
    }
}
