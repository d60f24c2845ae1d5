package org.trixel.catalog;

import io.grpc.BindableService;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.AccessRegistry;
import org.trixel.catalog.state.BackupRegistry;
import org.trixel.catalog.state.BulkIngestRegistry;
import org.trixel.catalog.state.CompactionRegistry;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.state.JobRegistry;
import org.trixel.catalog.state.MemberWriter;
import org.trixel.catalog.state.RetentionRegistry;
import org.trixel.catalog.state.TileMapWriter;
import org.trixel.catalog.state.VersionRegistry;
import org.trixel.catalog.state.tables.SaveTable;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Feature;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.BackupPart;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.RecoverFromReply;
import org.trixel.protocol.v1.RecoverFromRequest;
import org.trixel.protocol.v1.RecoverReply;
import org.trixel.protocol.v1.RecoverRequest;
import org.trixel.protocol.v1.SplitSettingsProto;
import org.trixel.protocol.v1.UpgradeStatus;

/**
 * The federation's replicated metadata store, as one node sees it: datasets, committed ingests, jobs, members and the
 * tile map. An ingest becomes visible at {@link #commit}, a job gets its snapshot from {@link #confirm}, and scans and
 * repair learn from {@link #view()} which pieces exist and who should hold them. {@link RatisCatalog} is the
 * implementation. Thread-safe.
 *
 * <p>Writes work from any node, are idempotent, and return only once this node's view includes them. After their
 * timeout they fail with {@code CATALOG_UNAVAILABLE}; the write then happens wholly or not at all. A write that is too
 * large fails with {@code LIMIT_EXCEEDED}.
 */
public interface Catalog extends AutoCloseable {
    /** See {@link #confirmLater}. */
    Duration MAX_LATE_RECORD_WAIT = Duration.ofMinutes(5);

    /**
     * Creates a dataset. Refuses a name that another request has taken ({@code DATASET_EXISTS}), and a dataset that
     * fails {@code DatasetCheck}.
     */
    void create(UUID request, Dataset dataset, Duration timeout);

    /** Likewise, for a dataset that is to hold a job's result. */
    void createSaved(Command.Create create, Duration timeout);

    /** Removes such a dataset, unless a result has been saved in it. */
    void discardUnsaved(DatasetId dataset, Duration timeout);

    /** Which datasets are saved results, and how they were made, by this node's replica. */
    SaveTable saves();

    /**
     * Begins to widen a dataset's halo: every later commit must store at least this halo, which replaces any that is
     * pending. If it does not cover the pending one, the widenings under way are cancelled. Refuses a halo that does
     * not cover the usable one, and any halo if the dataset's {@code ingestHalo} is no longer as it was seen
     * ({@code BAD_ARGUMENT}) or a widening was cancelled since ({@code WIDENING_CANCELLED}).
     *
     * @return the dataset's {@code cancelledWidenings} after this
     */
    int beginWidening(Dataset seen, Halo ingestHalo, Duration timeout);

    /**
     * Lets jobs rely on a halo whose widening was begun; does nothing if the usable halo covers it. Refuses with
     * {@code WIDENING_CANCELLED} if a widening was cancelled since the dataset was seen. Two widenings at once, one in
     * space and one in time, do not add up to their union: the later is refused ({@code BAD_ARGUMENT}), and must gather
     * halo supplements for both.
     */
    void finishWidening(Dataset seen, Halo halo, Duration timeout);

    /**
     * Commits an ingest, and returns its version, which is the same for a repeat. Refuses with {@code STALE_INGEST} if
     * the ingest was aborted, if its halo is too narrow by now, or if the receipts that are still valid break the copy
     * rule for any tile. Refuses with {@code WRITE_CONFLICT} if one of its units was written or deleted after its
     * {@code seen_version}. {@link IngestRegistry#outcomeOf} says how many units it replaced.
     */
    long commit(IngestManifest manifest, Duration timeout);

    /** Returns the delete's version, which is the same for a repeat. May refuse with {@code WRITE_CONFLICT} too. */
    long delete(DeleteRequest request, Duration timeout);

    /**
     * Records a job and fixes its snapshot: the one asked for ({@code UNKNOWN_SNAPSHOT} if it is in the future,
     * {@code EXPIRED_SNAPSHOT} if it is too old), or else
     * a version that holds all that was acknowledged before this call. A known id returns its first record.
     * Refuses a job that names a dropped dataset ({@code UNKNOWN_DATASET}).
     */
    JobRecord confirm(JobRecord job, OptionalLong snapshot, Duration timeout);

    /**
     * A read barrier that needs no leader, for all but the records of jobs. It takes half a second at most, and returns false
     * if it came to nothing, as it does before format 10. A write must then do.
     */
    boolean syncByQuorum();

    /**
     * Writes a small job's record, with the snapshot that it has, and does not wait for that. The record is lost if this node
     * dies first, or reaches no leader for minutes. Returns false, and does nothing, if too many are waiting.
     */
    boolean confirmLater(JobRecord job);

