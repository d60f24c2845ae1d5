package org.trixel.catalog.state.commands;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.limits.CostClasses;
import org.trixel.catalog.state.limits.EntryBudget;
import org.trixel.catalog.state.limits.FormatGate;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.state.limits.UnknownEntry;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.state.tables.BackupHolds;
import org.trixel.catalog.state.tables.CellChange;
import org.trixel.catalog.state.tables.DiskTable;
import org.trixel.catalog.state.tables.RefusalTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.VersionGaps;
import org.trixel.catalog.state.tables.VersionHorizon;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.Proposal;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Federation;
import org.trixel.model.result.JobId;

/**
 * The catalog's replicated state machine: from a state and a log entry, it computes the next state. It advances the
 * log's clock, dispatches the entry's command to the class for its kind, and returns the writes for
 * {@code CatalogReplica} to make. A refused command takes no effect, and the refusal goes to its caller.
 *
 * <p>Every node must come to the same state, so nothing here may read a clock, draw a random number or depend on the
 * order of a hash table. Time is the <i>log's clock</i>, which is summed from the timestamps that leaders put on
 * entries. Nor may an entry take time or memory without bound: see {@link EntryBudget}.
 */
public final class CatalogStateMachine {
    /** The most that one stamp moves the log's clock, so that a leader's clock may jump without ageing jobs by much. */
    private static final long MAX_TICK_MILLIS = 600_000;

    /**
     * The effect of one entry, which has yet to be written.
     *
     * @param value what the command returns, such as a version, unless it was refused
     * @param kind what may have changed: nothing after a refusal
     * @param refusal a {@link TrixelException}, or {@link CostClasses.ClassExceeded}
     */
    public record Outcome(
            Head head,
            TileMap map,
            PendingWrites pendingWrites,
            Set<UUID> released,
            Optional<String> changedDataset,
            Optional<CellChange> cellChange,
            Command.KindCase kind,
            long value,
            @Nullable RuntimeException refusal) {
        public Outcome withHistory(long history) {
            Head chained = head.toBuilder().setHistory(history).build();
            return new Outcome(chained, map, pendingWrites, released, changedDataset, cellChange, kind, value, refusal);
        }
    }

    private final KeyValueStore store;

    public CatalogStateMachine(KeyValueStore store) {
        this.store = store;
    }

    /**
     * Works out an entry's effect, and writes nothing.
     *
     * @param before the state as it is published, which is up to date on the thread that applies entries
     * @throws UnknownEntry if the entry has a part that this release does not know
     */
    public Outcome apply(StateView before, Entry entry, EntryBudget budget) {
        FormatGate.needsOf(withoutCommand(entry)).checkKnown();
        Head head = advance(before.head(), entry).setFormat(before.format()).build();
        TileMap map = before.tileMap();
        if (!entry.hasProposal()) {
            return unchanged(head, map, new PendingWrites(), null);
        }
        budget.setCostClass(entry.getProposal().getCostClass());
        SeatPlan seats = Feature.EARLY_COPY_RULE.isIn(head.getFormat()) ? before.nextSeats() : before.seatPlan();
        StateTransition transition = new StateTransition(store, budget, head.toBuilder(), map, seats.copyRule());
        Command command = Command.getDefaultInstance();
        try {
            command = Format2Commands.complete(
                    ProposalCodec.unpack(entry.getProposal(), head.getFormat(), budget), head, before);
            RefusalTable.checkNotRefusedBefore(store, command);
            ReserveQuotas.check(store, before, command);
            ReserveQuotas.charge(before, transition.head(), command);
            head = transition.head().build();
            long value = run(command, before, transition);
            AuditTrail.record(transition, head, command);
            return new Outcome(
                    transition.head().build(),
                    transition.map(),
                    transition.pendingWrites().unmetered(),
                    transition.released(),
                    transition.changedDataset(),
                    transition.cellChange(),
                    command.getKindCase(),
                    value,
                    null);
        } catch (StoreFailure | UnknownEntry e) {
            throw e;
        } catch (CostClasses.ClassExceeded e) {
            return unchanged(head, map, new PendingWrites(), e);
        } catch (TrixelException e) {
            return unchanged(head, map, RefusalTable.record(command, e), e);
        } catch (RuntimeException e) {
            // It is in the log, so every node meets it, and again after each restart. All refuse it alike.
            return unchanged(head, map, new PendingWrites(), ProposalCodec.malformed(e));
        }
    }

