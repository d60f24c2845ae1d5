package org.trixel.catalog.fuzz;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.RAIN;
import static org.trixel.catalog.Samples.SWATH;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.trixel.catalog.LoggedCatalog;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.catalog.state.tables.TileMapTable;
import org.trixel.catalog.v1.Author;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.MemberRecord;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.catalog.v1.Registration;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.RightsChange;
import org.trixel.protocol.v1.UserChange;

/** The seed corpus: a command of each kind that the replicas would accept now. Making one may apply others first. */
final class ValidCommands {
    private static final Author OPERATOR = Author.newBuilder()
            .setUser(UserNames.SHARED)
            .setIsOperator(true)
            .setAction("fuzz")
            .build();

    static final ImmutableMap<String, BiConsumer<ValidCommands, Command.Builder>> ALL =
            ImmutableMap.<String, BiConsumer<ValidCommands, Command.Builder>>builder()
                    .put(
                            "commit of a swath",
                            (it, command) ->
                                    command.setCommit(it.manifest(SWATH).addGranules("orbit")))
                    .put(
                            "commit of a grid",
                            (it, command) -> command.setCommit(it.manifest(RAIN).addSteps(0)))
                    .put(
                            "delete of a granule",
                            (it, command) -> command.setDelete(Samples.delete(SWATH)
                                    .setId(it.newId())
                                    .setGranule("orbit")
                                    .setSeenVersion(it.view.version())))
                    .put(
                            "delete of steps",
                            (it, command) -> command.setDelete(Samples.deleteHours(0, 1).toBuilder()
                                    .setId(it.newId())
                                    .setSeenVersion(it.view.version())))
                    .put("stage a page", (it, command) -> command.setStagePage(it.page(it.newId())))
                    .put("commit pages", ValidCommands::commitPages)
                    .put("discard pages", ValidCommands::discardPages)
                    .put("create", ValidCommands::create)
                    .put("drop", ValidCommands::drop)
                    .put("restore", ValidCommands::restore)
                    .put(
                            "begin a backup",
                            (it, command) -> command.getNoteBackupBuilder().setBegun(it.newId()))
                    .put(
                            "release backups",
                            (it, command) -> command.getNoteBackupBuilder().setReleaseSeen(it.view.index()))
                    .put(
                            "healing",
                            (it, command) -> command.getConfigureHealingBuilder()
                                    .setEnabled(true)
                                    .setReplaceAfterMillis(1)
                                    .setLogIndex(it.view.index()))
                    .put("begin widening", (it, command) -> command.setBeginWidening(it.widen()))
                    .put("finish widening", (it, command) -> command.setFinishWidening(it.widen()))
                    .put("confirm", ValidCommands::confirm)
                    .put("cancel a job", (it, command) -> command.setCancelJob(it.newId()))
                    .put(
                            "discard a failed save's dataset",
                            (_, command) -> command.setDiscardUnsaved(RAIN.id().toString()))
                    .put(
                            "add a user",
                            (it, command) -> command.setChangeUser(it.newUser()).setAuthor(OPERATOR))
                    .put("revoke a user", ValidCommands::revokeUser)
                    .put(
                            "grant",
                            (it, command) -> command.setAuthor(OPERATOR)
                                    .getChangeRightsBuilder()
                                    .setId(it.newId())
                                    .setDataset(RAIN.name())
                                    .setSeenIndex(it.view.index())
                                    .getGrantBuilder()
                                    .setUser(UserNames.SHARED)
                                    .setRight(RightsChange.Right.READ))
                    .put("add a tag", (it, command) -> command.setChangeTag(it.newTag()))
                    .put("remove a tag", ValidCommands::removeTag)
                    .put("note", (it, command) -> command.setNote(it.newId()).setAuthor(OPERATOR))
                    .put("retain", ValidCommands::retain)
                    .put("splitting", (_, command) -> command.setSplitting(SplitSettings.DEFAULT.encode()))
                    .put(
                            "compaction",
                            (_, command) -> command.getConfigureCompactionBuilder()
                                    .setQuietMillis(1)
                                    .setMany(2))
                    .put(
                            "register",
                            (it, command) -> command.setRegister(
                                    registration(it.view.federation().members().getFirst())))
                    .put(
                            "register_all",
                            (it, command) -> it.view.federation().members().stream()
                                    .limit(2)
                                    .forEach(member ->
                                            command.getRegisterAllBuilder().addStarts(registration(member))))
                    .put("renew", (it, command) -> command.getRenewBuilder().setIngest(it.newId()))
                    .put(
                            "abort",
                            (it, command) -> command.getAbortBuilder()
                                    .setIngest(it.newId())
                                    .setLease(0))
                    .put("lagging", (_, command) -> command.getLaggingBuilder().addSeats("a1_disk"))
                    .put("hand back", ValidCommands::handoff)
                    .put(
                            "stand in",
                            (it, command) -> command.getStandInBuilder()
                                    .setNode(it.handoffNode().name())
                                    .setSerial(
                                            it.ingest().map(StoredBatch::serial).orElse(0L))
                                    .setTiles(TileSetWire.encode(ValidCommands.TILES)))
                    .put("compact", ValidCommands::compact)
                    .put("begin", ValidCommands::begin)
                    .put(
                            "switch",
                            (it, command) -> command.getSwitchOverBuilder()
                                    .setChanges(it.pending())
                                    .setProofs(it.proofs()))
                    .put("cancel", (it, command) -> command.setCancel(it.pending()))
                    .put("join", (it, command) -> command.getJoinBuilder().setMember(it.newMember()))
                    .put("restand", (it, command) -> it.drainNewMember(command))
                    .put("leave", ValidCommands::leave)
                    .put(
                            "finalize",
                            (it, command) -> command.getFinalizeBuilder()
                                    .setFormat(it.view.format())
                                    .addReady(registration(
                                            it.view.federation().members().getFirst())))
                    .put("settle", (_, command) -> command.getAdoptSeatPlanBuilder())
                    .put("collect", (_, command) -> command.getCollectBuilder())
                    .put(
                            "disk report",
                            (_, command) -> command.getDiskReportBuilder()
                                    .setSeat("a1_disk")
                                    .setIsFull(true)
                                    .setReserveBytes(1 << 30))
                    .buildOrThrow();

