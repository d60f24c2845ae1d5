package org.trixel.node.query.coordinator;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.trixel.catalog.view.CatalogView;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.join.Join;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultLayout;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.JobPlanner;
import org.trixel.node.query.plan.PositionsJob;
import org.trixel.node.query.plan.ReadSet;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.OneAtATime;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ProgressSigns;
import org.trixel.node.rpc.Witnesses;
import org.trixel.node.scheduler.JobGate;
import org.trixel.node.scheduler.JobQueue;
import org.trixel.node.scheduler.JobShare;
import org.trixel.node.scheduler.WatchedWork;
import org.trixel.node.scheduler.memory.MemoryPool;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.rpc.DelayTimer;
import org.trixel.protocol.v1.Confirmation;
import org.trixel.protocol.v1.Explanation;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.JobStatus;
import org.trixel.protocol.v1.ResultFrame;
import org.trixel.protocol.v1.SubmitRequest;
import org.trixel.protocol.v1.Usage;

/**
 * The coordinator of a job: the node that the client talks to, which answers its {@code Submit} and {@code Fetch}
 * calls. For {@code run}, one {@code Fetch} call does all of this:
 *
 * <ol>
 *   <li>The job passes the {@link JobGate}, which refuses it at once if the federation is overloaded.
 *   <li>{@link JobAdmission} has the {@link JobPlanner} check the job's text. If the {@link JobQueue} is full, the job
 *       is refused now, before it costs the catalog anything.
 *   <li>{@code JobAdmission} records the job in the catalog, which fixes its snapshot, or has a quorum read fix it. Meanwhile
 *       {@link SpeculativeStart} begins steps 4 to 6 at the snapshot that it expects.
 *   <li>The planner derives the {@link JobPlan} for that snapshot, whose estimate must be within the {@link JobLimits}.
 *   <li>The job waits for its turn in the queue. A {@link ChunkDispatcher} then hands the chunks of the result to
 *       the mergers that the {@link MergerPlacement} lists, a few at a time.
 *   <li>A {@link ResultDelivery} passes the mergers' finished values on, at the client's pace. Of a large result
 *       it passes on only a part, and the client fetches the rest from other nodes ({@link StripePlan}).
 * </ol>
 *
 * <p>A job that is submitted now and fetched later ("detached") is <em>computed ahead</em>: its mergers cache the
 * chunks on disk. The coordinator keeps nothing that cannot be derived from the job's record in the catalog, so the
 * client can resume at any other node. Thread-safe.
 */
public final class JobCoordinator {

    /** A stripe's node hears of the job within moments, and many that all asked the catalog would each write to its log. */
    private static final Duration STRIPE_WAIT = Duration.ofSeconds(1);

    private static final Duration CANCELLATION_CHECK = Duration.ofMillis(500);

    private final DelayTimer signTimer = ProgressSigns.newTimer();
    private final JobStates states;
    private final PeerNetwork network;
    private final CatalogView catalog;
    private final JobAdmission admission;
    private final JobQueue queue;
    private final JobGate gate;
    private final ChunkStreams streams;

    public JobCoordinator(
            PeerNetwork network,
            CatalogView catalog,
            JobAdmission admission,
            JobLimits limits,
            JobLeaseRenewer leases,
            JobQueue queue,
            SiteChooser siteChooser,
            MemoryPool relays) {
        this.network = network;
        this.catalog = catalog;
        this.admission = admission;
        this.queue = queue;
        states = new JobStates(catalog::index);
        gate = new JobGate(Runtime.getRuntime().availableProcessors(), network.health());
        streams = new ChunkStreams(network, catalog, limits, leases, queue, siteChooser, admission.nearLimit(), relays);
    }

    /** Confirms a job and returns its snapshot. A detached job is then computed ahead, in the background. */
    Confirmation submit(SubmitRequest request, JobCaller caller) {
        JobPlan plan;
        try (var _ = passFor(request)) {
            plan = new Witnesses(network, catalog)
                    .confirm(
                            Duration.ofMillis(request.getTimeoutMillis()),
                            () -> admission.confirm(
                                    request.toBuilder().clearMayRecordLater().build(), caller, _ -> {}));
        }
        if (plan.record().getDetached()) {
            JobStates.Work work = states.begin(plan.record());
            Thread.startVirtualThread(() -> computeAhead(plan, work));
        }
        return Confirmation.newBuilder()
                .setJob(plan.record().getId())
                .setSnapshot(plan.snapshot())
                .setSnapshotId(plan.snapshotId())
                .build();
    }

    Explanation explain(SubmitRequest request, JobCaller caller) {
        try (var _ = passFor(request)) {
            return admission.explain(request, caller);
        }
    }

