package org.trixel.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.trixel.protocol.v1.Seal;
import org.trixel.protocol.v1.SealList;

/**
 * Collects the seals of a bulk loader's parcels for its commit. A seal is a node's signed statement of what it found in
 * a parcel, and of which nodes stored it. A batch has up to 40, so in a long ingest a node is asked to merge them,
 * which keeps the commit about as small as its manifest. Thread-safe.
 */
final class SealCollector {
    private final int maxUnmergedBytes;
    private final UnaryOperator<SealList> merge;
    private final List<Seal> merged = new ArrayList<>();
    private final List<Seal> unmerged = new ArrayList<>();
    private long unmergedBytes;

    SealCollector(int maxUnmergedBytes, UnaryOperator<SealList> merge) {
        this.maxUnmergedBytes = maxUnmergedBytes;
        this.merge = merge;
    }

    /** If this throws, seals are lost, and the ingest must be abandoned. */
    void add(Seal seal) {
        List<Seal> due = addAndTakeDue(seal);
        if (!due.isEmpty()) {
            addMerged(merge.apply(SealList.newBuilder().addAllSeals(due).build()));
        }
    }

    /** Once every {@link #add} has returned. */
    synchronized List<Seal> all() {
        return Stream.concat(merged.stream(), unmerged.stream()).toList();
    }

    private synchronized List<Seal> addAndTakeDue(Seal seal) {
        unmerged.add(seal);
        unmergedBytes += seal.getSerializedSize();
        if (unmergedBytes <= maxUnmergedBytes) {
            return List.of();
        }
        List<Seal> due = List.copyOf(unmerged);
        unmerged.clear();
        unmergedBytes = 0;
        return due;
    }

    private synchronized void addMerged(SealList more) {
        merged.addAll(more.getSealsList());
    }
}
