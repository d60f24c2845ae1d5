package org.trixel.node.rpc;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.v1.AvoidRequest;

/**
 * This node's copy of its site's table of {@link Fitness}, which {@link HealthNews} fills. That a node is joining,
 * warming up, leading the catalog or stopping is a fact. That it is silent or slow is a <em>verdict</em>, which may be wrong, or true of all. So as in
 * outlier ejection, verdicts count against a fifth of the site at most, and every copy picks the same nodes. See {@code
 * journal/decisions/site-health.md}. Thread-safe.
 */
final class SiteHealth {
    private static final int NODES_A_VERDICT = 5;

    /** Each is pinged until it has joined, which a whole site that starts must not do to itself. */
    private static final int MAX_JOINING = 2;

    /** What a node has said of itself. It lapses, since the node may die, or its next word be lost. */
    private record Notice(Member node, AvoidRequest said, IdleTimeout lease) {
        boolean isVerdict() {
            return said.getSlowness() > 0 && !lease.isOver();
        }

        boolean isWarming() {
            return said.getSlowness() == 0 && !said.getIsStopping() && !said.getIsLeading() && !lease.isOver();
        }
    }

    private static final Comparator<Member> BY_NAME = Comparator.comparing(Member::name);
    private static final Comparator<Notice> SLOWEST_FIRST = Comparator.<Notice>comparingDouble(
                    notice -> -notice.said.getSlowness())
            .thenComparing(Notice::node, BY_NAME);

    private final IntSupplier siteSize;
    private final Map<Member, Notice> notices = new ConcurrentHashMap<>();
    private final Set<Member> joining = ConcurrentHashMap.newKeySet();
    private final Set<Member> silent = ConcurrentHashMap.newKeySet();

    SiteHealth(IntSupplier siteSize) {
        this.siteSize = siteSize;
    }

    Fitness fitnessOf(Member node) {
        if (silent.contains(node)) {
            long before = silent.stream()
                    .filter(other -> BY_NAME.compare(other, node) < 0)
                    .count();
            if (before < maxVerdicts()) {
                return Fitness.DOWN;
            }
        }
        if (joining.contains(node)) {
            return Fitness.SLOW;
        }
        Notice notice = notices.get(node);
        if (notice == null) {
            return Fitness.SERVING;
        }
        if (notice.lease.isOver()) {
            notices.remove(node, notice);
            return Fitness.SERVING;
        }
        if (notice.said.getIsStopping()) {
            return Fitness.DOWN;
        }
        return !notice.isVerdict() || verdictsBefore(notice) < maxVerdicts() ? Fitness.SLOW : Fitness.SERVING;
    }

    private long verdictsBefore(Notice notice) {
        return silent.size()
                + notices.values().stream()
                        .filter(other -> other.isVerdict() && SLOWEST_FIRST.compare(other, notice) < 0)
                        .filter(other -> !silent.contains(other.node))
                        .count();
    }

    /** A site of fewer than five nodes may still do without one. */
    private int maxVerdicts() {
        return Math.max(1, siteSize.getAsInt() / NODES_A_VERDICT);
    }

    /** Replaces what the node said before. */
    void heard(Member node, AvoidRequest said) {
        notices.put(node, new Notice(node, said, new IdleTimeout(Duration.ofMillis(said.getMillis()))));
    }

    /**
     * Whether so many nodes are warming up that their twins cannot stand in. Notices take seconds to go round a cold site,
     * so a node that is warming up itself goes by the first other that it hears of.
     */
    boolean isCold(Member self) {
        List<Member> warming = notices.values().stream()
                .filter(Notice::isWarming)
                .map(Notice::node)
                .toList();
        return warming.size() > 1 && (2 * warming.size() > siteSize.getAsInt() || warming.contains(self));
    }

    /** For a node that answers, but has not yet joined the catalog. Returns false if that is known, or true of many. */
    boolean beginJoining(Member node) {
        return joining.size() < MAX_JOINING && joining.add(node);
    }

    void endJoining(Member node) {
        joining.remove(node);
    }

    boolean hasRoomForSilence() {
        return silent.size() < maxVerdicts();
    }

    /** Returns whether that is news. */
    boolean beginSilence(Member node) {
        return silent.add(node);
    }

    void endSilence(Member node) {
        silent.remove(node);
    }
}