    private JobGate.Pass passFor(SubmitRequest request) {
        return gate.enter(request.getUser(), Duration.ofMillis(request.getAgeMillis()));
    }

    private void computeAhead(JobPlan plan, JobStates.Work work) {
        try (work;
                var _ = admission.admitAhead(plan);
                var _ = admission.hold(plan)) {
            watch(plan, () -> {}, () -> {
                if (streams.computeAhead(plan).cardinality() == plan.chunks().size()) {
                    work.setOutcome(JobStatus.State.DONE);
                    JobLog.note(plan.record(), "has been computed");
                }
            });
        } catch (TrixelException e) {
            JobLog.note(plan.record(), "will be computed when it is fetched: " + e.getMessage());
        }
    }

    JobStates states() {
        return states;
    }

    /**
     * Returns once a fetch of the job would succeed, or throws what that would. The chunks that cannot be kept are
     * fetched, and dropped. Someone waits for this, so a plan that is too large to be computed ahead is taken too.
     *
     * @param check runs now and then, and ends the work by throwing
     */
    void computeToEnd(JobId id, Duration timeout, Runnable check) {
        JobPlan plan = admission.admitted(id, JobCaller.NODE, timeout);
        try (var _ = admission.hold(plan)) {
            watch(plan, check, () -> {
                FetchRequest.Builder rest =
                        FetchRequest.newBuilder().setTimeoutMillis(ChunkStreams.AHEAD_TIMEOUT.toMillis());
                streams.computeAhead(plan).stream()
                        .limit(JobRequests.MAX_LISTED_CHUNKS)
                        .forEach(rest::addDoneChunks);
                queue.runAhead(
                        plan.record().getUser(),
                        () -> streams.deliver(plan, rest.build(), new JobTrafficCounter(network, id.text()), _ -> {}));
            });
        }
    }

    /** Does some of a job's work, unless the job is cancelled meanwhile, or the check throws. */
    private void watch(JobPlan plan, Runnable check, Runnable work) {
        try (var watched = new WatchedWork<>(() -> {
            work.run();
            return true;
        })) {
            do {
                catalog.checkNotCancelled(plan.id());
                check.run();
            } while (watched.await(CANCELLATION_CHECK).isEmpty());
        }
    }

    /**
     * Streams a job's result: its layout, and then the blocks of each chunk that is asked for. Any node serves any
     * chunk of any job. If the request carries a submission, the job is confirmed first.
     */
    void fetch(FetchRequest request, JobCaller caller, Consumer<ResultFrame> client) {
        Consumer<ResultFrame> replies = new OneAtATime<>(client);
        try (ProgressSigns signs = new ProgressSigns(
                signTimer,
                () -> admission.planningSteps() + gate.steps(),
                progress -> replies.accept(
                        ResultFrame.newBuilder().setProgress(progress).build()))) {
            if (!request.hasSubmission()) {
                fetch(request, caller, replies, signs, () -> {});
                return;
            }
            SubmitRequest submission = request.getSubmission();
            try (JobGate.Pass pass = passFor(submission)) {
                Consumer<ResultFrame> watched = frame -> {
                    // From then on it goes at its client's pace, or waits for what no other job keeps from it.
                    if (frame.hasBlock() || frame.getProgress().hasObstacle()) {
                        pass.close();
                    }
                    replies.accept(frame);
                };
                fetch(request, caller, watched, signs, pass::close);
            }
        }
    }

