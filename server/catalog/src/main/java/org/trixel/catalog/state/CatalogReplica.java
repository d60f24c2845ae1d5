package org.trixel.catalog.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.state.commands.CatalogStateMachine;
import org.trixel.catalog.state.commands.ReserveQuotas;
import org.trixel.catalog.state.limits.EntryBudget;
import org.trixel.catalog.state.limits.UnknownEntry;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DiskTable;
import org.trixel.catalog.state.tables.SaveTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.RocksStore;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.CostClass;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.Registration;
import org.trixel.catalog.v1.StatePage;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.JobRecord;

/**
 * One node's replica of the catalog's state, on disk. It applies committed log entries in order:
 * {@link CatalogStateMachine} works out each entry's effect, and the replica writes that atomically, publishes it to
 * the {@link StateView}, and completes the local call that waits for it. Entries may come from Raft, from a peer, or
 * from both at once, since one that is applied already is skipped. The whole state can also be exported to a peer, or
 * replaced with a peer's. Thread-safe.
 */
public final class CatalogReplica implements AutoCloseable {
    private final KeyValueStore store;
    private final StateView view;
    private final TaggedBatchScan taggedBatches = new TaggedBatchScan();
    private final CatalogStateMachine catalogStateMachine;
    private final RecentEntries recent;
    private final HistoryChain history;
    private final Runnable onChange;
    private final Map<ByteString, CompletableFuture<Long>> expected = new ConcurrentHashMap<>();
    private final Map<CostClass, Duration> lastApplyTimes = new ConcurrentHashMap<>();
    private final List<IngestRegistry.Listener> releaseListeners = new CopyOnWriteArrayList<>();
    /** Replaced each time the state moves on. Waiting for it takes no lock that a long command could hold. */
    private volatile CountDownLatch moved = new CountDownLatch(1);

    /** Why this replica takes nothing more, if it has met an entry of another history or one that it does not know. */
    private volatile Optional<String> reasonToStop = Optional.empty();

    private volatile boolean isSetAside;

    /** Set before the head that it stands for is published. Empty after the state was read or replaced as a whole. */
    private volatile Optional<LastChange> lastChange = Optional.empty();

    /**
     * @param entriesKept how many of the latest entries followers can get from here, unless they are large
     * @param onChange called after all but jobs have changed; must not block
     */
    public CatalogReplica(Path folder, Federation initialMembers, long entriesKept, Runnable onChange) {
        this(new RocksStore(folder.resolve("state")), initialMembers, entriesKept, onChange);
    }

    public CatalogReplica(KeyValueStore store, Federation initialMembers, long entriesKept, Runnable onChange) {
        this.store = store;
        this.view = viewOf(store, initialMembers);
        this.catalogStateMachine = new CatalogStateMachine(store);
        this.recent = new RecentEntries(store, entriesKept);
        this.history = new HistoryChain(store, recent);
        this.onChange = onChange;
    }

