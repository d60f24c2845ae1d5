package org.trixel.node.query.merge;

import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.RpcRoutes.forPeers;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.trixel.catalog.Catalog;
import org.trixel.model.result.JobId;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.protocol.v1.PeersGrpc;

/** Builds the node's role as a merger, which computes chunks of results, and registers its RPC. */
public final class MergerRole {
    private static final Duration MAX_AHEAD_STANDSTILL = Duration.ofMinutes(10);

    private final MergeService merges;
    private final CombineService combiner;

    public MergerRole(
            PeerNetwork network,
            Catalog catalog,
            CpuScheduler cpu,
            JobMemory memory,
            JobPlanner plans,
            JobLimits limits,
            ChunkResultCache results) {
        merges = new MergeService(
                network, catalog.view(), plans, results, limits, cpu, memory.merges(), MAX_AHEAD_STANDSTILL);
        combiner = merges.combinerWithin(memory.relays());
        AtomicLong seen = new AtomicLong();
        catalog.onChange(() -> {
            long changedAt = catalog.access().changedAt();
            if (seen.getAndSet(changedAt) != changedAt) {
                Thread.startVirtualThread(
                        () -> results.dropJobs(job -> catalog.view().isCancelled(new JobId(job))));
            }
        });
    }

    public void route(RpcRoutes routes, CrashGuard guard) {
        routes.stream(
                PeersGrpc.getMergeMethod(),
                PEER,
                guard.guard(request -> request.getJob().getId(), forPeers(merges::merge)));
        routes.stream(
                PeersGrpc.getCombineMethod(),
                PEER,
                guard.guard(request -> request.getJob().getId(), forPeers(combiner::combine)));
        routes.unary(PeersGrpc.getTakeLoansMethod(), PEER, merges.loans()::take);
    }
}
