package org.trixel.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.trixel.model.cells.CellSink;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.CellWindow;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultSink;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.tile.StepSample;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.security.ClientTokens;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.CompactionState;
import org.trixel.protocol.v1.Confirmation;
import org.trixel.protocol.v1.Explanation;
import org.trixel.protocol.v1.FederationStatus;
import org.trixel.protocol.v1.JobList;
import org.trixel.protocol.v1.RecoverReply;
import org.trixel.protocol.v1.RetentionStatus;

/**
 * The Java client of a federation, and the place to start reading: it creates datasets, ingests files and runs jobs.
 * The command line is built on it. Any node takes any request and coordinates it; dead or frozen nodes are skipped
 * ({@link FailoverNodes}).
 *
 * <p>Calls block, and fail with a {@link TrixelException}. Thread-safe.
 */
public final class TrixelClient implements AutoCloseable {
    private final FailoverNodes nodes;
    private final Optional<AccessToken> token;
    private final Duration timeout;
    private final FederationClient federation;
    private final DatasetClient datasets;
    private final IngestClient ingests;
    private final JobClient jobs;

    /** @param timeout how long any request may wait without progress */
    public TrixelClient(List<String> urls, ClientTokens tokens, Duration timeout) {
        this(
                urls,
                new VettingDialer(urls, tokens, StateFolder.ifAny(System.getenv()), VettingDialer.SILENCE),
                Optional.of(tokens.token()),
                timeout);
    }

    public TrixelClient(List<String> urls, Dialer dialer, Duration timeout) {
        this(urls, dialer, Optional.empty(), timeout);
    }

    /** @param token any of the federation's, from which those of new users take its fingerprint */
    public TrixelClient(List<String> urls, Dialer dialer, Optional<AccessToken> token, Duration timeout) {
        this(new FailoverNodes(urls, dialer), token, timeout, "");
        checkArgument(!urls.isEmpty(), "A client needs at least one node");
    }

    private TrixelClient(FailoverNodes nodes, Optional<AccessToken> token, Duration timeout, String user) {
        this.token = token;
        this.nodes = nodes;
        this.timeout = timeout;
        federation = new FederationClient(nodes, timeout);
        datasets = new DatasetClient(nodes, timeout);
        ingests = new IngestClient(nodes, timeout, user, datasets);
        jobs = new JobClient(nodes, timeout, user);
    }

    /**
     * The same connections, for jobs that count against a part of the share of {@code shared}. With a named user's token the
     * name does nothing. Closing either client closes both.
     */
    public TrixelClient forUser(String name) {
        return new TrixelClient(nodes, token, timeout, name);
    }

    /** From {@code TRIXEL_URL} and the {@link ClientTokens}, for {@code TRIXEL_USER} or else whoever is logged in. */
    public static TrixelClient fromEnvironment(Duration timeout) {
        return new TrixelClient(urlsFromEnvironment(), ClientTokens.fromEnvironment(System.getenv()), timeout)
                .forUser(System.getenv().getOrDefault("TRIXEL_USER", System.getProperty("user.name")));
    }

    /** The nodes that {@code TRIXEL_URL} lists. */
    public static List<String> urlsFromEnvironment() {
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
        return urls;
    }

    /** Whether every listed node answers now. Takes a few seconds at most. */
    public boolean answers() {
        return federation.answers();
    }

    /** Whether every listed node answers now, and has caught up with the catalog. Takes a few seconds at most. */
    public boolean isReady() {
        return federation.isReady();
    }

    public FederationStatus status() {
        return federation.status();
    }

    /**
     * Founds the catalog again after it has lost its majority for good. No token is enough: the client must have
     * been made with the credentials of the certificate authority.
     *
     * @param lost the nodes, or whole sites, that do not answer and never will
     * @param operatorToken if {@code shared} is revoked, an operator with this token is added
     */
    public RecoverReply recover(List<String> lost, AccessToken operatorToken) {
        return federation.recover(lost, false, operatorToken.sha256());
    }

    /** As {@link #recover}, for a federation that was restored from a backup. It may have a leader. */
    public RecoverReply recoverRestored(List<String> lost, AccessToken operatorToken) {
        return federation.recover(lost, true, operatorToken.sha256());
    }

