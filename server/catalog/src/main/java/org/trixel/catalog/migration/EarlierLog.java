package org.trixel.catalog.migration;

import java.util.Collection;
import java.util.Optional;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.FollowRequest;
import org.trixel.catalog.v1.Head;

/**
 * The rules for a log that a release before format 6 began. This release might apply its entries otherwise, and the nodes
 * stopped at different places in it. So no node applies an entry that the earlier release has applied anywhere: it copies
 * the state of a peer that is further. Nor do nodes of the two releases follow each other.
 */
public final class EarlierLog {
    /** In a bootstrap, this stands for 5 or any before. */
    static final int FORMAT = 5;

    private EarlierLog() {}

    /** Whether a state that is lost can come only from a peer, since the log must not be applied from its start. */
    public static boolean forbidsReplay(Bootstrap bootstrap, Head head) {
        return bootstrap.getFormat() == FORMAT && head.getIndex() < 0;
    }

    /**
     * Whether a voter must catch up before it starts Ratis. A converted state has no history until it applies an entry. Its
     * disk has no mark either, so the answers are those of all the voters, or include one that has passed this check.
     */
    public static boolean mustCatchUp(Bootstrap bootstrap, Head head, Collection<Description> answers) {
        return bootstrap.getFormat() == FORMAT
                && head.getHistory() == 0
                && answers.stream().anyMatch(answer -> answer.getIndex() > head.getIndex());
    }

    /** Such a node counts as silent. */
    public static boolean isFromEarlierRelease(Optional<Bootstrap> own, Description answer) {
        return own.orElse(answer.getBootstrap()).getFormat() <= FORMAT
                && !answer.getBootstrapId().isEmpty()
                && answer.getOrigin().isEmpty();
    }

    /** Such a node gets no entries. */
    public static boolean isFromEarlierRelease(Bootstrap bootstrap, FollowRequest request) {
        return bootstrap.getFormat() == FORMAT && request.getNewestMember().isEmpty();
    }
}
