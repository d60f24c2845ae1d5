package org.trixel.node.query.coordinator;

import static org.trixel.node.auth.AccessRole.CLIENT;
import static org.trixel.node.auth.AccessRole.PEER;

import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.node.auth.OpenReads;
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
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.JobRequest;
import org.trixel.protocol.v1.JobStatus;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.SubmitRequest;

/** Builds the node's role as the coordinator of jobs, which clients talk to, and registers its RPCs. */
public final class CoordinatorRole implements AutoCloseable {
    private final JobTrafficLedger ledger;
    private final JobLeaseRenewer leases;
    private final JobQueue queue;
    private final JobAdmission admission;
    private final JobCoordinator coordinator;
    private final JobCalls calls;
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
        SiteChooser siteChooser = new SiteChooser(
                network,
                () -> catalog.view().federation().members(),
                cpu::largeJobsUnderWay,
                limits,
                task -> Thread.startVirtualThread(task));
        coordinator = new JobCoordinator(
                network, catalog.view(), admission, limits, leases, queue, siteChooser, memory.relays());
        calls = new JobCalls(catalog, coordinator, new OpenReads(catalog));
        submitted = new SubmittedJobs(network, catalog, plans, coordinator);
    }

    public void route(RpcRoutes routes, CrashGuard guard) {
        // A job that is only explained has no id. Neither it nor one that is being submitted gets a trial.
        routes.stream(
                        ClientsGrpc.getExplainMethod(),
                        CLIENT,
                        guard.guard(
                                SubmitRequest::getText,
                                _ -> CrashGuard.MAX_CRASH_AGE,
                                (caller, request, replies) -> replies.accept(calls.explain(caller, request))))
                .limitedAs(RequestClass.JOB)
                .checkedBy(JobRequests::check);
        routes.stream(
                        ClientsGrpc.getSubmitMethod(),
                        CLIENT,
                        guard.guard(
                                SubmitRequest::getId,
                                _ -> CrashGuard.MAX_CRASH_AGE,
                                (caller, request, replies) -> replies.accept(calls.submit(caller, request))))
                .changing()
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
                                calls::fetch))
                .limitedAs(RequestClass.JOB)
                .checkedBy(JobRequests::check);
        routes.stream(
                        ClientsGrpc.getShowJobMethod(),
                        CLIENT,
                        guard.guard(
                                JobRequest::getJob,
                                _ -> CrashGuard.MAX_CRASH_AGE,
                                (caller, request, replies) -> replies.accept(submitted.show(caller, request))))
                .checkedBy(JobRequests::check);
        routes.unaryFor(ClientsGrpc.getListJobsMethod(), CLIENT, submitted::list)
                .limitedAs(RequestClass.SURVEY)
                .checkedBy(JobRequests::check);
        routes.unaryFor(ClientsGrpc.getCancelJobMethod(), CLIENT, submitted::cancel)
                .changing()
                .checkedBy(JobRequests::check);
        routes.unary(PeersGrpc.getReportJobsMethod(), PEER, coordinator.states()::report);
        routes.unary(PeersGrpc.getReportTrafficMethod(), PEER, ledger::report);
        routes.unary(PeersGrpc.getGrantAllowanceMethod(), PEER, ledger::grant);
    }

    /** Lists a job as running during some work that it is not done without, and as failed if that throws. */
    public void complete(JobRecord job, Runnable work) {
        try (JobStates.Work begun = coordinator.states().begin(job)) {
            begun.setOutcome(JobStatus.State.FAILED);
            work.run();
            begun.setOutcome(JobStatus.State.DONE);
        }
    }

    public void report(MetricSink metrics) {
        queue.report(metrics);
    }

    @Override
    public void close() {
        leases.close();
    }
}
