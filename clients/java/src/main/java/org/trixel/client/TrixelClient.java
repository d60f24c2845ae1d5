package org.trixel.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultSink;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.ClientDialer;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.security.ClientTokens;
import org.trixel.protocol.security.TlsContexts;
import org.trixel.protocol.v1.AlterRequest;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.CompactionRequest;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.CompactionState;
import org.trixel.protocol.v1.Confirmation;
import org.trixel.protocol.v1.CreateRequest;
import org.trixel.protocol.v1.DatasetList;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.DropRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.Explanation;
import org.trixel.protocol.v1.FederationStatus;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.RecoverReply;
import org.trixel.protocol.v1.RecoverRequest;
import org.trixel.protocol.v1.RetainRequest;
import org.trixel.protocol.v1.RetentionStatus;
import org.trixel.protocol.v1.SubmitRequest;

/**
 * The Java client of a federation, and the place to start reading: it creates datasets, ingests files and runs jobs.
 * The command line is built on it. Any node takes any request and coordinates it; dead or frozen nodes are skipped
 * ({@link FailoverNodes}).
 *
 * <p>Calls block, and fail with a {@link TrixelException}. Thread-safe.
 */
public final class TrixelClient implements AutoCloseable {
    private final FailoverNodes nodes;
    private final Duration timeout;
    private final String user;

    /** @param timeout how long any request may wait without progress */
    public TrixelClient(List<String> urls, ClientTokens tokens, Duration timeout) {
        this(urls, new ClientDialer(TlsContexts.forClient(tokens)), timeout);
    }

    public TrixelClient(List<String> urls, Dialer dialer, Duration timeout) {
        this(new FailoverNodes(urls, dialer), timeout, "");
        checkArgument(!urls.isEmpty(), "A client needs at least one node");
    }

    private TrixelClient(FailoverNodes nodes, Duration timeout, String user) {
        this.nodes = nodes;
        this.timeout = timeout;
        this.user = user;
    }

    /** The same connections, for jobs that count against this user's share. Closing either client closes both. */
    public TrixelClient forUser(String name) {
        return new TrixelClient(nodes, timeout, name);
    }