    private long run(Command command, StateView before, StateTransition transition) {
        DatasetCommands datasets = new DatasetCommands(transition, before.datasetsByName());
        RightsCommands rights = new RightsCommands(transition, datasets, before.users(), command);
        rights.checkAuthor();
        return RequestIds.onceIfSetting(
                transition, command, () -> dispatch(command, before, transition, datasets, rights));
    }

    private long dispatch(
            Command command,
            StateView before,
            StateTransition transition,
            DatasetCommands datasets,
            RightsCommands rights) {
        Federation federation = before.federation();
        MemberCommands members = new MemberCommands(transition, before.memberRegistry());
        return switch (command.getKindCase()) {
            case FINALIZE -> UpgradeCommands.finalizeUpgrade(transition, federation, command.getFinalize());
            case CREATE -> datasets.create(command.getCreate(), before.droppedDatasets(), rights);
            case BEGIN_WIDENING -> datasets.beginWidening(command.getBeginWidening());
            case FINISH_WIDENING -> datasets.finishWidening(command.getFinishWidening());
            case DROP -> datasets.drop(command.getDrop());
            case RESTORE -> datasets.restore(command.getRestore(), rights::noteRestored);
            case NOTE_BACKUP ->
                command.getNoteBackup().hasTaken()
                        ? RequestIds.once(
                                transition,
                                command.getNoteBackup().getTaken(),
                                () -> BackupHolds.apply(transition, command.getNoteBackup()))
                        : BackupHolds.apply(transition, command.getNoteBackup());
            case COMMIT -> CommitCommands.commit(transition, datasets, command.getCommit());
            case STAGE_PAGE -> new PageCommands(transition, datasets).stage(command.getStagePage());
            case COMMIT_PAGES -> new PageCommands(transition, datasets).commit(command.getCommitPages(), before);
            case ADVANCE_PAGES -> new PageCommands(transition, datasets).advance(command.getAdvancePages());
            case DELETE -> CommitCommands.delete(transition, datasets, command.getDelete());
            case SPLITTING -> SettingsCommands.setSplitting(transition, command.getSplitting());
            case CHANGE_USER ->
                new UserCommands(transition, before.users(), command.getAuthor()).change(command.getChangeUser());
            case CHANGE_RIGHTS -> rights.change(command.getChangeRights());
            case NOTE -> RequestIds.once(transition, command.getNote(), () -> 0);
            case CHANGE_TAG -> TagCommands.change(transition, command.getChangeTag());
            case CANCEL_JOB -> JobCommands.cancel(transition, new JobId(command.getCancelJob()));
            case CONFIRM -> JobCommands.confirm(transition, datasets.byName(), rights.permittedJobs());
            case CHANGE_RETENTION -> VersionHorizon.changeRetention(transition, command.getChangeRetention());
            case DISCARD_UNSAVED ->
                new UnsavedDatasets(transition, datasets).discard(DatasetId.parse(command.getDiscardUnsaved()));
            case COLLECT -> {
                new UnsavedDatasets(transition, datasets).discardOneAbandoned();
                yield new GarbageCollection(transition)
                        .collect(datasets.byName().values());
            }
            case REGISTER -> DiskTable.register(transition, federation, command.getRegister());
            case REGISTER_ALL -> {
                command.getRegisterAll()
                        .getStartsList()
                        .forEach(start -> DiskTable.register(transition, federation, start));
                yield transition.head().getVersion();
            }
            case RENEW -> LeaseCommands.renew(transition, command.getRenew());
            case ABORT -> LeaseCommands.abort(transition, command.getAbort());
            case HANDOFF -> new HintedCopyCommands(transition).handoff(command.getHandoff());
            case STAND_IN -> new HintedCopyCommands(transition).standIn(command.getStandIn());
            case BEGIN -> new TileMapCommands(transition).begin(command.getBegin());
            case SWITCH_OVER -> new TileMapCommands(transition).switchOver(command.getSwitchOver());
            case CANCEL -> new TileMapCommands(transition).cancel(command.getCancel());
            case COMPACT -> new CompactionCommands(transition, datasets).compact(command.getCompact());
            case CONFIGURE_COMPACTION -> SettingsCommands.setCompaction(transition, command.getConfigureCompaction());
            case CONFIGURE_HEALING -> SettingsCommands.setHealing(transition, command.getConfigureHealing());
            case JOIN -> members.join(command.getJoin());
            case UPDATE_MEMBERS -> members.updateMembers(command.getUpdateMembers());
            case LEAVE -> members.leave(command.getLeave());
            case ADOPT_SEAT_PLAN -> members.adoptSeatPlan();
            case DISK_REPORT -> ReserveQuotas.report(transition, command.getDiskReport());
            case LAGGING ->
                transition
                        .head()
                        .clearLagging()
                        .addAllLagging(among(
                                command.getLagging().getSeatsList(),
                                before.head().getSeatsList()))
                        .getVersion();
            case KIND_NOT_SET -> throw new IllegalArgumentException("it is empty");
        };
    }

