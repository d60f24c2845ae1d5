package org.trixel.node.rpc;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * A failure detector without heartbeats: a node becomes <em>suspect</em> when a call to it fails, and is then pinged
 * until it answers again. Sites fail as a whole, so trouble with one node has a sample of its site pinged, and if all of
 * those fail, the rest are suspect too. A site's suspects take turns at a few pings at a time, so a dead site costs the
 * same whatever its size. Thread-safe.
 */
final class FailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
    private static final int PINGS_AT_ONCE_A_SITE = 8;
    private static final Duration MIN_PAUSE = Duration.ofMillis(250);
    private static final Duration MAX_PAUSE = Duration.ofSeconds(2);

    /** @param presumed those that are taken to have failed if all of the sample have */
    record Site(List<Member> sample, List<Member> presumed) {}

    /** The suspects of one site that wait for their next ping, and the number of threads that ping them. */
    private static final class Line {
        final SequencedSet<Member> waiting = new LinkedHashSet<>();
        int pingers;
    }

    private final Consumer<Member> ping;
    private final Function<String, Site> sites;
    private final Predicate<Member> isOfInterest;
    private final Set<Member> suspects = ConcurrentHashMap.newKeySet();
    private final Set<Member> warnedOf = ConcurrentHashMap.newKeySet();
    private final Set<Member> beingPinged = ConcurrentHashMap.newKeySet();
    private final Map<Member, IdleTimeout> checked = new ConcurrentHashMap<>();
    private final Map<String, Line> lines = new HashMap<>();

    /**
     * @param ping returns once the node has answered, or throws
     * @param isOfInterest false for a node that has left, and for all once this one stops
     */
    FailureDetector(Consumer<Member> ping, Function<String, Site> sites, Predicate<Member> isOfInterest) {
        this.ping = ping;
        this.sites = sites;
        this.isOfInterest = isOfInterest;
    }

    boolean isSuspect(Member node) {
        return suspects.contains(node);
    }

    void answered(Member node) {
        if (suspects.remove(node) && warnedOf.remove(node)) {
            LOG.info("Node {} answers again", node);
        }
    }

    /** A call to the node has failed. */
    void failed(Member node) {
        if (!suspects.add(node)) {
            return;
        }
        awaitReturn(node);
        Site site = sites.apply(node.site());
        if (site.sample().contains(node) && suspects.containsAll(site.sample())) {
            site.presumed().stream().filter(suspects::add).forEach(this::awaitReturn);
        } else if (!site.presumed().isEmpty()) {
            site.sample().forEach(this::check);
        }
    }

    /** The node is slow to answer, or has let a call stall. It is not suspect unless a ping fails. */
    void doubt(Member node) {
        // The site of a suspect was checked when that was first in doubt.
        if (!isSuspect(node)) {
            check(node);
            checkSampleOf(node.site());
        }
    }

    void checkSampleOf(String site) {
        sites.apply(site).sample().forEach(this::check);
    }

    void check(Member node) {
        IdleTimeout last = checked.get(node);
        if (!isSuspect(node) && (last == null || last.isOver()) && beingPinged.add(node)) {
            Thread.startVirtualThread(() -> {
                boolean answers = answers(node);
                checked.put(node, new IdleTimeout(MAX_PAUSE));
                beingPinged.remove(node);
                if (!answers) {
                    failed(node);
                }
            });
        }
    }

    /** Returns once the node has answered a ping, or is suspect. */
    void settle(Member node) {
        if (!answers(node)) {
            failed(node);
        }
    }

    private synchronized void awaitReturn(Member node) {
        Line line = lines.computeIfAbsent(node.site(), _ -> new Line());
        if (line.waiting.add(node) && line.pingers < PINGS_AT_ONCE_A_SITE) {
            line.pingers++;
            Thread.startVirtualThread(() -> pingInTurn(line));
        }
    }

    /** Pauses only after a failure, so the nodes of a site that is back are soon all cleared. */
    private void pingInTurn(Line line) {
        Duration pause = MIN_PAUSE;
        for (Optional<Member> next = take(line); next.isPresent(); next = take(line)) {
            Member node = next.get();
            if (isSuspect(node) && isOfInterest.test(node) && !answers(node)) {
                InterruptibleWaits.sleep(pause);
                pause = Comparators.min(pause.multipliedBy(2), MAX_PAUSE);
                putBack(line, node);
            }
        }
    }

    private synchronized Optional<Member> take(Line line) {
        if (line.waiting.isEmpty()) {
            line.pingers--;
            return Optional.empty();
        }
        return Optional.of(line.waiting.removeFirst());
    }

    private synchronized void putBack(Line line, Member node) {
        line.waiting.add(node);
    }

    private boolean answers(Member node) {
        try {
            ping.accept(node);
            answered(node);
            return true;
        } catch (RuntimeException e) {
            // Whatever it was, the node must be pinged again, or it would stay suspect for good.
            if (warnedOf.add(node)) {
                LOG.warn("{}", e.getMessage());
            }
            return false;
        }
    }
}