    /** From {@code TRIXEL_URL} and the {@link ClientTokens}, for {@code TRIXEL_USER} or else whoever is logged in. */
    public static TrixelClient fromEnvironment(Duration timeout) {
        List<String> urls = Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(System.getenv().getOrDefault("TRIXEL_URL", ""));
        if (urls.isEmpty()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "TRIXEL_URL is not set. Set it to one or more nodes, comma-separated; for a local cluster, run:"
                            + " eval \"$(./trixel cluster env --dir DIR)\"");
        }
        return new TrixelClient(urls, ClientTokens.fromEnvironment(System.getenv()), timeout)
                .forUser(System.getenv().getOrDefault("TRIXEL_USER", System.getProperty("user.name")));
    }

    /** Whether every listed node answers now. Takes a few seconds at most. */
    public boolean answers() {
        return allPongs(_ -> true);
    }

    /** Whether every listed node answers now, and has caught up with the catalog. Takes a few seconds at most. */
    public boolean isReady() {
        return allPongs(Pong::getReady);
    }

    private boolean allPongs(Predicate<Pong> test) {
        return nodes.pingAll().stream()
                .allMatch(ping -> InterruptibleWaits.join(ping.handle((pong, _) -> pong != null && test.test(pong))));
    }

    public FederationStatus status() {
        return nodes.call(ClientsGrpc.getStatusMethod(), _ -> Empty.getDefaultInstance(), timeout);
    }

    /**
     * Founds the catalog again after it has lost its majority for good. For an operator.
     *
     * @param lost the nodes, or whole sites, that do not answer and never will
     */
    public RecoverReply recover(List<String> lost) {
        RecoverRequest request = RecoverRequest.newBuilder()
                .setId(UUID.randomUUID().toString())
                .addAllLost(lost)
                .setTimeoutMillis(timeout.toMillis())
                .build();
        return nodes.call(ClientsGrpc.getRecoverMethod(), _ -> request, timeout);
    }

    /** Changes those settings that are given, if any. */
    public CompactionState compaction(CompactionSettings change) {
        CompactionSettings none = CompactionSettings.getDefaultInstance();
        return FailoverNodes.untilNoConflict(timeout, () -> {
            CompactionState seen = askCompaction(none);
            return change.equals(none)
                    ? seen
                    : askCompaction(change.toBuilder()
                            .setLogIndex(seen.getSettings().getLogIndex())
                            .build());
        });
    }

    private CompactionState askCompaction(CompactionSettings change) {
        CompactionRequest.Builder request = CompactionRequest.newBuilder().setChange(change);
        return nodes.call(
                ClientsGrpc.getCompactionMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
    }

    public TileMapClient tiles() {
        return new TileMapClient(nodes, timeout);
    }

    public MembersClient members() {
        return new MembersClient(nodes, timeout);
    }

    public void createDataset(Dataset dataset) {
        createDataset(dataset, /* force= */ false);
    }

    /** @param force whether to accept a halo that stores each cell more than eight times over */
    public void createDataset(Dataset dataset, boolean force) {
        CreateRequest.Builder request = CreateRequest.newBuilder()
                .setId(newId())
                .setDataset(DatasetWire.encode(dataset))
                .setForce(force);
        nodes.call(
                ClientsGrpc.getCreateDatasetMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
    }

    /**
     * Widens a halo in space, in time or in both, and returns when jobs can use it. What is given replaces that part of
     * a pending widening. If this fails or is interrupted, the widening may stay pending.
     *
     * @param force as for {@link #createDataset(Dataset, boolean)}
     */
    public void widenHalo(
            String dataset, OptionalLong millimetres, OptionalLong millis, boolean force, ProgressListener progress) {
        AlterRequest.Builder request =
                AlterRequest.newBuilder().setDataset(dataset).setForce(force);
        millimetres.ifPresent(request::setHaloMillimetres);
        millis.ifPresent(request::setHaloMillis);
        alter(request, progress);
    }

    /** Lets ingests store only the usable halo again. Does nothing if no widening is pending. */
    public void cancelWidening(String dataset) {
        alter(AlterRequest.newBuilder().setDataset(dataset).setCancel(true), ProgressListener.NONE);
    }

    private void alter(AlterRequest.Builder request, ProgressListener progress) {
        Dataset seen = dataset(request.getDataset()).dataset();
        request.getSeenBuilder()
                .setIngestHalo(ModelWire.encode(seen.ingestHalo()))
                .setCancelledWidenings(seen.cancelledWidenings());
        IdleTimeout idleTimeout = new IdleTimeout(timeout);
        FurthestProgress furthest = new FurthestProgress(idleTimeout, progress);
        AtomicReference<@Nullable TrixelException> lackOfRoom = new AtomicReference<>();
        try {
            nodes.withFailover(idleTimeout, node -> {
                try (CutOffWatch cutOff = new CutOffWatch(nodes, node, idleTimeout)) {
                    cutOff.follow(
                            ClientsGrpc.getAlterDatasetMethod(),
                            request.setTimeoutMillis(nodes.millisForTry(idleTimeout))
                                    .build(),
                            furthest);
                } catch (TrixelException e) {
                    if (e.code() == ErrorCode.DISK_FULL) {
                        lackOfRoom.set(e);
                    }
                    throw e;
                }
            });
        } catch (TrixelException e) {
            // A node cancels a widening that does not fit, and the next try learns only that it was cancelled.
            throw e.code() == ErrorCode.WIDENING_CANCELLED ? Objects.requireNonNullElse(lackOfRoom.get(), e) : e;
        }
    }

    /** Removes a dataset with all its versions, for good. Returns the version from which it is gone. */
    public long dropDataset(String dataset) {
        DropRequest.Builder request = DropRequest.newBuilder().setId(newId()).setDataset(dataset);
        return nodes.write(
                        ClientsGrpc.getDropDatasetMethod(),
                        (millis, seen) -> request.setTimeoutMillis(millis)
                                .setSeenVersion(seen)
                                .build(),
                        timeout)
                .getVersion();
    }

    public RetentionStatus retention() {
        return retain(RetainRequest.newBuilder());
    }

    /** Changes how long versions and jobs are kept. Refused if someone else does so at the same time. */
    public RetentionStatus retain(UnaryOperator<RetentionPolicy> change) {
        RetentionStatus seen = retention();
        RetentionPolicy wanted = change.apply(new RetentionPolicy(
                Duration.ofMillis(seen.getVersionsMillis()), Duration.ofMillis(seen.getJobsMillis())));
        return retain(RetainRequest.newBuilder()
                .setWanted(seen.toBuilder()
                        .setVersionsMillis(wanted.versions().toMillis())
                        .setJobsMillis(wanted.jobs().toMillis())));
    }

    private RetentionStatus retain(RetainRequest.Builder request) {
        return nodes.call(
                ClientsGrpc.getRetainMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
    }

    public List<DatasetInfo> datasets() {
        List<DatasetInfo> all = new ArrayList<>();
        DescribeRequest.Builder request = DescribeRequest.newBuilder();
        while (true) {
            DatasetList page = describe(request);
            page.getDatasetsList().stream().map(DatasetInfo::of).forEach(all::add);
            if (!page.getHasMore()) {
                return all;
            }
            request.setAfter(all.getLast().dataset().name());
        }
    }

    public DatasetInfo dataset(String name) {
        return DatasetInfo.of(describeOne(name, /* mayBeStale= */ false).getDatasets(0));
    }

    /**
     * Stores the files' cells as one version, wholly or not at all. They are streamed to a node, which cuts them.
     *
     * @param files each opens one file for the given dataset; they are opened one at a time, and maybe more than once
     */
    public IngestReport ingest(String dataset, List<Function<Dataset, CellSource>> files, ProgressListener progress) {
        IngestAttempts.Attempt attempt = new StreamedIngest(nodes, timeout, user, files, progress);
        return new IngestAttempts(mayBeStale -> describeOne(dataset, mayBeStale), attempt).run();
    }

    /** Returns the version from which the steps are gone. */
    public long deleteSteps(String dataset, TimeRange times) {
        return delete(DeleteRequest.newBuilder().setDataset(dataset).setSteps(ModelWire.encode(times)));
    }

    /** Returns the version from which the granule is gone. */
    public long deleteGranule(String dataset, String granule) {
        return delete(DeleteRequest.newBuilder().setDataset(dataset).setGranule(granule));
    }

    private long delete(DeleteRequest.Builder request) {
        request.setId(newId());
        return nodes.write(
                        ClientsGrpc.getDeleteMethod(),
                        (millis, seen) -> request.setTimeoutMillis(millis)
                                .setSeenVersion(seen)
                                .build(),
                        timeout)
                .getVersion();
    }

    public Explanation explain(JobText job, OptionalLong snapshot) {
        SubmitRequest.Builder request = submission(job, snapshot);
        return nodes.call(
                ClientsGrpc.getExplainMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
    }

    /** Returns once the job's snapshot is fixed. The federation then computes the result, for {@link #result}. */
    public Confirmation submit(JobText job, OptionalLong snapshot) {
        SubmitRequest.Builder request = submission(job, snapshot).setDetached(true);
        return nodes.call(
                ClientsGrpc.getSubmitMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
    }

    public JobReport result(JobId job, ResultSink sink, ProgressListener progress) {
        return new ResultDownload(job, sink, progress, timeout).from(nodes);
    }

    public JobReport run(JobText job, OptionalLong snapshot, ResultSink sink, ProgressListener progress) {
        SubmitRequest submission = submission(job, snapshot).build();
        return new ResultDownload(new JobId(submission.getId()), sink, progress, timeout)
                .submitting(submission)
                .from(nodes);
    }

    private SubmitRequest.Builder submission(JobText job, OptionalLong snapshot) {
        SubmitRequest.Builder request = SubmitRequest.newBuilder()
                .setId(JobId.random().toString())
                .setText(job.text())
                .setRegions(job.regions())
                .setUser(user);
        snapshot.ifPresent(request::setSnapshot);
        return request;
    }

    private DatasetList describeOne(String dataset, boolean mayBeStale) {
        if (dataset.isEmpty()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "The dataset's name is empty.");
        }
        return describe(DescribeRequest.newBuilder().setDataset(dataset).setMayBeStale(mayBeStale));
    }

    private DatasetList describe(DescribeRequest.Builder request) {
        DatasetList list = nodes.call(
                ClientsGrpc.getDescribeDatasetsMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
        nodes.noteVersion(list.getVersion());
        return list;
    }

    private static String newId() {
        return UUID.randomUUID().toString();
    }

    @Override
    public void close() {
        nodes.close();
    }
}
