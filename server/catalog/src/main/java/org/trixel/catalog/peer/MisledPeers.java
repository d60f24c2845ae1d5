package org.trixel.catalog.peer;

import java.util.Collection;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import org.trixel.catalog.v1.Description;
import org.trixel.model.federation.Federation;

/**
 * Containment of what a removed node has told a peer that did not know of the removal. A false bootstrap carries the
 * liar's name ({@link Hearsay}). A false log lacks the liar's removal, since no node takes that from the removed node
 * itself ({@link LogFetcher}), while a true log that lacks it is behind, and so has nothing to tell. It only computes.
 */
final class MisledPeers {
    private MisledPeers() {}

    /** What a node with this bootstrap, these members and this index may believe of an answer. */
    static Optional<Description> screen(Description answer, String bootstrapId, Federation known, long index) {
        boolean knowsRemovals = knowsRemovals(answer.getFormerMembersList(), known);
        // A node whose identity is lost has no bootstrap to compare, and honest tellers may have left since.
        boolean mayBeOurs =
                bootstrapId.isEmpty() ? knowsRemovals : answer.getBootstrapId().equals(bootstrapId);
        if (!mayBeOurs && answer.getToldByList().stream().anyMatch(known::hasLeft)) {
            return Optional.empty();
        }
        if (knowsRemovals) {
            return Optional.of(answer);
        }
        if (answer.getBootstrapId().equals(bootstrapId) && answer.getIndex() > index) {
            return Optional.empty();
        }
        return Optional.of(answer.toBuilder()
                .clearFormerMembers()
                .clearAskerHasLeft()
                .clearAskerIsRolledBack()
                .setAskerAcknowledged(-1)
                .build());
    }

    /**
     * Whether an answer shows that the asker is the one who was misled. It is from a working catalog, which had removed
     * a node that told the asker of another, or which has a removal that the asker's log has passed over.
     *
     * @param known as of {@code index}, or later
     */
    static boolean exposes(Description answer, Hearsay own, long index, Federation known) {
        if (answer.getLeader().isEmpty() || answer.hasSuccessor()) {
            return false;
        }
        return answer.getBootstrapId().equals(own.bootstrap().getId())
                ? answer.getIndex() <= index
                        && !answer.getFormerMembersList().stream().allMatch(known::hasLeft)
                : !Collections.disjoint(answer.getFormerMembersList(), own.toldBy());
    }

    private static boolean knowsRemovals(Collection<String> formerMembers, Federation known) {
        Set<String> names = Set.copyOf(formerMembers);
        return known.formerMembers().stream().allMatch(former -> names.contains(former.name()));
    }
}
