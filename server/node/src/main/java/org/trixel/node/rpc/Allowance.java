package org.trixel.node.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.v1.AllowanceRequest;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * The leave of one call of a job to cause bytes between sites. A scan or merge that is asked for within a site begins with
 * none. Before its first such byte it asks its caller, which first asks its own, and which grants it only while it still
 * waits for the call. So a caller that breaks off a call, and has granted it nothing, knows that it has missed no bytes
 * between sites, and need not wait for a callee that may be frozen. See {@code journal/decisions/no-tally-on-the-path.md}.
 * Thread-safe.
 */
final class Allowance {

    private static final Duration STALL_LIMIT = Duration.ofSeconds(20);

    private record Grantor(Member caller, long attempt) {}

    /** A node's calls that are under way, and began with no allowance. */
    static final class Attempts {
        private record Attempt(Allowance ofCaller, boolean isGranted) {}

        /** A callee of this node's last process must find none of these. */
        private final AtomicLong last = new AtomicLong(UUID.randomUUID().getLeastSignificantBits() >>> 2);

        private final Map<Long, Attempt> underWay = new ConcurrentHashMap<>();

        /** Returns the attempt's number, which is never 0. */
        long begin(Allowance ofCaller) {
            long number = last.incrementAndGet();
            underWay.put(number, new Attempt(ofCaller, /* isGranted= */ false));
            return number;
        }

        void grant(long number) {
            Attempt attempt =
                    underWay.computeIfPresent(number, (_, old) -> new Attempt(old.ofCaller, /* isGranted= */ true));
            if (attempt == null) {
                throw new TrixelException(ErrorCode.DATA_UNAVAILABLE, "Nobody waits for this work any more.");
            }
            attempt.ofCaller.obtain();
        }

        /** Returns whether it was granted an allowance. From now on it cannot be. */
        boolean end(long number) {
            Attempt attempt = underWay.remove(number);
            return attempt == null || attempt.isGranted;
        }
    }

    private final PeerNetwork network;
    private volatile @Nullable Grantor grantor;
    private volatile boolean isObtained;

    Allowance(PeerNetwork network) {
        this.network = network;
    }

    /** For a callee, before it does anything. Unless this is called, nobody has to be asked. */
    void isUpTo(Member caller, long attempt) {
        grantor = new Grantor(caller, attempt);
    }

    /** Throws if the caller cannot be asked, or no longer waits. */
    void obtain() {
        Grantor asked = grantor;
        if (!isObtained && asked != null) {
            AllowanceRequest request =
                    AllowanceRequest.newBuilder().setAttempt(asked.attempt).build();
            var _ = network.call(asked.caller, PeersGrpc.getGrantAllowanceMethod(), request, STALL_LIMIT);
        }
        isObtained = true;
    }

    /** If not, neither this call nor any that it has made can have sent a byte between sites. */
    boolean isObtained() {
        return isObtained;
    }
}