    private static final TimeRange TIMES = new TimeRange(0, 1);
    private static final List<Tile> TILES =
            List.of(Samples.tile(0), new Tile(new Trixel(129), Samples.tile(0).period()));

    private final ReplicaPair replicas;
    private final CatalogView view;
    private int drawn;

    /** Leaves the replicas with one valid command of every kind behind them, which also proves them valid. */
    ValidCommands(ReplicaPair replicas) {
        this.replicas = replicas;
        this.view = replicas.view();
        view.federation()
                .members()
                .forEach(member -> replicas.apply(Command.newBuilder().setRegister(registration(member))));
        for (Dataset dataset : List.of(RAIN, SWATH)) {
            replicas.apply(Command.newBuilder()
                    .setCreate(Command.Create.newBuilder().setDataset(DatasetWire.encode(dataset))));
        }
        Set<Command.KindCase> missing = EnumSet.complementOf(EnumSet.of(Command.KindCase.KIND_NOT_SET));
        for (String sample : ALL.keySet()) {
            Command command = next(sample);
            assertThat(replicas.apply(command.toBuilder()))
                    .as("the refusal of %s", sample)
                    .isEmpty();
            missing.remove(command.getKindCase());
        }
        assertThat(missing).as("kinds without a sample").isEmpty();
    }

    Command next(String sample) {
        Command.Builder command = Command.newBuilder();
        requireNonNull(ALL.get(sample)).accept(this, command);
        return command.build();
    }

    /** Whatever a history has left behind, it can all be dropped and collected. */
    void clearAway() {
        replicas.checkStateIsReadableAndAgreed();
        assertThat(replicas.apply(next("retain").toBuilder())).isEmpty();
        for (Dataset dataset : view.datasets()) {
            assertThat(replicas.apply(Command.newBuilder().setDrop(dropOf(dataset.name()))))
                    .isEmpty();
        }
        for (int round = 0; !view.ingestsAfter(-1, 1).isEmpty(); round++) {
            assertThat(round).as("rounds of collection").isLessThan(10_000);
            replicas.checkMaintenanceGoesOn();
        }
        replicas.checkStateIsReadableAndAgreed();
    }

