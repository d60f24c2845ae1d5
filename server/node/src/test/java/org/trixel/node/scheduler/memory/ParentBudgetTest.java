package org.trixel.node.scheduler.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.MemoryUse;
import org.trixel.node.data.SamplePiece;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.Threads;
import org.trixel.node.scheduler.memory.ParentBudget.Lease;
import org.trixel.node.scheduler.memory.ParentBudget.Role;
import org.trixel.piece.verify.PieceVerifier;
import org.trixel.protocol.rpc.InterruptibleWaits;

@Timeout(120)
class ParentBudgetTest {
    private static final long MIB = 1 << 20;
    private static final long HEAP = 1024 * MIB;
    private static final JobShare LARGE = new JobShare("user", Threads.LARGE);

    private final AtomicLong catalogBytes = new AtomicLong();
    private final ParentBudget parent = new ParentBudget(HEAP, catalogBytes::get);
    private final JobMemory jobs = JobMemory.within(parent);
    private final Threads threads = new Threads();

    @AfterEach
    void cancelAll() {
        threads.close();
    }

    @Test
    void aPartOfABulkIngestLeavesRoomForAnyOtherIngestButNotForAnotherPart() {
        IngestMemory memory = new IngestMemory(HEAP / 8, new ParentBudget(HEAP, () -> 0));
        try (var _ = memory.reserveForPart("loader", HEAP, Duration.ZERO);
                var _ = memory.reserve("feed", HEAP, Duration.ZERO)) {
            assertThatThrownBy(() -> memory.reserveForPart("other", HEAP, Duration.ZERO))
                    .hasMessageContaining("busy with other ingests");
        }
    }

    @Test
    void theLargestJobFitsAnIdleNode() {
        assertThat(jobs.plans().tryHold("plan", HEAP / 12)).isPresent();
        jobs.merges().with(LARGE, HEAP, () -> jobs.scans().with(LARGE, HEAP, () -> {}));
    }

    @Test
    void holdersAreRefusedWhileTheLargestScanStillFits() {
        fill(Role.HOLDER);

        assertThat(jobs.plans().tryHold("plan", HEAP / 24)).isEmpty();
        assertThatThrownBy(() -> new IngestMemory(HEAP / 8, parent).reserve("user", HEAP, Duration.ZERO))
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
        jobs.scans().with(LARGE, HEAP, () -> {});
    }

    @Test
    void aSmallBatchIsVerifiedBesideFullHoldersAndTheLargestScan() {
        fill(Role.HOLDER);
        long bytes = PieceVerifier.maxHeapBytes(
                SamplePiece.dataset(),
                SamplePiece.batch().planned().firstEntry().getValue());
        Lease verifier = parent.newChild(Role.WORKER, 0).newLease();

        jobs.scans().with(LARGE, HEAP, () -> assertThat(verifier.tryGrow(bytes)).isTrue());
    }

    @Test
    void smallJobsHaveTheirMinimumsOnAFullNode() {
        fill(Role.WORKER);
        JobShare small = new JobShare("user", Threads.SMALL);

        assertThat(jobs.plans().tryHold("plan", MIB)).isPresent();
        jobs.merges().with(small, 8 * MIB, () -> jobs.scans().with(small, 8 * MIB, () -> {}));
    }

    @Test
    void aTaskThatCannotGrowBeginsAgainWhenAnotherPoolHasFreedMemory() {
        Lease others = fill(Role.WORKER);
        AtomicInteger starts = new AtomicInteger();

        jobs.scans().withAccount(LARGE, 0, account -> {
            starts.incrementAndGet();
            try (others) {
                account.add(MemoryUse.GROUPS, 50 * MIB);
            }
        });

        assertThat(starts.get()).isEqualTo(2);
    }

    @Test
    void scansGiveWayToALargeLogEntry() {
        AtomicInteger running = new AtomicInteger();
        fill(Role.HOLDER);
        threads.start(
                () -> jobs.scans().withPreemptibleAccount(LARGE, HEAP, (_, preemption) -> {
                    running.incrementAndGet();
                    try {
                        while (true) {
                            InterruptibleWaits.sleep(Duration.ofMillis(1));
                            preemption.check();
                        }
                    } finally {
                        running.decrementAndGet();
                    }
                }),
                () -> running.get() == 1);

        catalogBytes.set(320 * MIB);
        Threads.until(() -> running.get() == 0);
        catalogBytes.set(0);
        Threads.until(() -> running.get() == 1);
    }

    @Test
    void maintenanceThatBeginsAgainStaysWithinItsMinimum() {
        fill(Role.WORKER);
        MemoryBudget maintenance = MemoryBudget.forMaintenance(HEAP / 8, parent, Role.WORKER);
        AtomicInteger starts = new AtomicInteger();
        AtomicBoolean otherHolds = new AtomicBoolean();
        threads.start(
                () -> maintenance.with(LARGE, 20 * MIB, () -> {
                    otherHolds.set(true);
                    Threads.until(() -> starts.get() > 0);
                }),
                otherHolds::get);

        maintenance.withAccount(LARGE, 0, account -> {
            try {
                account.add(MemoryUse.PIECES, 20 * MIB);
            } finally {
                starts.incrementAndGet();
            }
        });

        assertThat(starts.get()).isEqualTo(2);
    }

    private Lease fill(Role role) {
        Lease lease = parent.newChild(role, 0).newLease();
        long taken = 0;
        while (lease.tryGrow(MIB)) {
            taken += MIB;
            assertThat(taken).isLessThanOrEqualTo(HEAP / 2);
        }
        return lease;
    }
}