    /** A seat that has been replaced lags no more, even if a leader's report of it comes late. */
    private static List<String> among(List<String> lagging, List<String> seats) {
        return lagging.stream().filter(seats::contains).toList();
    }

    /** The outcome of an entry that has no command, or whose command was refused. */
    private static Outcome unchanged(
            Head head, TileMap map, PendingWrites refusalRecord, @Nullable RuntimeException refusal) {
        return new Outcome(
                head,
                map,
                refusalRecord,
                Set.of(),
                Optional.empty(),
                Optional.empty(),
                Command.KindCase.KIND_NOT_SET,
                0,
                refusal);
    }

    private static Entry withoutCommand(Entry entry) {
        return entry.toBuilder()
                .setProposal(entry.getProposal().toBuilder().clearCommand())
                .build();
    }

    private static Head.Builder advance(Head before, Entry entry) {
        Head.Builder head = before.toBuilder().setTerm(entry.getTerm()).setIndex(entry.getIndex());
        if (entry.getRecovery() > 0) {
            VersionGaps.open(head, entry);
            BackupHolds.takeOpen(head);
        }
        if (entry.getSeatsCount() > 0) {
            head.clearSeats().addAllSeats(entry.getSeatsList());
            head.clearLagging().addAllLagging(among(before.getLaggingList(), entry.getSeatsList()));
            before.getAcknowledgedMap().keySet().stream()
                    .filter(seat -> !entry.getSeatsList().contains(seat))
                    .forEach(head::removeAcknowledged);
            before.getFullDisksMap().keySet().stream()
                    .filter(seat -> !entry.getSeatsList().contains(seat))
                    .forEach(head::removeFullDisks);
        }
        if (entry.hasProposal()) {
            Proposal proposal = entry.getProposal();
            head.setIsInLogOfFormat2(before.getIsInLogOfFormat2() && !proposal.hasLeaderHistory());
            long stamp = proposal.getTimeMillis();
            // Only two stamps of one leader say how much time has passed: other clocks may be far off.
            if (entry.getTerm() == before.getStampTerm()) {
                // Stamps may enter the log out of order, and the time between them must not count twice.
                stamp = Math.max(stamp, before.getStampMillis());
                long tick = Math.min(stamp - before.getStampMillis(), MAX_TICK_MILLIS);
                head.setClockMillis(before.getClockMillis() + tick);
            }
            head.setStampTerm(entry.getTerm()).setStampMillis(stamp);
            for (String seat : List.copyOf(head.getSeatsList())) {
                long told = proposal.getAcknowledgedOrDefault(seat, -1);
                head.putAcknowledged(seat, Math.max(told, before.getAcknowledgedOrDefault(seat, -1)));
            }
        }
        return head;
    }
}
