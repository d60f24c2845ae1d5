package org.trixel.catalog;

import com.google.protobuf.Message;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trixel.catalog.peer.CatalogTimeout;
import org.trixel.catalog.peer.JobWriteBatcher;
import org.trixel.catalog.state.AccessRegistry;
import org.trixel.catalog.state.Authorship;
import org.trixel.catalog.state.BackupRegistry;
import org.trixel.catalog.state.BulkIngestRegistry;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.CompactionRegistry;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.state.JobRegistry;
import org.trixel.catalog.state.MemberWriter;
import org.trixel.catalog.state.RetentionRegistry;
import org.trixel.catalog.state.TileMapWriter;
import org.trixel.catalog.state.VersionRegistry;
import org.trixel.catalog.state.limits.FormatGate;
import org.trixel.catalog.state.tables.AuthorRights;
import org.trixel.catalog.state.tables.RegionFileTable;
import org.trixel.catalog.state.tables.SaveTable;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.v1.Author;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.JobId;
import org.trixel.model.result.SnapshotName;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.FormatMarks;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.BackupPart;
import org.trixel.protocol.v1.DatasetProto;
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
 * The part of a {@link Catalog} that does not depend on how its log is ordered. It turns each write into a
 * {@link Command}, and serves each read from this node's {@link CatalogReplica}. A subclass supplies the log by
 * implementing {@link #propose}: {@link RatisCatalog} with Raft, and the simulation and the test fixtures without.
 */
public abstract class LoggedCatalog implements Catalog {

    private final JobWriteBatcher jobWriteBatcher;
    private final LatestBarrier barrier = new LatestBarrier();

    protected LoggedCatalog(Executor threads) {
        jobWriteBatcher = new JobWriteBatcher(this::write, () -> replica().index(), threads);
    }

    public abstract CatalogReplica replica();

    /** Returns the command's value once the replica has applied it, or throws its refusal. */
    protected abstract long propose(Command command, Duration timeout);

    /** See {@link #syncByQuorum}. A log without voters has none. */
    protected boolean catchUpByQuorum() {
        return false;
    }

    /** Proposes a command under this thread's {@link Authorship}. */
    public long write(Command command, Duration timeout) {
        return propose(Authorship.signed(command, view()), timeout);
    }

    /** As {@link #write}. If a bulk ingest's installation is in the way, it helps that to its end, and tries again. */
    private long writeInTurn(Command command, Duration timeout) {
        IdleTimeout blocked = new IdleTimeout(timeout);
        while (true) {
            try {
                return write(command, timeout);
            } catch (TrixelException e) {
                if (e.code() != ErrorCode.OVERLOADED) {
                    throw e;
                }
                do {
                    if (blocked.isOver()) {
                        throw e;
                    }
                    advanceInstallation(timeout);
                    if (command.hasCommitPages()) {
                        // To give up would throw a whole bulk ingest away.
                        blocked.progressed();
                    }
                } while (replica().head().hasInstallation());
            }
        }
    }

    /** A bulk commit that was accepted before a right was withdrawn must not take effect after that is acknowledged. */
    private long writeAndEndInstallation(Command command, Duration timeout) {
        long value = write(command, timeout);
        String earlier = replica().head().getInstallation().getIngest();
        while (replica().head().hasInstallation()
                && replica().head().getInstallation().getIngest().equals(earlier)) {
            advanceInstallation(timeout);
        }
        return value;
    }

    private void advanceInstallation(Duration timeout) {
        write(
                Command.newBuilder()
                        .setAdvancePages(Command.AdvancePages.getDefaultInstance())
                        .build(),
                timeout);
    }

    @Override
    public void create(UUID request, Dataset dataset, Duration timeout) {
        DatasetProto whole = DatasetWire.encode(dataset);
        if (view().format() < StateFormat.NEWEST) {
            FormatMarks.latestNeededBy(whole)
                    .ifPresent(field -> requireFormat(
                            FormatMarks.since(field), "A dataset with '%s'".formatted(field.getName()), timeout));
        }
        Command.Create.Builder create = Command.Create.newBuilder()
                .setRequest(request.toString())
                .setDataset(FormatGate.cutTo(view().format(), whole));
        write(Command.newBuilder().setCreate(create).build(), timeout);
    }

    @Override
    public int beginWidening(Dataset seen, Halo ingestHalo, Duration timeout) {
        return (int) write(
                Command.newBuilder().setBeginWidening(widen(seen, ingestHalo)).build(), timeout);
    }

    @Override
    public void finishWidening(Dataset seen, Halo halo, Duration timeout) {
        write(Command.newBuilder().setFinishWidening(widen(seen, halo)).build(), timeout);
    }

    @Override
    public long commit(IngestManifest manifest, Duration timeout) {
        return replica()
                .manifests()
                .write(
                        manifest,
                        sent -> writeInTurn(Command.newBuilder().setCommit(sent).build(), timeout));
    }

    @Override
    public long delete(DeleteRequest request, Duration timeout) {
        return writeInTurn(Command.newBuilder().setDelete(request).build(), timeout);
    }

    @Override
    public JobRecord confirm(JobRecord job, OptionalLong snapshot, Duration timeout) {
        Optional<Author> author = author();
        Command.Job entry = entryOf(job, snapshot, author);
        requireFormatOf(entry, timeout);
        replica().checkRoom(entry.getRecord());
        JobId id = new JobId(job.getId());
        boolean hasRegions = jobs().hasRegionsOf(entry.getRecord());
        if (hasRegions) {
            Command.Job.Builder brief = entry.toBuilder();
            brief.getRecordBuilder().clearRegions();
            writeJob(Optional.of(brief.build()), timeout);
        }
        // The file's last job may have been forgotten meanwhile.
        if (!hasRegions || !jobs().isKept(id)) {
            writeJob(Optional.of(entry), timeout);
        }
        return view().job(id).orElseThrow(() -> {
            JobRecord refused = job.toBuilder()
                    .setSnapshot(snapshot.orElseGet(view()::version))
                    .build();
            author.ifPresent(its -> new AuthorRights(its, access().users(), access().rights()).checkMayRun(refused));
            retention().check(refused);
            replica().checkRoom(refused);
            // It was refused by the log, and would not be now.
            return new TrixelException(
                    ErrorCode.UNKNOWN_SNAPSHOT, "The version did not exist yet when the job arrived. Submit it again.");
        });
    }

    private Optional<Author> author() {
        return Authorship.current(view()).filter(_ -> Feature.AUTHOR_RIGHTS.isIn(view().format()));
    }

    private Command.Job entryOf(JobRecord job, OptionalLong snapshot, Optional<Author> author) {
        Command.Job.Builder signed = Command.Job.newBuilder()
                .setRecord(RegionFileTable.withChecksum(job, view().format()).toBuilder()
                        .setSnapshot(snapshot.orElse(0)))
                .setPinned(snapshot.isPresent());
        author.ifPresent(signed::setAuthor);
        return signed.build();
    }

    @Override
    public boolean syncByQuorum() {
        return Feature.QUORUM_READS.isIn(view().format()) && hasCaughtUp() && barrier.tryToPass(this::catchUpByQuorum);
    }

    @Override
    public boolean confirmLater(JobRecord job) {
        Command.Job entry = entryOf(job, OptionalLong.of(job.getSnapshot()), author());
        replica().checkRoom(entry.getRecord());
        return jobWriteBatcher.writeLater(entry, MAX_LATE_RECORD_WAIT);
    }

    @Override
    public void setSplitting(SplitSettingsProto change, Duration timeout) {
        write(Command.newBuilder().setSplitting(change).build(), timeout);
    }

    @Override
    public void sync(Duration timeout) {
        writeJob(Optional.empty(), timeout);
    }

    @Override
    public void syncSince(Stopwatch moment, Duration maxAge, Duration timeout) {
        if (!barrier.isAfter(moment, maxAge)) {
            sync(timeout);
        }
    }

    private void writeJob(Optional<Command.Job> job, Duration timeout) {
        barrier.pass(() -> jobWriteBatcher.write(job, timeout));
    }

    @Override
    public void requireFormat(Feature feature, String subject, Duration timeout) {
        requireFormat(feature.since(), subject, timeout);
    }

    private void requireFormat(int format, String feature, Duration timeout) {
        if (view().format() < format) {
            sync(timeout);
            StateFormat.require(format, view().format(), feature);
        }
    }

    /** Refuses what is bound for the log, if the federation's format lacks any part of it. */
    protected void requireFormatOf(Message part, Duration timeout) {
        if (view().format() < StateFormat.NEWEST) {
            FormatGate.Needs needs = FormatGate.needsOf(part);
            requireFormat(needs.format(), "The request's '%s'".formatted(needs.latestPart()), timeout);
        }
    }

    /** A catalog without peers to ask, which has the newest format from its start. */
    @Override
    public UpgradeStatus upgradeStatus(Duration timeout) {
        return UpgradeStatus.newBuilder().setFormat(view().format()).build();
    }

    @Override
    public UpgradeStatus finalizeUpgrade(Duration timeout) {
        return upgradeStatus(timeout);
    }

    @Override
    public long resolveSnapshot(String name, Duration timeout) {
        SnapshotName asked = SnapshotName.parse(name);
        if (asked.isTag()) {
            // It may have been removed, and its name given to another version.
            sync(timeout);
            return versions().tagged(asked.tag());
        }
        if (asked.isFull()) {
            try {
                view().checkSnapshotId(asked, List.of());
            } catch (TrixelException _) {
                // This node may be behind on the version, or on a creation since.
                sync(timeout);
                view().checkSnapshotId(asked, List.of());
            }
        }
        return asked.version();
    }

    @Override
    public void awaitVersion(long version, Duration timeout) {
        CatalogTimeout failure = new CatalogTimeout(replica()::index);
        try {
            if (!replica().await(head -> head.getVersion() >= version, timeout)) {
                throw failure.describe();
            }
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    @Override
    public RecoverReply recover(RecoverRequest request) {
        throw new TrixelException(ErrorCode.BAD_ARGUMENT, "A catalog without Raft has no majority to lose.");
    }

    @Override
    public void export(Consumer<BackupPart> parts) {
        throw hasNoBackups();
    }

    @Override
    public RecoverFromReply recoverFrom(Supplier<RecoverFromRequest> upload) {
        throw hasNoBackups();
    }

    private static TrixelException hasNoBackups() {
        return new TrixelException(ErrorCode.BAD_ARGUMENT, "A catalog without Raft has no backups.");
    }

    @Override
    public IngestRegistry ingests() {
        return replica().ingests(this::writeInTurn);
    }

    @Override
    public BulkIngestRegistry bulkIngests() {
        return replica().bulkIngests(this::writeInTurn);
    }

    @Override
    public MemberWriter members() {
        return replica().members(this::write);
    }

    @Override
    public CompactionRegistry compactions() {
        return replica().compactions(this::writeInTurn);
    }

    @Override
    public void createSaved(Command.Create create, Duration timeout) {
        write(Command.newBuilder().setCreate(create).build(), timeout);
    }

    @Override
    public void discardUnsaved(DatasetId dataset, Duration timeout) {
        write(Command.newBuilder().setDiscardUnsaved(dataset.toString()).build(), timeout);
    }

    @Override
    public SaveTable saves() {
        return replica().saves();
    }

    @Override
    public JobRegistry jobs() {
        return replica().jobs(this::write);
    }

    @Override
    public VersionRegistry versions() {
        return replica().versions(this::write);
    }

    @Override
    public AccessRegistry access() {
        return replica().access(this::writeAndEndInstallation);
    }

    @Override
    public RetentionRegistry retention() {
        return replica().retention(this::writeInTurn);
    }

    @Override
    public BackupRegistry backups() {
        return replica().backups(this::writeInTurn);
    }

    @Override
    public TileMapWriter tileMapWriter() {
        return new TileMapWriter(this::write);
    }

    @Override
    public CatalogView view() {
        return replica().view();
    }

    /** The command that begins or finishes a widening of a dataset as it was seen. */
    public static Command.Widen.Builder widen(Dataset seen, Halo halo) {
        return Command.Widen.newBuilder()
                .setDataset(seen.id().toString())
                .setHalo(ModelWire.encode(halo))
                .setCancelledWidenings(seen.cancelledWidenings())
                .setIngestHalo(ModelWire.encode(seen.ingestHalo()));
    }
}
