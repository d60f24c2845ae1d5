package org.trixel.node.data;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.FakeNetwork.A1;
import static org.trixel.node.rpc.FakeNetwork.B1;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.disk.PieceStore;
import org.trixel.mesh.Htm;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.federation.Federation;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.work.MemoryAccount;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.piece.DerivedPiece;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.PieceCutter;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.testing.catalog.UnreplicatedCatalog;
import org.trixel.testing.fixtures.ArraySource;

/** Half of a piece is constant and half has a short period, so it is small. The second half alone takes over 32 MiB. */
class ExactHalosTest {
    private static final int LAYERS = 200;
    private static final int STEPS = 32;
    private static final int HALF = 1024;
    private static final Halo REACH = new Halo(250_000_000, 0);
    private static final BatchId BATCH = new BatchId(UUID.randomUUID(), 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherSiteGetsAllOfALargeHaloAndNoOtherCellWithLittleMemory(boolean isUncut, @TempDir Path folder) {
        Dataset dataset = dataset();
        Map.Entry<Tile, byte[]> cut = cut(dataset).pieces().firstEntry();
        byte[] piece = isUncut ? Piece.markUncut(cut.getValue()) : cut.getValue();
        PieceStore store = Reflection.newProxy(
                PieceStore.class,
                (_, method, _) ->
                        method.getName().equals("hasRoomInFolder") ? true : Optional.of(PieceBytes.of(piece)));
        Tile target =
                new Tile(Htm.trixelOf(13_500_000, 20_000_000, 8), cut.getKey().period());
        FakeNetwork network = new FakeNetwork();
        try (CpuScheduler cpu = new CpuScheduler(1);
                var catalog = new UnreplicatedCatalog(
                        folder.resolve("catalog"), new Federation(List.of(A1), Tiling.DEFAULT))) {
            catalog.create(UUID.randomUUID(), dataset, Duration.ZERO);
            HaloExchange exchange = new HaloExchange(
                    network,
                    catalog.view(),
                    new DatasetLookup(catalog),
                    new LocalPieces(store),
                    new PieceTaskRunner(cpu, new ParentBudget(1 << 30, () -> 0)),
                    folder);
            network.routes.stream(
                    PeersGrpc.getExtractMethod(),
                    PEER,
                    (_, request, replies) -> exchange.extract(B1, request, replies));
            var job = new HaloExchange.Asker(
                    new JobTrafficCounter(network, "job"),
                    (_, _) -> true,
                    exchange.newScratch(),
                    /* mayCrossSites= */ true);
            var targets = List.of(new HaloExchange.Target(target, List.of(batchOf(cut.getKey()))));

            var fetched =
                    MemoryAccount.currentOrLimitedTo(1 << 20).call(() -> exchange.gather(dataset, targets, REACH, job));

            List<GatheredSupplements.Part> parts =
                    requireNonNull(requireNonNull(fetched.get(target)).parts().get(BATCH));
            assertThat(parts.stream().mapToLong(part -> part.bytes().length()).sum())
                    .isGreaterThan(DerivedPiece.MAX_BYTES);
            assertThat(parts.stream()
                            .flatMap(part -> Piece.open(part.bytes()).patches(dataset, _ -> true).stream())
                            .mapToInt(patch -> patch.cellCount() * patch.stepCount())
                            .sum())
                    .isEqualTo(HALF * STEPS);
        }
    }

    static Dataset dataset() {
        int[] latitudes = IntStream.range(0, 32)
                .map(row -> (row < 16 ? 10_000_000 : 12_000_000) + 100 * row)
                .toArray();
        int[] longitudes =
                IntStream.range(0, 64).map(column -> 20_000_000 + 100 * column).toArray();
        List<Variable> variables = IntStream.range(0, LAYERS)
                .mapToObj(layer -> new Variable("v" + layer, "", List.of()))
                .toList();
        return new Dataset(
                "dense",
                new Schema(
                        new RectilinearGrid(latitudes, longitudes),
                        Schema.Timing.INSTANTS,
                        Calendar.STANDARD,
                        variables),
                Halo.NONE,
                Map.of());
    }

    private static Batch cut(Dataset dataset) {
        Random random = new Random(0);
        List<IngestUnit> steps = new ArrayList<>();
        List<List<LayerValues>> values = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
            double[] period = random.doubles(61, 1, 2).toArray();
            double[] cells = IntStream.range(0, 2 * HALF)
                    .mapToDouble(cell -> cell < HALF ? 1 : period[cell % period.length])
                    .toArray();
            steps.add(IngestUnit.Step.at(1000 + step));
            values.add(Collections.nCopies(LAYERS, new LayerValues.Doubles(cells, Packing.NONE)));
        }
        List<Batch> batches = new ArrayList<>();
        PieceCutter cutter = new PieceCutter(dataset, Tiling.DEFAULT, 1 << 30, batches::add);
        cutter.add(ArraySource.ofGrid(dataset.schema(), steps, values));
        cutter.finish();
        assertThat(batches).hasSize(1);
        return batches.getFirst();
    }

    static StoredBatch batchOf(Tile tile) {
        return Reflection.newProxy(StoredBatch.class, (_, method, arguments) -> switch (method.getName()) {
            case "id" -> BATCH;
            case "has" -> tile.equals(arguments[0]);
            case "ownedTimes" -> List.of(new OwnedTimes(tile.period(), tile.period()));
            case "handoffNodes" -> List.of();
            case "equals" -> true;
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }
}