    /** @param ifLarge runs once the job is known to be large */
    private void fetch(
            FetchRequest request,
            JobCaller caller,
            Consumer<ResultFrame> replies,
            ProgressSigns signs,
            Runnable ifLarge) {
        Duration wait = Duration.ofMillis(request.getCatalogTimeoutMillis());
        JobTrafficCounter traffic = new JobTrafficCounter(
                network, request.hasSubmission() ? request.getSubmission().getId() : request.getJob());
        if (request.getPart() == FetchRequest.Part.STRIPE && !request.hasSubmission()) {
            admission.awaitConfirmed(new JobId(request.getJob()), STRIPE_WAIT);
        }
        try (FinalTally tally = new FinalTally(request, traffic);
                SpeculativeStart early = new SpeculativeStart(replies)) {
            Consumer<JobPlanner.Checked> begin = guess -> {
                refuseIfFull(guess);
                if (!guess.record().getDetached()
                        && JobPlan.isSentWhole(guess.record())
                        && request.getDoneChunksCount() == 0) {
                    early.begin(guess.record(), out -> {
                        JobPlan guessed = admission.guessed(guess);
                        early.advancesWith(ChunkStreams.shareOf(guessed));
                        try (var _ = admission.hold(guessed)) {
                            streams.deliver(guessed, request, traffic, out);
                        }
                    });
                }
            };
            JobPlan plan = request.hasSubmission()
                    ? admission.confirm(request.getSubmission(), caller, begin)
                    : admission.admitted(new JobId(request.getJob()), caller, wait);
            try (var _ = admission.hold(plan);
                    var _ = admission.holdFetch(plan, request)) {
                if (!ChunkStreams.shareOf(plan).isSmall()) {
                    ifLarge.run();
                }
                if (asksForAllElsewhere(plan, request)) {
                    admission.nearLimit().checkAtFetch(plan);
                }
                if (!request.getOmitLayout()) {
                    sendLayout(plan, request, withPositions(plan, request, traffic, replies), replies);
                }
                JobShare share = ChunkStreams.shareOf(plan);
                signs.follow(() -> share.steps() + early.steps());
                JobLog.fetching(plan.record(), request, () -> {
                    if (!early.finish(
                            plan.record(), guess -> ReadSet.of(plan).isAlikeAt(guess, plan.snapshot(), catalog))) {
                        early.close();
                        Runnable delivery = () -> streams.deliver(plan, request, traffic, replies);
                        // Any other job is cancelled by the end of its call, and is spared the extra thread.
                        if (plan.record().getDetached()) {
                            watch(plan, () -> {}, delivery);
                        } else {
                            delivery.run();
                        }
                    }
                });
                tally.take(network.isAtThisSite(
                        catalog.federation().member(plan.record().getHome())));
                sendTotal(plan, request, traffic, replies);
            }
        }
    }

    /** Whether a call is for a whole result, at another site than admitted the job. */
    private boolean asksForAllElsewhere(JobPlan plan, FetchRequest request) {
        return !request.hasOnly()
                && request.getDoneChunksCount() == 0
                && !network.isAtThisSite(
                        catalog.federation().member(plan.record().getHome()));
    }

    /** Finds the {@link GridPositions} of a curvilinear result, and returns what adds them to its layout. */
    private UnaryOperator<ResultLayout> withPositions(
            JobPlan plan, FetchRequest request, JobTrafficCounter traffic, Consumer<ResultFrame> replies) {
        if (!(plan.job().spaceGroups() instanceof SpaceGroups.CurvilinearCells cells)) {
            return UnaryOperator.identity();
        }
        GridPositions positions = new GridPositions(cells);
        FetchRequest whole = FetchRequest.newBuilder()
                .setTimeoutMillis(request.getTimeoutMillis())
                .build();
        PositionsJob.of(plan, plan.job())
                .map(PositionsJob::text)
                .ifPresent(text -> streams.deliver(admission.helperOf(plan, text), whole, traffic, frame -> {
                    if (frame.hasBlock()) {
                        positions.add(ResultWire.decode(frame.getBlock()));
                    } else {
                        replies.accept(ResultFrame.newBuilder()
                                .setProgress(frame.getProgress().toBuilder().clearFraction())
                                .build());
                    }
                }));
        return positions::addTo;
    }

    private void sendLayout(
            JobPlan plan, FetchRequest request, UnaryOperator<ResultLayout> completion, Consumer<ResultFrame> replies) {
        ResultFrame.Builder frame = ResultFrame.newBuilder().setLayout(admission.layout(plan, request, completion));
        frame.setIsUnrecorded(request.getSubmission().getMayRecordLater()
                && catalog.job(plan.id()).filter(plan.record()::equals).isEmpty());
        if (request.hasOnly()) {
            frame.setChunking(admission.chunking(plan));
        }
        replies.accept(frame.build());
    }

    private void sendTotal(
            JobPlan plan, FetchRequest request, JobTrafficCounter traffic, Consumer<ResultFrame> replies) {
        streams.limitsOnDelivery(plan, request).checkCrossSite(traffic.crossSiteBytes());
        Usage total = traffic.total();
        replies.accept(ResultFrame.newBuilder()
                .setTotal(total)
                .addAllJoins(plan.job().joins().stream().map(Join::alias).toList())
                .setUsage(Usage.newBuilder().setRetriedTasks(total.getRetriedTasks()))
                .build());
    }

    /** Before the job is written, so that overload costs the catalog nothing and pins no version. */
    private void refuseIfFull(JobPlanner.Checked guess) {
        try {
            queue.checkRoom(guess.record().getUser(), () -> ChunkStreams.shareOf(admission.guessed(guess)));
        } catch (TrixelException e) {
            // This node may be behind, so any other refusal is for the log to make.
            if (e.code() == ErrorCode.OVERLOADED) {
                throw e;
            }
        }
    }
}