    private IngestManifest.Builder manifest(Dataset dataset) {
        return Samples.manifest(dataset)
                .setIngest(newId())
                .setHalo(ModelWire.encode(
                        view.dataset(dataset.name()).orElse(dataset).ingestHalo()))
                .setSeenVersion(view.version())
                .addBatches(batch().addOwnedTimes(
                                ModelWire.encode(new OwnedTimes(TILES.getFirst().period(), TIMES)))
                        .addReceipts(Samples.receipt(view, handoffNode(), TILES)));
    }

    private Command.StagePage.Builder page(String ingest) {
        return Command.StagePage.newBuilder()
                .setIngest(ingest)
                .setPart(newId())
                .setPagesOfPart(1)
                .setPage(manifest(RAIN).addSteps(0));
    }

    private void commitPages(Command.Builder command) {
        String ingest = newId();
        replicas.apply(Command.newBuilder().setStagePage(page(ingest)));
        command.getCommitPagesBuilder()
                .setIngest(ingest)
                .setPages(ByteString.copyFrom(new byte[] {1}))
                .setSeenVersion(view.version())
                .addWitnesses(Samples.receipt(view, handoffNode(), List.of()));
    }

    private void discardPages(Command.Builder command) {
        String ingest = newId();
        replicas.apply(Command.newBuilder().setStagePage(page(ingest)));
        replicas.apply(Command.newBuilder().setAbort(Command.Abort.newBuilder().setIngest(ingest)));
        command.getAdvancePagesBuilder().setIngest(ingest);
    }

    private BatchManifest.Builder batch() {
        return Samples.batch(view, TIMES, TILES, IntStream.of(0));
    }

    private Member handoffNode() {
        return view.tileMap().candidates(TILES.getFirst(), "a").get(2);
    }

    private Optional<StoredBatch> ingest() {
        long before = view.index();
        replicas.apply(next("commit of a grid").toBuilder());
        return view.ingestsAfter(before, 1).stream()
                .map(ingest -> ingest.batches().iterator().next())
                .findFirst();
    }

    private void create(Command.Builder command) {
        var dataset =
                DatasetWire.encode(RAIN).toBuilder().setName("d" + drawn++).putReaderOptions("time", "t");
        dataset.getVariablesBuilder(0)
                .addDimensionsBuilder()
                .setName("level")
                .addValues(1)
                .addValues(2);
        dataset.getVariablesBuilder(0).addScalarsBuilder().setName("member").setValue("1");
        command.getCreateBuilder().setRequest(newId()).setDataset(dataset);
    }

    private void drop(Command.Builder command) {
        Command create = next("create");
        replicas.apply(create.toBuilder());
        command.setDrop(dropOf(create.getCreate().getDataset().getName()));
    }

    private void restore(Command.Builder command) {
        Command.Builder drop = Command.newBuilder();
        drop(drop);
        var _ = replicas.apply(drop);
        command.getRestoreBuilder()
                .setRequest(newId())
                .setName(drop.getDrop().getName())
                .setSeenVersion(view.version());
    }

    private Command.Drop.Builder dropOf(String name) {
        return Command.Drop.newBuilder().setRequest(newId()).setName(name).setSeenVersion(view.version());
    }

    private Command.Widen.Builder widen() {
        Dataset rain = view.dataset(RAIN.name()).orElse(RAIN);
        return LoggedCatalog.widen(rain, rain.ingestHalo());
    }

    private void confirm(Command.Builder command) {
        String id = newId();
        command.getConfirmBuilder()
                .addRenewed(Samples.jobId(id).toString())
                .addJobsBuilder()
                .setRecord(Samples.job(id));
    }

    private void retain(Command.Builder command) {
        command.getChangeRetentionBuilder()
                .setVersionsMillis(1000)
                .setJobsMillis(1000)
                .setChangesSeen(replicas.replica().head().getExpiry().getChanges());
    }

