package org.trixel.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Crash recovery by log replay. It scans the segments from the last record that the {@link PieceIndex} knows, and
 * indexes every whole record after that. If the index was lost, that means all the segments. An earlier segment
 * that was away or short at the last recovery is scanned too, or it would look dead. This is for the store's own folder;
 * {@link DiskRecovery} is for a listed disk.
 */
record IndexRecovery(SegmentFiles segments, PieceIndex index) {

    /**
     * Returns the highest segment number ever used. It must not be used again, even if its file is gone.
     *
     * @param used a number that listed disks may have reached
     */
    int run(int used) throws IOException {
        Optional<RecordLocation> last = index.lastIndexed();
        int first = last.map(RecordLocation::segment).orElse(0);
        NavigableMap<Integer, Long> lengths = segments.lengths();
        int highest = Math.max(Math.max(first, used), lengths.isEmpty() ? 0 : lengths.lastKey());
        NavigableMap<Integer, Long> seen = index.segmentsSeen();
        for (Map.Entry<Integer, Long> segment : lengths.headMap(first, true).entrySet()) {
            if (seen.ceilingKey(segment.getKey()) != null
                    && segment.getValue() > seen.getOrDefault(segment.getKey(), 0L)) {
                scan(segments, segment.getKey(), 0, segment.getValue()).forEach(this::addUnlessSuperseded);
            }
        }
        // Before the index passes any absent segment, since a crash may save any first part of these changes.
        Map<Integer, Long> found = new TreeMap<>(lengths);
        found.putIfAbsent(highest, 0L);
        index.noteSeen(found);
        for (Map.Entry<Integer, Long> segment : lengths.tailMap(first, true).entrySet()) {
            long from =
                    segment.getKey() == first ? last.map(RecordLocation::end).orElse(0L) : 0;
            List<RecordHeader> records = scan(segments, segment.getKey(), from, segment.getValue());
            if (!records.isEmpty()) {
                index.add(records);
            }
        }
        index.beginSaving();
        return highest;
    }

    private void addUnlessSuperseded(RecordHeader record) {
        RecordLocation location = record.location();
        boolean isSuperseded = index.find(record.key())
                .map(PieceIndex.Entry::location)
                .filter(known -> known.segment() > location.segment() && segments.holds(known))
                .isPresent();
        if (!isSuperseded) {
            index.replace(record.key(), new PieceIndex.Entry(location, false));
        }
    }

    /** The whole records in a part of a segment, as the disk itself has them. */
    static List<RecordHeader> scan(SegmentFiles segments, int segment, long from, long length) throws IOException {
        List<RecordHeader> records = new ArrayList<>();
        if (from + RecordHeader.BYTES > length) {
            return records;
        }
        segments.settle(segment, from, length);
        SegmentScanner scanner = new SegmentScanner(segments, segment, length);
        if (!scanner.scan(from, _ -> true, (record, _) -> records.add(record))) {
            // What is not indexed looks dead, but it may be a last copy that was misread, or is of another format.
            segments.keep(segment);
        }
        return records;
    }
}
