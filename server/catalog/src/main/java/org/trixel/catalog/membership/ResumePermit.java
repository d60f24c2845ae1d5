package org.trixel.catalog.membership;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's leave for a small federation to vote with disks that no mark vouches for. Such voters cannot tell a reboot
 * from a restore to a time before others joined, and may be all the voters that they know of. The operator's list of
 * members is in no backup of theirs, so it tells the two apart. The permit is kept in memory alone, where no backup has
 * it either. Thread-safe.
 */
final class ResumePermit {
    private final Predicate<String> isAccountedFor;
    private volatile @Nullable List<String> members;

    /** @param isAccountedFor whether this node's catalog has a member of that name, or there is proof that it never joined */
    ResumePermit(Predicate<String> isAccountedFor) {
        this.isAccountedFor = isAccountedFor;
    }

    /** An older list takes back no name that a newer one gave. */
    synchronized void grant(List<String> more) {
        List<String> listed = members;
        members = Stream.concat(listed == null ? Stream.empty() : listed.stream(), more.stream())
                .distinct()
                .toList();
    }

    boolean isGranted() {
        return members != null;
    }

    /** The operator's members that show this node's catalog to be an old one. They get fewer if it catches up. */
    List<String> lacking() {
        List<String> listed = members;
        return listed == null
                ? List.of()
                : listed.stream().filter(isAccountedFor.negate()).toList();
    }
}
