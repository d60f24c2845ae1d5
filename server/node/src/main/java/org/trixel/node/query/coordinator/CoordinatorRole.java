package org.trixel.node.query.coordinator;

import static org.trixel.node.auth.AccessRole.CLIENT;
import static org.trixel.node.auth.AccessRole.PEER;

import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.metrics.MetricSink;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.query.plan.PlanMemory;
import org.trixel.node.rpc.JobTrafficLedger;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.rpc.admission.RequestClass;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.JobQueue;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.JobRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.SubmitRequest;

/** Builds the node's role as the coordinator of jobs, which clients talk to, and registers its RPCs. */
public final class CoordinatorRole implements AutoCloseable {
    private final JobTrafficLedger ledger;
    private final JobLeaseRenewer leases;
    private final JobQueue queue;
    private final JobAdmission admission;
    private final JobCoordinator coordinator;
    private final SubmittedJobs submitted;

    public CoordinatorRole(
            PeerNetwork network,
            Catalog catalog,
            CpuScheduler cpu,
            JobMemory memory,
            JobPlanner plans,
            PlanMemory planMemory,
            JobLimits limits) {
        ledger = network.jobTraffic();
        ledger.enforce(limits.among(() -> catalog.view().federation().members()));
        queue = new JobQueue(cpu.cores());
        leases = new JobLeaseRenewer(catalog.retention());
        admission = new JobAdmission(network, catalog, plans, planMemory, limits);
        SiteOffload siteOffload = new SiteOffload(
                network,
                () -> catalog.view().federation().members(),
                cpu::largeJobsUnderWay,
                limits,
                task -> Thread.startVirtualThread(task));
        coordinator = new JobCoordinator(
                network, catalog.view(), admission, limits, leases, queue, siteOffload, memory.relays());
        submitted = new SubmittedJobs(catalog, plans, coordinator);
    }

    public void route(RpcRoutes routes, CrashGuard guard) {
        // A job that is only explained has no id. Neither it nor one that is being submitted gets a trial.
        routes.stream(
                        ClientsGrpc.getExplainMethod(),
                        CLIENT,
                        guard.guard(
                                SubmitRequest::getText,
                                _ -> CrashGuard.MAX_CRASH_AGE,
                                (_, request, replies) -> replies.accept(coordinator.explain(request))))
                .limitedAs(RequestClass.JOB)
                .checkedBy(JobRequests::check);
        routes.stream(
                        ClientsGrpc.getSubmitMethod(),
                        CLIENT,
                        guard.guard(
                                SubmitRequest::getId,
                                _ -> CrashGuard.MAX_CRASH_AGE,
                                (_, request, replies) -> replies.accept(coordinator.submit(request))))
                .limitedAs(RequestClass.JOB)
                .checkedBy(JobRequests::check);
        routes.stream(
                        ClientsGrpc.getFetchMethod(),
                        CLIENT,
                        guard.guard(
                                request -> request.hasSubmission()
                                        ? request.getSubmission().getId()
                                        : request.getJob(),
                                request -> Duration.ofMillis(request.getAgeMillis()),
                                (_, request, replies) -> coordinator.fetch(request, replies)))
                .limitedAs(RequestClass.JOB)
                .checkedBy(JobRequests::check);
        routes.stream(
                        ClientsGrpc.getShowJobMethod(),
                        CLIENT,
                        guard.guard(
                                JobRequest::getJob,
                                _ -> CrashGuard.MAX_CRASH_AGE,
                                (_, request, replies) -> replies.accept(submitted.show(request))))
                .checkedBy(JobRequests::check);
        routes.unary(ClientsGrpc.getListJobsMethod(), CLIENT, submitted::list).checkedBy(JobRequests::check);
        routes.unary(ClientsGrpc.getCancelJobMethod(), CLIENT, submitted::cancel)
                .checkedBy(JobRequests::check);
        routes.unary(PeersGrpc.getReportTrafficMethod(), PEER, ledger::report);
    }

    public void report(MetricSink metrics) {
        queue.report(metrics);
    }

    @Override
    public void close() {
        leases.close();
    }
}