    private static StateView viewOf(KeyValueStore store, Federation initialMembers) {
        try {
            return new StateView(store, initialMembers);
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    /** Says in which format the log begins, which is asked while the replica is empty. By default it is the newest. */
    public void setFoundingFormat(IntSupplier format) {
        view.setFoundingFormat(format);
    }

    public CatalogView view() {
        return view;
    }

    /**
     * The ingests as this replica knows them.
     *
     * @param log puts a command into the log that feeds this replica
     */
    public IngestRegistry ingests(CommandLog log) {
        return new IngestRegistry(store, log, releaseListeners::add);
    }

    public ManifestWriter manifests() {
        return new ManifestWriter(store, view);
    }

    public BulkIngestRegistry bulkIngests(CommandLog log) {
        return new BulkIngestRegistry(store, view, log);
    }

    public CompactionRegistry compactions(CommandLog log) {
        return new CompactionRegistry(store, view, log, taggedBatches);
    }

    public AccessRegistry access(CommandLog log) {
        return new AccessRegistry(store, view, log);
    }

    public VersionRegistry versions(CommandLog log) {
        return new VersionRegistry(store, view, log);
    }

    public JobRegistry jobs(CommandLog log) {
        return new JobRegistry(store, view, log);
    }

    public SaveTable saves() {
        return new SaveTable(store);
    }

    public RetentionRegistry retention(CommandLog log) {
        return new RetentionRegistry(store, view, log);
    }

    public BackupRegistry backups(CommandLog log) {
        return new BackupRegistry(store, view, log);
    }

    public MemberWriter members(CommandLog log) {
        return new MemberWriter(view::memberRegistry, () -> view.head().getHealing(), log);
    }

    public Head head() {
        return view.head();
    }

    public long index() {
        return head().getIndex();
    }

    /**
     * Applies the next entry. An earlier one is skipped, and a later one is an error.
     *
     * @throws TrixelException if this entry, or one before, was from another history, or is unknown to this release.
     *     The node must stop.
     */
    public synchronized void apply(Entry entry) {
        resumeAfterFailure();
        checkState(entry.getIndex() <= index() + 1, "Entry %s cannot follow entry %s", entry.getIndex(), index());
        checkHistory();
        if (history.contradicts(head(), entry)) {
            throw stopAsForkedBy(entry.getIndex());
        }
        if (entry.getIndex() <= index()) {
            return;
        }
        Stopwatch applying = new Stopwatch();
        CatalogStateMachine.Outcome outcome = view.whileApplying(budget -> write(entry, budget));
        if (!outcome.head().getSeatsList().equals(head().getSeatsList())) {
            // After a loss of power, this is how a node knows that its vote is needed.
            store.sync();
        } else if (view.isShortOfSeats()) {
            // An acknowledgement then rests on nodes without a seat too, which have the entry in no log.
            store.sync();
        }
        boolean isChange = entry.getSeatsCount() > 0
                || (outcome.kind() != Command.KindCase.CONFIRM && outcome.kind() != Command.KindCase.KIND_NOT_SET);
        if (isChange || lastChange.isEmpty()) {
            lastChange = Optional.of(LastChange.at(outcome.head()));
        }
        view.recentChanges().add(head().getVersion(), outcome.head().getVersion(), outcome.cellChange());
        switch (outcome.kind()) {
            case CREATE,
                    BEGIN_WIDENING,
                    FINISH_WIDENING,
                    DROP,
                    RESTORE,
                    DISCARD_UNSAVED,
                    COLLECT,
                    JOIN,
                    UPDATE_MEMBERS,
                    LEAVE,
                    ADOPT_SEAT_PLAN -> view.publishAfterEntry(outcome.changedDataset());
            case STAND_IN -> view.publishStandIn(outcome.head(), outcome.map());
            default -> {
                if (outcome.changedDataset().isPresent()) {
                    view.publishAfterEntry(outcome.changedDataset());
                } else {
                    view.publish(outcome.head(), outcome.map());
                }
            }
        }
        releaseListeners.forEach(listener -> outcome.released().forEach(listener::released));
        if (entry.hasProposal()) {
            lastApplyTimes.put(entry.getProposal().getCostClass(), applying.elapsed());
        }
        tellProposer(entry.getProposal().getId(), outcome);
        entry.getProposal().getMergedIdsList().forEach(id -> tellProposer(id, outcome));
        announce(isChange);
    }

    private void tellProposer(ByteString id, CatalogStateMachine.Outcome outcome) {
        CompletableFuture<Long> waiter = expected.get(id);
        if (waiter != null && outcome.refusal() != null) {
            waiter.completeExceptionally(outcome.refusal());
        } else if (waiter != null) {
            waiter.complete(outcome.value());
        }
    }

    private CatalogStateMachine.Outcome effectOf(Entry entry, EntryBudget budget) {
        try {
            return catalogStateMachine.apply(view, entry, budget);
        } catch (UnknownEntry e) {
            throw stop(
                    "Entry %d of the catalog's log has %s, which this release of Trixel does not know. The node's data is"
                            + " left as it was before that entry. Start it with the release that its peers run.",
                    entry.getIndex(), e.getMessage());
        }
    }

    private CatalogStateMachine.Outcome write(Entry entry, EntryBudget budget) {
        long before = head().getHistory();
        CatalogStateMachine.Outcome effect = effectOf(entry, budget);
        CatalogStateMachine.Outcome outcome =
                effect.withHistory(HistoryChain.next(before, entry, effect.head(), effect.pendingWrites()));
        outcome.pendingWrites().put(CatalogTable.HEAD.key, outcome.head());
        HistoryChain.keep(outcome.pendingWrites(), head(), outcome.head());
        recent.add(
                outcome.pendingWrites(),
                entry.toBuilder().setHistoryBefore(before).build());
        if (outcome.kind() == Command.KindCase.COMPACT) {
            view.compactionReadGuard().write(() -> store.write(outcome.pendingWrites()));
        } else {
            store.write(outcome.pendingWrites());
        }
        return outcome;
    }

    /** How long the latest entry of a class took here. It paces the leader, and has no say in the state. */
    public Duration lastApplyTime(CostClass costClass) {
        return lastApplyTimes.getOrDefault(costClass, Duration.ZERO);
    }

    /**
     * Completes when this replica applies the proposal, which it does not if a copied state holds it. Cancel it then.
     */
    public CompletableFuture<Long> expect(Proposal proposal) {
        CompletableFuture<Long> outcome = new CompletableFuture<>();
        expected.put(proposal.getId(), outcome);
        var _ = outcome.whenComplete((_, _) -> expected.remove(proposal.getId()));
        return outcome;
    }

    /** Returns whether the condition came true in time. */
    public boolean await(Predicate<Head> condition, Duration timeout) throws InterruptedException {
        long start = System.nanoTime();
        while (true) {
            CountDownLatch next = moved;
            if (condition.test(head())) {
                return true;
            }
            if (!next.await(
                    TimeUnit.NANOSECONDS.convert(timeout) - (System.nanoTime() - start), TimeUnit.NANOSECONDS)) {
                return false;
            }
        }
    }

    /** Some of the entries that follow an index. None if there are none yet, or if they are no longer kept. */
    public List<Entry> entriesAfter(long index) {
        checkNotSetAside();
        return recent.between(index + 1, index());
    }

    /** It covers at least what a head had that was read before this call. */
    public LastChange lastChange() {
        return lastChange.orElseGet(() -> LastChange.at(head()));
    }

    /** False if the replica has not reached that entry, or no longer keeps it. */
    public boolean hasOtherHistoryAt(long index, long historyThere) {
        return history.historyAt(head(), index)
                .filter(own -> own != historyThere)
                .isPresent();
    }

    /** The hash of all entries up to the one that made a version. Empty if this replica has made no such version. */
    public Optional<Long> historyOf(long version) {
        return history.ofVersion(version);
    }

    /** As {@link #historyOf}. Version 0 has the same in every history. */
    public long historyOfNewestVersion() {
        return historyOf(head().getVersion()).orElse(0L);
    }

    /** As {@link KeyValueStore#setAsideAtNextOpening}. From now on it gives peers nothing. */
    public synchronized void setAsideAtNextStart() throws IOException {
        store.setAsideAtNextOpening();
        isSetAside = true;
        var _ = stop("The catalog's state on this node was set aside. Start the node again.");
    }

    private void checkNotSetAside() {
        checkState(!isSetAside, "This replica was set aside");
    }

    /** For a replica whose newest version is not in the history of a peer that is far ahead. Always throws. */
    public void stopAsForked() {
        var _ = stopAsForkedBy(index());
        checkHistory();
    }

    /** The whole state at one index. Entries go on being applied meanwhile. */
    public void export(Consumer<StatePage> pages) throws IOException {
        checkNotSetAside();
        StateCopy.export(store, pages);
    }

    public StateCopy beginCopy() {
        return new StateCopy(store);
    }

    /** Does nothing, and returns false, if this replica has come as far by itself. */
    public boolean install(StateCopy copy) throws IOException {
        long copied = copy.finish().getIndex();
        synchronized (this) {
            resumeAfterFailure();
            checkHistory();
            if (copied <= index()) {
                return false;
            }
            copy.install();
            announceReplacedState();
            return true;
        }
    }

    /** Returns a head that will survive a loss of power. */
    public Head sync() {
        Head head = head();
        store.sync();
        return head;
    }

    /** Refuses a command for which the voters' disks have no room, so that it need not enter the log. */
    public void checkRoom(Command command) {
        ReserveQuotas.check(store, view, command);
    }

    /** Refuses a job for which the voters' disks have no room. */
    public void checkRoom(JobRecord job) {
        ReserveQuotas.checkJob(head(), job);
    }

    /** Goes on after an error of the disk, if that has passed, though no entry may come to be applied. */
    public void resumeIfStalled() {
        if (isStalled()) {
            synchronized (this) {
                resumeAfterFailure();
            }
        }
    }

    /** Whether a full or failing disk keeps it from applying entries. */
    public boolean isStalled() {
        return store.isStalled();
    }

    /**
     * Stops the node if a read has met corruption, which only a restart repairs, or if the replica cannot follow the log.
     *
     * @throws TrixelException {@code IO_FAILURE} in that case
     */
    public void checkNotCorrupt() {
        checkHistory();
        if (store.isCorrupt()) {
            throw new TrixelException(
                    ErrorCode.IO_FAILURE,
                    "The catalog's state is corrupt on this node's disk. Start the node again, and it will rebuild that.");
        }
    }

    public boolean isRegistered(Registration start) {
        return lastStartOf(start.getNode()).equals(Optional.of(start));
    }

    public Optional<Registration> lastStartOf(String node) {
        return DiskTable.of(store, node);
    }

    public boolean isRolledBack(Registration start) {
        return DiskTable.isRolledBack(store, start);
    }

    @Override
    public void close() {
        store.close();
    }

    private void checkHistory() {
        if (reasonToStop.isPresent()) {
            throw stop("%s", reasonToStop.get());
        }
    }

    private TrixelException stopAsForkedBy(long index) {
        return stop(
                "The catalog on this node's disk, at version %d, has another history than its peers' by entry %d. It"
                        + " may have writes that they lack, so it is left as it is. If another machine was restored"
                        + " from a backup, keep this folder: stop that one, and start this node again. Otherwise, to"
                        + " join them, move the node's data folder away, with all that is on any 'disks' that it"
                        + " lists, and start it again.",
                head().getVersion(), index);
    }

    @FormatMethod
    private TrixelException stop(String reason, @Nullable Object... arguments) {
        reasonToStop = Optional.of(reason.formatted(arguments));
        return new TrixelException(ErrorCode.IO_FAILURE, "%s", reasonToStop.get());
    }

    private void resumeAfterFailure() {
        if (store.resume(() -> view.storedHead().getIndex() >= index())) {
            announceReplacedState();
        }
    }

    /** The state has moved on by entries that this replica has not seen. */
    private void announceReplacedState() {
        lastChange = Optional.empty();
        view.publishFromStore();
        releaseListeners.forEach(IngestRegistry.Listener::stateReplaced);
        announce(true);
    }

    private void announce(boolean changed) {
        CountDownLatch waiting = moved;
        moved = new CountDownLatch(1);
        waiting.countDown();
        if (changed) {
            onChange.run();
        }
    }
}