    /**
     * Changes the settings for splitting hot tiles, as far as they are given. Refuses bad ones ({@code BAD_ARGUMENT}),
     * and a change that was made for older settings ({@code WRITE_CONFLICT}).
     */
    void setSplitting(SplitSettingsProto change, Duration timeout);

    /**
     * A read barrier: returns when the view holds every write that was acknowledged, through any node, before this
     * call.
     */
    void sync(Duration timeout);

    /** Likewise, unless a barrier or a job's confirmation has succeeded that began after a moment, and at most so long ago. */
    void syncSince(Stopwatch moment, Duration maxAge, Duration timeout);

    /**
     * The version gate: refuses ({@code BAD_ARGUMENT}) unless the federation's format has a feature. It costs nothing
     * once that is so. A write needs no such call, since the marks on its fields refuse it, though in less helpful words.
     *
     * @param subject that of the refusal's sentence, such as "Adding a user"
     */
    void requireFormat(Feature feature, String subject, Duration timeout);

    /** The federation's format, and the release that each member runs. */
    UpgradeStatus upgradeStatus(Duration timeout);

    /** Raises the format to the newest. Refuses ({@code BAD_ARGUMENT}) while a member is down or cannot run that. */
    UpgradeStatus finalizeUpgrade(Duration timeout);

    /**
     * The version that a user's name for a snapshot stands for. Refuses an unknown tag, or a full name from another history
     * ({@code UNKNOWN_SNAPSHOT}). It does not say that the version can still be read.
     */
    long resolveSnapshot(String name, Duration timeout);

    /** Returns when the view has reached a version, without a write. */
    void awaitVersion(long version, Duration timeout);

    /** Whether this node has caught up since it started, and its disk is registered and not completely full. */
    boolean isReady();

    /** As {@link #isReady}, but neither a full disk nor receipts that have {@linkplain #lapseReceipts lapsed} count. */
    default boolean hasCaughtUp() {
        return isReady();
    }

    /** Why this node does not vote with its disk yet, and for whom it waits, in words. Empty if it does not wait. */
    default String waitsFor() {
        return "";
    }

    /**
     * This node's disk incarnation, for its receipts once it is ready. It is drawn anew when the node starts on an
     * empty folder, or finds that its folder was rolled back.
     */
    String disk();

    /**
     * Voids the receipts and proofs that this node has signed, as a restart does: it is not {@linkplain #isReady ready}
     * from now until it has registered another start. To be called once it knows which pieces it has lost. Never blocks.
     */
    void lapseReceipts();

    /**
     * Whether every voter's seat is held by its node's current disk, and no seat's log has lagged for more than a few
     * seconds. Says nothing of who is up.
     */
    boolean votersHealthy();

    /** The seat with which this node runs Raft now, if it does. It may not be among the catalog's seats yet. */
    Optional<VoterSeat> runningSeat();

    /** The leases, aborts and hinted copies of ingests, which decide which pieces a node may remove. */
    IngestRegistry ingests();

    /** The ingests whose manifests are staged in pages. */
    BulkIngestRegistry bulkIngests();

    /** The writes that add, drain and remove nodes. */
    MemberWriter members();

    /** The retention policy, and the writes that drop datasets and collect what has expired. */
    RetentionRegistry retention();

    BackupRegistry backups();

    /** Each user's submitted jobs, and the write that cancels one. */
    JobRegistry jobs();

    /** Users, their rights to datasets, and the audit. */
    AccessRegistry access();

    /** The versions that can be read, and their tags. */
    VersionRegistry versions();

    /** The settings of compaction, and the write that commits a compacted batch. */
    CompactionRegistry compactions();

    /** The writes that move slots and split tiles. */
    TileMapWriter tileMapWriter();

    /**
     * Founds the catalog again from the most advanced log that survives, and returns once it takes writes. Refuses
     * ({@code BAD_ARGUMENT}) while there is a leader, or a voter that neither answers nor is named as lost.
     */
    RecoverReply recover(RecoverRequest request);

    /** Gives the bootstrap record and the whole state, which is as it was some time before the first part. */
    void export(Consumer<BackupPart> parts);

    /**
     * As {@link #recover}, after taking the state from what {@link #export} gave, unless a node has a later one.
     *
     * @param upload gives the parts, and then the request
     */
    RecoverFromReply recoverFrom(Supplier<RecoverFromRequest> upload);

    /** Whether this node leads the log. Only a hint: for a moment, two may think so. */
    boolean leads();

    /** Whether this node has lately heard of a leader. Only a hint that writes can succeed. */
    default boolean knowsLeader() {
        return true;
    }

    /** For a node that is about to stop. If it leads, has another voter elected, and waits a few seconds at most. */
    default void handOver() {}

    /** Always the same object, which moves forward with the log. */
    CatalogView view();

    /** Calls back, on a catalog thread that must not be held up, after the version, a dataset or a disk has changed. */
    void onChange(Runnable listener);

    /** To be served on the node's port, to peers only. */
    BindableService service();

    @Override
    void close();
}
