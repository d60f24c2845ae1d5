package org.trixel.node.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.auth.AccessRole.CLIENT;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.FakeNetwork.A1;
import static org.trixel.node.rpc.FakeNetwork.A2;
import static org.trixel.node.rpc.FakeNetwork.B1;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.query.plan.CostEstimate;
import org.trixel.node.query.plan.PartialEstimate;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.MergeRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Pong;

class SiteChooserTest {
    private static final CostEstimate HEAVY = estimate(10_000_000_000L, 1_000_000, 0);

    private final FakeNetwork network = new FakeNetwork();
    private int pings;

    private SiteChooser spill(int ownQueue, int farQueue, JobLimits limits) {
        network.routes.unary(ClientsGrpc.getPingMethod(), CLIENT, _ -> {
            pings++;
            return Pong.newBuilder()
                    .setReady(true)
                    .setLargeJobsWaiting(farQueue)
                    .build();
        });
        return new SiteChooser(network, () -> List.of(A1, A2, B1), () -> ownQueue, limits, Runnable::run);
    }

    @Test
    void aBusySiteChoosersToAQuietOneButNotEverything() {
        SiteChooser siteChooser = spill(10, 0, JobLimits.DEFAULT);
        List<Optional<Member>> mergers =
                Stream.generate(() -> siteChooser.mergerFor(HEAVY)).limit(100).toList();
        assertThat(mergers.getFirst()).contains(B1);
        assertThat(mergers.stream().flatMap(Optional::stream)).containsOnly(B1).hasSizeLessThanOrEqualTo(5 * pings);
    }

    @Test
    void aQuietSiteDoesNotEvenAsk() {
        assertThat(spill(SiteChooser.BUSY - 1, 0, JobLimits.DEFAULT).mergerFor(HEAVY))
                .isEmpty();
        assertThat(pings).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aSiteIsIdleWithOneLargeJobAtMost(int jobs) {
        assertThat(spill(0, jobs, JobLimits.DEFAULT).isIdle("b")).isEqualTo(jobs <= 1);
    }

    @Test
    void nothingMovesBetweenSitesThatAreAboutAsBusy() {
        assertThat(spill(50, 30, JobLimits.DEFAULT).mergerFor(HEAVY)).isEmpty();
    }

    @Test
    void aResultThatIsLargeForItsWorkStays() {
        assertThat(spill(50, 0, JobLimits.DEFAULT).mergerFor(estimate(1_000_000_000, 100_000_000, 0)))
                .isEmpty();
    }

    @Test
    void aJobThatCouldPassItsLimitStays() {
        assertThat(spill(50, 0, new JobLimits(1L << 30, 2_000_000)).mergerFor(HEAVY))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"NODE_UNREACHABLE", "DATA_UNAVAILABLE", "UNKNOWN_DATASET", "INTERNAL"})
    void whatTheOtherSiteCannotDoIsDoneHere(ErrorCode failure) {
        List<Long> timeouts = new ArrayList<>();
        network.routes.stream(PeersGrpc.getMergeMethod(), PEER, (_, request, replies) -> {
            timeouts.add(request.getTimeoutMillis());
            if (timeouts.size() == 1) {
                throw new TrixelException(failure, "Not here.");
            }
            replies.accept(JobFrame.newBuilder()
                    .setDone(ChunkDone.getDefaultInstance())
                    .build());
        });
        JobTrafficCounter jobTrafficCounter = new JobTrafficCounter(network);
        List<JobFrame> frames = new ArrayList<>();
        new ChunkDispatcher(
                        network,
                        new MergerPlacement(A1, List.of(A1), Optional.empty(), () -> Optional.of(B1)),
                        () -> Optional.of(() -> {}),
                        jobTrafficCounter)
                .mergeAll(
                        new ChunkSelection(FetchRequest.getDefaultInstance(), 1),
                        MergeRequest.newBuilder().setTimeoutMillis(60_000).build(),
                        _ -> frames::add);
        assertThat(timeouts).containsExactly(0L, 60_000L);
        assertThat(frames).hasSize(1);
        assertThat(jobTrafficCounter.total().getRetriedTasks()).isEqualTo(1);
    }

    private static CostEstimate estimate(long cells, long resultBytes, long haloBytes) {
        return new CostEstimate(cells, resultBytes, haloBytes, 0, 0, new PartialEstimate(2.0 * resultBytes, 0));
    }
}
