package org.trixel.disk;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * The {@link Volume}s of a store, and which of them has a segment. Without listed disks there is only the <i>home</i>
 * volume, in the store's own folder. With them, that takes no pieces, and the {@link DiskLeveller} empties it. Thread-safe.
 */
final class Volumes {
    private final Volume home;
    private final boolean areListed;
    private final Runnable onLoss;
    private final List<Volume> listed = new CopyOnWriteArrayList<>();
    private final List<Volume> recovered = new CopyOnWriteArrayList<>();

    /** @param onLoss as {@link DiskBay.Events#lost} */
    Volumes(Volume home, boolean areListed, Runnable onLoss) {
        this.onLoss = onLoss;
        this.home = home;
        this.areListed = areListed;
    }

    Volume home() {
        return home;
    }

    /** Whether the node has listed disks, even if none works. */
    boolean areListed() {
        return areListed;
    }

    /** Its segments count from when it knows them, until it is lost. Returns false if the same disk is here already. */
    synchronized boolean add(Volume volume) {
        listed.removeIf(Volume::isLost);
        recovered.removeIf(Volume::isLost);
        return listed.stream().noneMatch(other -> other.name().equals(volume.name())) && listed.add(volume);
    }

    /** From now on it takes pieces. */
    synchronized void noteRecovered(Volume volume) {
        recovered.add(volume);
        recovered.sort(Comparator.comparing(each -> each.files().folder()));
    }

    /** The listed disks that work, and whose segments are all known, in the order of their paths. */
    List<Volume> working() {
        return recovered.stream().filter(volume -> !volume.isLost()).toList();
    }

    /**
     * For after the index has been pointed at some volumes. If one is lost by now, that may have been announced while
     * its pieces were still found at their former places.
     */
    void announceIfLost(Collection<Volume> pointedAt) {
        if (pointedAt.stream().anyMatch(Volume::isLost)) {
            onLoss.run();
        }
    }

    List<Volume> all() {
        return Stream.concat(Stream.of(home), listed.stream().filter(volume -> !volume.isLost()))
                .toList();
    }

    /** Those of the home volume if no disk has the segment: they then say that it is gone. */
    SegmentFiles filesOf(int segment) {
        for (Volume volume : listed) {
            if (!volume.files().wasDeleted(segment)) {
                return volume.files();
            }
        }
        return home.files();
    }

    boolean holds(RecordLocation location) {
        return filesOf(location.segment()).holds(location);
    }
}