    /** Changes those settings that are given, if any. */
    public CompactionState compaction(CompactionSettings change) {
        return federation.compaction(change);
    }

    public TileMapClient tiles() {
        return new TileMapClient(nodes, timeout);
    }

    public UpgradeClient upgrade() {
        return new UpgradeClient(nodes, timeout);
    }

    public AccessClient access() {
        return new AccessClient(nodes, timeout, token);
    }

    public VersionsClient versions() {
        return new VersionsClient(nodes, timeout);
    }

    public MembersClient members() {
        return new MembersClient(nodes, timeout);
    }

    public BackupClient backups() {
        return new BackupClient(nodes, timeout);
    }

    public void createDataset(Dataset dataset) {
        createDataset(dataset, /* force= */ false);
    }

    /** @param force whether to accept a halo that stores each cell more than eight times over */
    public void createDataset(Dataset dataset, boolean force) {
        createDataset(dataset, Optional.empty(), force);
    }

    /** @param sample if it is given, the size of the dataset's tiles is chosen by it */
    public void createDataset(Dataset dataset, Optional<StepSample> sample, boolean force) {
        datasets.createDataset(dataset, sample, force);
    }

    /**
     * Widens a halo in space, in time or in both, and returns when jobs can use it. What is given replaces that part of
     * a pending widening. If this fails or is interrupted, the widening may stay pending.
     *
     * @param force as for {@link #createDataset(Dataset, boolean)}
     */
    public void widenHalo(
            String dataset, OptionalLong millimetres, OptionalLong millis, boolean force, ProgressListener progress) {
        datasets.widenHalo(dataset, millimetres, millis, force, progress);
    }

    /** Lets ingests store only the usable halo again. Does nothing if no widening is pending. */
    public void cancelWidening(String dataset) {
        datasets.cancelWidening(dataset);
    }

    /** Removes a dataset with all its versions. Returns the version from which it is gone. */
    public long dropDataset(String dataset) {
        return datasets.dropDataset(dataset, /* purge= */ false);
    }

    /** As {@link #dropDataset}, but for good. Its space returns as soon as no job reads it. */
    public long purgeDataset(String dataset) {
        return datasets.dropDataset(dataset, /* purge= */ true);
    }

    /**
     * Undoes a drop, while the version before it is kept. Returns the version from which the dataset is back.
     *
     * @param droppedIn the drop's version; empty for the latest of that name
     */
    public long restoreDataset(String dataset, OptionalLong droppedIn) {
        return datasets.restoreDataset(dataset, droppedIn);
    }

    public RetentionStatus retention() {
        return federation.retention();
    }

    /** Changes how long versions and jobs are kept. Refused if someone else does so at the same time. */
    public RetentionStatus retain(UnaryOperator<RetentionPolicy> change) {
        return federation.retain(change);
    }

    public List<DatasetInfo> datasets() {
        return datasets.datasets();
    }

    /** Describes one dataset, or else all, with the whole of its coverage. That takes the node a walk over its batches. */
    public List<DatasetInfo> survey(Optional<String> dataset, Optional<SnapshotName> snapshot) {
        return datasets.survey(dataset, snapshot);
    }

    /** The owner of each restricted dataset that this client may not read, by its name. The other lists leave those out. */
    public Map<String, String> unreadableDatasets() {
        return datasets.unreadable();
    }

    public DatasetInfo dataset(String name) {
        return datasets.dataset(name);
    }

    public DatasetLayout layout(String dataset) {
        return datasets.layout(dataset);
    }

    /**
     * For each of a dataset's steps or granules, by its {@code IngestUnit.key}, the full name of the version that wrote
     * it. Those with a lost piece are left out.
     */
    public Map<Long, String> unitOrigins(String dataset) {
        return datasets.unitOrigins(dataset);
    }

    /** The full name of a version that an ingest into this dataset made. Empty if the node does not know it. */
    public Optional<String> snapshotId(String dataset, long version) {
        return datasets.snapshotId(dataset, version);
    }