    private void handoff(Command.Builder command) {
        long serial = ingest().map(StoredBatch::serial).orElse(0L);
        command.getHandoffBuilder()
                .setNode(handoffNode().name())
                .setMapIndex(view.tileMap().index())
                .addBatchesBuilder()
                .setSerial(serial)
                .addAllReceipts(batch().getReceiptsList());
    }

    private void compact(Command.Builder command) {
        Command.Compact.Builder compact =
                command.getCompactBuilder().setId(newId()).addAllReceipts(batch().getReceiptsList());
        for (int source = 0; source < 2; source++) {
            ingest().ifPresent(batch -> compact.addSourcesBuilder()
                    .setSerial(batch.serial())
                    .setId(ModelWire.encode(batch.id()))
                    .addUnits(0));
        }
    }

    private void begin(Command.Builder command) {
        Tile tile = Samples.tile(view.tileMap().tilings().base().bucketMillis() * drawn++);
        int slot = view.tileMap().slotOf(tile);
        command.getBeginBuilder()
                .setMapIndex(view.tileMap().index())
                .addSplits(TileMapTable.encode(new TileSplit(tile, 1, 1, Collections.nCopies(4, slot), true)))
                .addMoves(TileMapTable.encode(slot, view.tileMap().holdersOfSlot((slot + 1) % TileMap.SLOTS)));
    }

    private Command.PendingMapChanges.Builder pending() {
        Command.BeginMapChanges begin = next("begin").getBegin();
        replicas.apply(Command.newBuilder().setBegin(begin));
        return Command.PendingMapChanges.newBuilder()
                .addSlots(begin.getMoves(0).getSlot())
                .addTiles(begin.getSplits(0).getTile());
    }

    /** A batch is ingested after them. */
    private ProofSet.Builder proofs() {
        ProofSet.Builder set = ProofSet.newBuilder().setLogIndex(view.index());
        for (Member member : view.federation().members()) {
            set.addProofsBuilder()
                    .setSignature(view.blankReceipt(member, view.diskOf(member).orElse("")))
                    .setIncompleteSlots(ByteString.copyFrom(new byte[1]));
        }
        ingest();
        return set;
    }

    private MemberRecord.Builder newMember() {
        return MemberRecord.newBuilder()
                .setName("n" + drawn)
                .setSite("a")
                .setHost("host" + drawn++)
                .setWeight(1);
    }

    private String drainNewMember(Command.Builder command) {
        MemberRecord.Builder member = newMember();
        replicas.apply(Command.newBuilder().setJoin(Command.Join.newBuilder().setMember(member)));
        command.getUpdateMembersBuilder().setRegistryIndex(view.index()).addMembers(member.setDraining(true));
        return member.getName();
    }

    private void leave(Command.Builder command) {
        Command.Builder drain = Command.newBuilder();
        String name = drainNewMember(drain);
        replicas.apply(drain);
        command.getLeaveBuilder().addNodes(name).setProofs(proofs());
    }

    private static Registration.Builder registration(Member member) {
        return Registration.newBuilder()
                .setNode(member.name())
                .setDisk("disk-" + member)
                .setStarts(1);
    }

    private String newId() {
        return new UUID(0, drawn++).toString();
    }

    private UserChange.Builder newUser() {
        return UserChange.newBuilder()
                .setName(newId())
                .setAdd(UserChange.Add.newBuilder().setTokenSha256(newId()).setExpiresAfterMillis(1));
    }

    private void revokeUser(Command.Builder command) {
        UserChange.Builder user = newUser();
        replicas.apply(Command.newBuilder().setChangeUser(user));
        command.setChangeUser(user.setRevoke(UserChange.Revoke.getDefaultInstance()));
    }

    private Command.ChangeTag.Builder newTag() {
        return Command.ChangeTag.newBuilder().setRequest(newId()).setName("tag" + drawn);
    }

    private void removeTag(Command.Builder command) {
        Command.ChangeTag.Builder tag = newTag();
        replicas.apply(Command.newBuilder().setChangeTag(tag));
        command.setChangeTag(tag.setRequest(newId()).setRemove(true).setSeenIndex(view.index()));
    }
}
