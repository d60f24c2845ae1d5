package org.trixel.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Crash recovery by log replay. It scans the segments from the last record that the {@link PieceIndex} knows, and
 * indexes every whole record after that. If the index was lost, that means all the segments.
 */
record IndexRecovery(SegmentFiles segments, PieceIndex index) {

    /** Returns the highest segment number ever used. It must not be used again, even if its file is gone. */
    int run() throws IOException {
        Optional<RecordLocation> last = index.lastIndexed();
        int first = last.map(RecordLocation::segment).orElse(0);
        int highest = first;
        for (Map.Entry<Integer, Long> segment :
                segments.lengths().tailMap(first, true).entrySet()) {
            highest = segment.getKey();
            recover(highest, highest == first ? last.map(RecordLocation::end).orElse(0L) : 0, segment.getValue());
        }
        index.beginSaving();
        return highest;
    }

    private void recover(int segment, long from, long length) throws IOException {
        List<RecordHeader> records = new ArrayList<>();
        SegmentScanner scanner = new SegmentScanner(segments, segment, length);
        if (!scanner.scan(from, _ -> true, (record, _) -> records.add(record))) {
            // What is not indexed looks dead, but it may be a last copy that was misread, or is of another format.
            segments.keep(segment);
        }
        if (!records.isEmpty()) {
            // A killed process leaves records that are whole but only in the page cache, and these now count as kept.
            FolderSync.sync(segments.path(segment));
            FolderSync.sync(segments.folder());
            index.add(records);
        }
    }
}