    /**
     * Stores the files' cells as one version, wholly or not at all. They are streamed to a node, which cuts them.
     * A large ingest is read by several threads, and streamed to many nodes.
     *
     * @param files each opens one file for the given dataset; they may be opened more than once, and by several
     *     threads at once, but each source is read by one thread at a time
     */
    public IngestReport ingest(String dataset, List<Function<Dataset, CellSource>> files, ProgressListener progress) {
        return ingest(dataset, files, Namesakes.REFUSE, progress);
    }

    public IngestReport ingest(
            String dataset, List<Function<Dataset, CellSource>> files, Namesakes namesakes, ProgressListener progress) {
        return ingest(dataset, files, namesakes, PartLimits.DEFAULT, progress);
    }

    public IngestReport ingest(
            String dataset,
            List<Function<Dataset, CellSource>> files,
            Namesakes namesakes,
            PartLimits limits,
            ProgressListener progress) {
        return ingests.ingest(dataset, files, namesakes, limits, progress);
    }

    /** Returns the version from which the steps are gone. */
    public long deleteSteps(String dataset, TimeRange times) {
        return ingests.deleteSteps(dataset, times);
    }

    /** Returns the version from which the granule is gone. */
    public long deleteGranule(String dataset, String granule) {
        return ingests.deleteGranule(dataset, granule);
    }

    /** Gives a sink, such as an {@code ExportFolder}, a dataset's cells in a window, all at one snapshot. */
    public ExportReport export(
            String dataset,
            CellWindow window,
            Optional<SnapshotName> snapshot,
            CellSink sink,
            ProgressListener progress) {
        token.ifPresent(own -> sink.comesFrom(own.authority().substring(0, 16)));
        return new ExportDownload(nodes, timeout, window, sink).run(dataset, snapshot, progress);
    }

    public Explanation explain(JobText job, OptionalLong snapshot) {
        return explain(job, named(snapshot));
    }

    public Explanation explain(JobText job, Optional<SnapshotName> snapshot) {
        return jobs.explain(job, snapshot);
    }

    /** Returns once the job's snapshot is fixed. The federation then computes the result, for {@link #result}. */
    public Confirmation submit(JobText job, OptionalLong snapshot) {
        return submit(job, named(snapshot));
    }

    public Confirmation submit(JobText job, Optional<SnapshotName> snapshot) {
        return jobs.submit(job, snapshot);
    }

    /** As {@link #result}, for some of the result's chunks, which are numbered from 0. Name none to learn how many it has. */
    public ChunksReport chunks(JobId job, Collection<Integer> chunks, ResultSink sink) {
        return jobs.chunks(job, chunks, sink);
    }

    public JobReport result(JobId job, ResultSink sink, ProgressListener progress) {
        return jobs.result(job, sink, progress);
    }

    public JobReport run(JobText job, OptionalLong snapshot, ResultSink sink, ProgressListener progress) {
        return run(job, named(snapshot), sink, progress);
    }

    public JobReport run(JobText job, Optional<SnapshotName> snapshot, ResultSink sink, ProgressListener progress) {
        return jobs.run(job, snapshot, sink, progress);
    }

    /** As {@code run}, and sooner done if {@link JobReport#job} will be asked for at once, which then neither waits nor fails. */
    public JobReport runForId(
            JobText job, Optional<SnapshotName> snapshot, ResultSink sink, ProgressListener progress) {
        return jobs.runForId(job, snapshot, sink, progress);
    }

    /** Runs a job, and makes its result a dataset, or replaces the steps in its range. No value comes to this client. */
    public SaveReport save(JobText job, Optional<SnapshotName> snapshot, String dataset, ProgressListener progress) {
        return jobs.save(job, snapshot, dataset, progress);
    }

    /** This user's jobs, or all for an operator, with their states. Newest first. */
    public List<JobList.Entry> jobs() {
        return jobs.list();
    }

    /** Stops a job's work on every node, for good. For its user, or an operator. */
    public void cancel(JobId job) {
        jobs.cancel(job);
    }

    private static Optional<SnapshotName> named(OptionalLong version) {
        return version.stream().mapToObj(SnapshotName::bare).findAny();
    }

    @Override
    public void close() {
        jobs.close();
        nodes.close();
    }
}
