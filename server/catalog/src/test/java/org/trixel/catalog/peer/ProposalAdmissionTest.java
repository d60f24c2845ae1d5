package org.trixel.catalog.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.CostClass;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.ProposeReply;
import org.trixel.protocol.rpc.Stopwatch;

class ProposalAdmissionTest {
    private static final Duration APPLY_TIME = Duration.ofMillis(200);

    private final BlockingQueue<Runnable> threads = new LinkedBlockingQueue<>();
    private final List<CostClass> log = new ArrayList<>();
    private final List<CompletableFuture<ProposeReply>> applied = new ArrayList<>();
    private final ProposalAdmission lanes = new ProposalAdmission(this::append, _ -> APPLY_TIME, threads::add);

    @Test
    void aFullLaneHoldsUpNoOther() {
        submit(CostClass.LARGE, 2 * ProposalQueue.MAX_WAITING, ByteString.EMPTY);
        submit(CostClass.MEDIUM, 5, ByteString.EMPTY);
        submit(CostClass.SMALL, 2, ByteString.EMPTY);
        assertThat(log).containsExactly(CostClass.LARGE, CostClass.MEDIUM, CostClass.SMALL, CostClass.SMALL);
    }

    @Test
    void smallEntriesAreBoundedToo() {
        submit(CostClass.SMALL, 2 * ProposalAdmission.MAX_SMALL_UNAPPLIED, ByteString.EMPTY);
        assertThat(log).hasSize(ProposalAdmission.MAX_SMALL_UNAPPLIED);
        applyFirst();
        runThreads();
        assertThat(log).hasSize(ProposalAdmission.MAX_SMALL_UNAPPLIED + 1);
    }

    @Test
    @Timeout(90)
    void aLargeEntryIsFollowedByARestAsLong() throws InterruptedException {
        submit(CostClass.LARGE, 2, ByteString.EMPTY);
        Stopwatch resting = new Stopwatch();
        applyFirst();
        while (log.size() < 2) {
            threads.take().run();
        }
        assertThat(resting.elapsed()).isGreaterThanOrEqualTo(APPLY_TIME);
    }

    @Test
    void waitingProposalsAreBoundedByTheirBytes() {
        ByteString largest = ByteString.copyFrom(new byte[ProposalCodec.MAX_PACKED_BYTES]);
        int room = (int) (ProposalQueue.MAX_WAITING_BYTES / largest.size());
        var replies = submit(CostClass.LARGE, 1 + room + 1, largest);
        assertThat(replies.getLast()).isCompletedExceptionally();
        assertThat(replies.get(room).cancel(false)).isTrue();
        assertThat(submit(CostClass.LARGE, 1, largest).getFirst()).isNotDone();
    }

    private List<CompletableFuture<ProposeReply>> submit(CostClass costClass, int count, ByteString command) {
        return Stream.generate(() -> lanes.submit(Proposal.newBuilder()
                        .setId(ByteString.copyFromUtf8(UUID.randomUUID().toString()))
                        .setCostClass(costClass)
                        .setCommand(command)
                        .build()))
                .limit(count)
                .peek(_ -> runThreads())
                .toList();
    }

    private CompletableFuture<ProposeReply> append(Proposal proposal) {
        log.add(proposal.getCostClass());
        applied.add(new CompletableFuture<>());
        return applied.getLast();
    }

    private void applyFirst() {
        applied.getFirst().complete(ProposeReply.newBuilder().setIndex(1).build());
    }

    private void runThreads() {
        while (!threads.isEmpty()) {
            threads.remove().run();
        }
    }
}
