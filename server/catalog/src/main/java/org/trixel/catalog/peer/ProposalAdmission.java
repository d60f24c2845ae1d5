package org.trixel.catalog.peer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.trixel.catalog.v1.CostClass;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.ProposeReply;
import org.trixel.model.federation.Federation;

/**
 * Admission control by cost, on the Raft leader. Every node must apply whatever is in the log, even after its client
 * has left, so the leader keeps little unapplied work there. The rest waits in a {@link ProposalQueue} for each of the
 * {@code CostClasses}, from which it can still be dropped. Small entries go many at a time. Those of each other class
 * go singly, with a duty cycle of a half, which leaves time for small ones and lets slower nodes keep up.
 * {@link SharedConfirmations} and {@link SharedRegistrations} have a queue each. Thread-safe.
 */
final class ProposalAdmission {
    /** Seconds of work at most, and enough to keep a link between continents busy. */
    static final int MAX_SMALL_UNAPPLIED = 256;

    /** An entry seems to take longer only if the machine was frozen. */
    private static final Duration MAX_PAUSE = Duration.ofSeconds(10);

    private final Map<CostClass, ProposalQueue> lanes = new EnumMap<>(CostClass.class);
    private final ProposalQueue confirmations;
    private final ProposalQueue registrations;

    /** @param lastApplyTime how long this node took over the latest entry of a class */
    ProposalAdmission(
            Function<Proposal, CompletableFuture<ProposeReply>> append,
            Function<CostClass, Duration> lastApplyTime,
            Executor threads) {
        confirmations = ProposalQueue.forConfirmations(append, threads);
        registrations = ProposalQueue.forRegistrations(append, threads);
        for (CostClass costClass : CostClass.values()) {
            lanes.put(
                    costClass,
                    costClass == CostClass.SMALL
                            ? new ProposalQueue(append, threads, MAX_SMALL_UNAPPLIED, () -> Duration.ZERO)
                            : new ProposalQueue(
                                    append,
                                    threads,
                                    1,
                                    () -> Comparators.min(lastApplyTime.apply(costClass), MAX_PAUSE)));
        }
    }

    /** As {@link #submit}, but a confirmation or a registration may be merged with others. */
    CompletableFuture<ProposeReply> submitToShare(Proposal proposal, Federation federation) {
        if (SharedConfirmations.canShare(proposal)) {
            return confirmations.submit(proposal);
        }
        return SharedRegistrations.canShare(proposal, federation) ? registrations.submit(proposal) : submit(proposal);
    }

    /** See {@link ProposalQueue#submit}. */
    CompletableFuture<ProposeReply> submit(Proposal proposal) {
        return requireNonNull(lanes.get(proposal.getCostClass())).submit(proposal);
    }
}
