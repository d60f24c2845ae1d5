package org.trixel.node.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * A short-lived cache of which nodes are rebuilding their disks, so that {@link ReplicaLocator} can put them last. Such
 * a node lacks most of what it is asked for, and each vain call costs the caller a round of retries and takes processor
 * time from the rebuild.
 *
 * <p>A node is asked about its state only after it has left items unanswered, and again while the answer is in use. So
 * there is no background traffic, however long a rebuild takes. The answer is only a hint: a wrong one costs time,
 * never an answer. Thread-safe, and no method blocks.
 */
public final class RebuildingPeers {
    /** Short, since work may go to another site meanwhile though the node has finished. */
    private static final Duration TIME_TO_LIVE = Duration.ofSeconds(2);

    private record Answer(boolean isRebuilding, IdleTimeout refresh, IdleTimeout expiry) {}

    private final Predicate<Member> ask;
    private final LocalHealth health;
    private final Executor background;
    private final Duration timeToLive;
    private final Map<Member, Answer> answers = new ConcurrentHashMap<>();
    private final Set<Member> beingAsked = ConcurrentHashMap.newKeySet();

    /** @param ask calls a node, and tells whether it says that it is rebuilding */
    public RebuildingPeers(Predicate<Member> ask, LocalHealth health, Executor background) {
        this(ask, health, background, TIME_TO_LIVE);
    }

    RebuildingPeers(Predicate<Member> ask, LocalHealth health, Executor background, Duration timeToLive) {
        this.ask = ask;
        this.health = health;
        this.background = background;
        this.timeToLive = timeToLive;
    }

    public boolean contains(Member node) {
        Answer answer = answers.get(node);
        if (answer == null || !answer.isRebuilding()) {
            return false;
        }
        if (answer.expiry().isOver() && !beingAsked.contains(node)) {
            answers.remove(node, answer);
            return false;
        }
        check(node);
        return true;
    }

    /** Asks a node in the background, unless it has been asked lately. */
    public void check(Member node) {
        Answer answer = answers.get(node);
        if ((answer == null || answer.refresh().isOver()) && beingAsked.add(node)) {
            background.execute(() -> refresh(node));
        }
    }

    private void refresh(Member node) {
        boolean isRebuilding = false;
        try {
            isRebuilding = ask.test(node);
        } catch (TrixelException _) {
            // A node that does not answer becomes suspect, which puts it last anyway.
        } finally {
            Duration life = health.stretch(timeToLive);
            answers.put(node, new Answer(isRebuilding, new IdleTimeout(life.dividedBy(2)), new IdleTimeout(life)));
            beingAsked.remove(node);
        }
    }
}
