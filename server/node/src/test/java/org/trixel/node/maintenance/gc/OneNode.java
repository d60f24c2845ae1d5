package org.trixel.node.maintenance.gc;

import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.Registration;
import org.trixel.catalog.view.IngestState;
import org.trixel.disk.DiskPieceStore;
import org.trixel.disk.ListedDisks;
import org.trixel.disk.PieceStore;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.node.data.PieceRemovalGuard;
import org.trixel.node.data.SamplePiece;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.TileSetProto;

/** One node's disk and catalog in a federation of three sites of five. Its log applies each command at once. */
final class OneNode implements AutoCloseable {
    static final Tile TILE = new Tile(new Trixel(128), Tiling.DEFAULT.bucketOf(0));
    static final Halo HALO = Halo.DEFAULT;

    static final byte[] PIECE = SamplePiece.bytes();

    final Federation federation = new Federation(
            Stream.of("a", "b", "c")
                    .flatMap(site -> IntStream.range(0, 5).mapToObj(n -> new Member(site + n, site, "localhost", 1, 2)))
                    .toList(),
            Tiling.DEFAULT);
    final CatalogReplica replica;
    final IngestRegistry ingestRegistry;
    final PieceStore store;
    final List<Member> holders;
    final Member outsider;

    /** The holders that give a sweeper no receipts. */
    List<Member> lacking = List.of();

    /** Those whose copies fail when they are read. */
    List<Member> rotten = List.of();

    final Set<PieceKey> askedFor = new HashSet<>();
    boolean catalogIsDown;
    boolean isReady = true;
    int writes;

    /** Runs once, after the next command was proposed and before it is applied. */
    Runnable inBetween = () -> {};

    OneNode(Path folder) {
        this(folder, ListedDisks.NONE);
    }

    OneNode(Path folder, ListedDisks disks) {
        store = DiskPieceStore.open(folder.resolve("pieces"), disks);
        replica = new CatalogReplica(folder.resolve("catalog"), federation, 100, () -> {});
        ingestRegistry = replica.ingests((command, _) -> write(command.toBuilder()));
        holders = replica.view().tileMap().holders(TILE);
        outsider = replica.view().tileMap().candidates(TILE, "a").get(2);
        federation.members().forEach(member -> register(member, "first disk of " + member));
        RectilinearGrid grid = new RectilinearGrid(new int[] {0, 1}, new int[] {0, 1});
        Schema schema = new Schema(
                grid, Schema.Timing.INSTANTS, Calendar.STANDARD, List.of(new Variable("rate", "", List.of())));
        write(Command.newBuilder()
                .setCreate(Command.Create.newBuilder()
                        .setDataset(DatasetWire.encode(new Dataset("rain", schema, HALO, Map.of())))));
    }

    long write(Command.Builder command) {
        if (catalogIsDown) {
            throw new TrixelException(ErrorCode.CATALOG_UNAVAILABLE, "The catalog is down.");
        }
        Runnable racer = inBetween;
        inBetween = () -> {};
        racer.run();
        writes++;
        Proposal proposal = ProposalCodec.pack(command.build());
        CompletableFuture<Long> outcome = replica.expect(proposal);
        replica.apply(Entry.newBuilder()
                .setIndex(replica.index() + 1)
                .setProposal(proposal)
                .build());
        return InterruptibleWaits.join(outcome);
    }

    void register(Member member, String disk) {
        write(Command.newBuilder()
                .setRegister(Registration.newBuilder().setNode(member.name()).setDisk(disk)));
    }

    /** Stores the one piece of a new ingest. */
    PieceKey receive() {
        PieceKey key = new PieceKey(new BatchId(UUID.randomUUID(), 0), TILE);
        store.put(Map.of(key, PIECE));
        return key;
    }

    long commit(PieceKey key, List<Member> copies) {
        return commit(key.batch(), List.of(TILE), copies);
    }

    long commit(BatchId id, List<Tile> footprint, List<Member> copies) {
        IngestManifest.Builder manifest = IngestManifest.newBuilder()
                .setIngest(id.ingest().toString())
                .setDataset("rain")
                .setHalo(ModelWire.encode(HALO))
                .setSeenVersion(replica.view().version())
                .addSteps(0);
        TileSetProto tiles = TileSetWire.encode(footprint);
        BatchManifest.Builder batch = manifest.addBatchesBuilder()
                .setFootprint(tiles)
                .addUnits(0)
                .setTimes(ModelWire.encode(new TimeRange(0, 1)));
        copies.forEach(node -> batch.addReceiptsBuilder()
                .setNode(node.name())
                .setDisk(diskOf(node))
                .setTiles(tiles));
        return write(Command.newBuilder().setCommit(manifest));
    }

    BatchId compact(BatchId source) {
        UUID id = UUID.randomUUID();
        Command.Compact.Builder compact = Command.Compact.newBuilder().setId(id.toString());
        compact.addSourcesBuilder()
                .setId(ModelWire.encode(source))
                .addUnits(0)
                .setSerial(((IngestState.Committed) ingestRegistry.stateOf(source.ingest())).serial());
        holders.forEach(node -> compact.addReceiptsBuilder()
                .setNode(node.name())
                .setDisk(diskOf(node))
                .setTiles(TileSetWire.encode(List.of(TILE))));
        write(Command.newBuilder().setCompact(compact));
        return new BatchId(id, 0);
    }

    /** With the outsider in place of the first holder. */
    List<Member> withHandoffNode() {
        return Stream.concat(Stream.of(outsider), holders.stream().skip(1)).toList();
    }

    String diskOf(Member member) {
        return replica.view().diskOf(member).orElseThrow();
    }

    LeaseMonitor newSilence() {
        return new LeaseMonitor(
                ingestRegistry,
                _ -> write(Command.newBuilder().setConfirm(Command.Confirm.getDefaultInstance())),
                SweepService.DEFAULT_SWEEP_AFTER);
    }

    PieceSweeper newSweeper(Member self, LeaseMonitor leaseMonitor) {
        PieceSweeper sweeper = new PieceSweeper(
                self,
                replica.view(),
                () -> isReady,
                ingestRegistry,
                replica.backups((command, _) -> write(command.toBuilder())),
                store,
                new PieceRemovalGuard(replica.view()),
                leaseMonitor,
                new StrayPieces(
                        self,
                        replica.view(),
                        ingestRegistry,
                        (_, keys, verify) -> Maps.toMap(
                                holders.stream()
                                        .filter(holder ->
                                                !lacking.contains(holder) && !(verify && rotten.contains(holder)))
                                        .toList(),
                                _ -> {
                                    askedFor.addAll(keys);
                                    return Set.copyOf(keys);
                                })));
        store.listen(sweeper);
        return sweeper;
    }

    @Override
    public void close() {
        store.close();
        replica.close();
    }
}
