package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.scheduler.Threads;

@Timeout(60)
class FailureDetectorTest {
    private static final List<Member> SITE = IntStream.range(0, 333)
            .mapToObj(node -> new Member("b" + node, "b", "localhost", 1, 2))
            .toList();
    private static final List<Member> SAMPLE = SITE.subList(0, Gateways.PER_SITE);

    private final Set<Member> dead = ConcurrentHashMap.newKeySet();
    private volatile boolean isRunning = true;
    private final FailureDetector detector =
            new FailureDetector(this::ping, _ -> new FailureDetector.Site(SAMPLE, SITE), _ -> isRunning);

    private void ping(Member node) {
        if (dead.contains(node)) {
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Node %s is dead.", node);
        }
    }

    @AfterEach
    void stop() {
        isRunning = false;
    }

    private Set<Member> suspects() {
        return SITE.stream().filter(detector::isSuspect).collect(Collectors.toSet());
    }

    @Test
    void oneFailedCallFindsADeadSiteAndItsReturnIsFoundWithoutAny() {
        dead.addAll(SITE);
        detector.failed(SITE.getLast());
        Threads.until(() -> suspects().size() == SITE.size());
        dead.clear();
        Threads.until(() -> suspects().isEmpty());
    }

    @Test
    void theLivingNodesOfASiteWhoseSampleIsDeadAreSoonCleared() {
        dead.addAll(SAMPLE);
        SAMPLE.forEach(detector::failed);
        Threads.until(() -> suspects().equals(dead));
    }

    @Test
    void aNodeThatIsOnlyInDoubtIsNoSuspect() {
        dead.add(SAMPLE.getFirst());
        detector.doubt(SITE.getLast());
        Threads.until(() -> !suspects().isEmpty());
        assertThat(suspects()).isEqualTo(dead);
    }
}
