package org.trixel.disk;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Crash recovery by log replay for one listed disk, at a start or when it returns. Each segment is read from where the
 * index left off, on the disk's own threads, so all disks recover at once and the store works meanwhile. A segment becomes
 * known in the same step in which its records are indexed: before that it would look dead.
 */
record DiskRecovery(
        Volumes volumes,
        SegmentInventory inventory,
        GroupCommitQueue queue,
        DiskRoster roster,
        OlderFolderMark olderFolder) {
    void run(Volume volume, DiskLabel label) throws IOException {
        SegmentFiles files = volume.files();
        NavigableMap<Integer, Long> found = files.list();
        if (!found.isEmpty()) {
            if (!roster.hasReserved(found.lastKey())
                    || !(roster.hasUsed(label) || queue.call(() -> hasIndexed(volume, found.keySet())))) {
                olderFolder.set();
            }
            roster.pass(found.lastKey());
        }
        if (!queue.call(() -> claim(volume, found.keySet()))) {
            throw new MountedDisk.Unfit(
                    "its segments have the numbers of another disk's, as after the node was wiped without it");
        }
        // The latest first, so that no earlier record of a key counts for a while.
        for (Map.Entry<Integer, Long> segment : found.descendingMap().entrySet()) {
            int number = segment.getKey();
            long length = segment.getValue();
            for (boolean isKnown = false; !isKnown; ) {
                long from = queue.call(() -> inventory.indexedLength(number));
                List<RecordHeader> records = IndexRecovery.scan(files, number, from, length);
                isKnown = queue.call(() -> adopt(volume, number, from, length, records));
            }
        }
        queue.run(inventory::beginSaving);
        try {
            roster.noteUsed(label);
        } catch (IOException _) {
            // The node's folder may be full, which must not keep the disk out. The next recovery tries again.
        }
    }

    private boolean hasIndexed(Volume volume, Set<Integer> segments) {
        return segments.stream().anyMatch(segment -> inventory.diskOf(segment).equals(Optional.of(volume.name())));
    }

    /**
     * For a start, once all disks are recovered. Pieces leave the index before their segment goes, unless they have moved. So
     * an index that misses some is from a copy of the folder, even one that was made while the node ran.
     */
    void noteDeletedSegments() throws IOException {
        Set<String> working = volumes.working().stream().map(Volume::name).collect(Collectors.toSet());
        if (inventory.liveSegments().stream()
                .filter(segment -> volumes.filesOf(segment).wasDeleted(segment))
                .anyMatch(segment ->
                        inventory.diskOf(segment).filter(working::contains).isPresent())) {
            olderFolder.set();
        }
    }

    /**
     * All or none. The index names a segment by its number alone, so it would take the pieces of another disk, even of one
     * that is away, to be here, and those that are here to be dead.
     */
    private boolean claim(Volume volume, Set<Integer> segments) {
        boolean areFree = segments.stream()
                .allMatch(segment -> volumes.filesOf(segment).wasDeleted(segment)
                        && inventory.diskOf(segment).map(volume.name()::equals).orElse(true));
        if (areFree) {
            segments.forEach(segment -> inventory.noteDisk(segment, volume));
        }
        return areFree;
    }

    /** Returns false if the segment has meanwhile become due to be read anew. */
    private boolean adopt(Volume volume, int segment, long from, long length, List<RecordHeader> records)
            throws IOException {
        if (volume.isLost()) {
            throw new IOException("it went out of use while it was read");
        }
        if (inventory.indexedLength(segment) != from) {
            return false;
        }
        if (!records.isEmpty()) {
            Map<Integer, Long> indexedLengths = new HashMap<>();
            indexedLengths.put(
                    segment,
                    volume.files().lacksMark(segment)
                            ? from
                            : records.getLast().location().end());
            List<RecordHeader> latest = records.stream()
                    .filter(record -> isLatestAtHand(record, indexedLengths))
                    .toList();
            inventory.addListed(latest, indexedLengths);
        }
        volume.files().noteLength(segment, length);
        volumes.announceIfLost(List.of(volume));
        return true;
    }

    /** A record also stands in for a later one whose disk is away. That one's segment is then to be read anew. */
    private boolean isLatestAtHand(RecordHeader record, Map<Integer, Long> indexedLengths) {
        RecordLocation own = record.location();
        Optional<RecordLocation> indexed = inventory.location(record.key());
        if (indexed.isEmpty() || indexed.get().segment() < own.segment()) {
            return true;
        }
        RecordLocation known = indexed.get();
        if (known.segment() == own.segment()) {
            return known.offset() < own.offset();
        }
        if (volumes.holds(known)) {
            return false;
        }
        indexedLengths.put(known.segment(), 0L);
        return true;
    }
}
