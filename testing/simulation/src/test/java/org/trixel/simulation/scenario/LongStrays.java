package org.trixel.simulation.scenario;

import com.google.common.collect.Streams;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.Partners;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * The last copies of a long tile's pieces lie on nodes that the map does not name, as they do after the catalog has gone
 * back to a backup. A sweep that mistook the tile's size would take them for pieces that were never committed. They must
 * stay, and be repaired from. If their batches were compacted meanwhile, they must stay all the same.
 */
public final class LongStrays {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final World world;
    private final Cluster cluster;
    private final Requests requests;
    private final Users users;

    private LongStrays(Host director, Path folder) {
        world = director.world();
        cluster = MixedSizes.cluster(director, folder, 5);
        requests = new Requests(cluster);
        users = Users.of(cluster, requests);
    }

    static void main(String[] arguments) {
        Player.playEach(arguments, director -> new LongStrays(director, Path.of(arguments[0])).play());
    }

    private void play() {
        InterruptibleWaits.sleep(Duration.ofSeconds(2));
        Dice dice = world.dice();
        users.chooseTileSizes(_ -> dice.pick(List.of(TileSize.LONG, TileSize.LONGEST)));
        users.create(Archive.RAIN);
        for (int ingest = 0; ingest < 4; ingest++) {
            users.change(Change.drawIngest(Archive.RAIN, dice));
        }
        InterruptibleWaits.sleep(Duration.ofSeconds(5));
        Tile tile = dice.pick(cluster.machines().stream()
                        .flatMap(machine -> machine.disk().keys().stream())
                        .toList())
                .tile();
        List<Machine> former = holdersOf(tile);
        List<Machine.Image> images =
                cluster.machines().stream().map(Machine::image).toList();
        List<PieceKey> keys = keysOf(former.getFirst(), tile);

        moveAway(tile);
        await(
                "The slot did not move",
                () -> former.stream().allMatch(machine -> keysOf(machine, tile).isEmpty()));
        List<Machine> holders = holdersOf(tile);
        List<PieceKey> compacted = dice.chance(0.5) ? compact(holders, tile, keys) : List.of();

        // Every disk goes back to before the move, and the map does not.
        List<Runnable> restarts =
                cluster.machines().stream().map(machine -> machine.stop(false)).toList();
        Streams.forEachPair(cluster.machines().stream(), images.stream(), Machine::restore);
        restarts.forEach(Runnable::run);

        InterruptibleWaits.sleep(world.knobs().sweepAfter().multipliedBy(4).plusSeconds(30));
        for (PieceKey key : keys) {
            world.check(
                    cluster.machines().stream()
                            .anyMatch(machine -> machine.disk().isIntact(key)),
                    "The last copy of %s was swept",
                    key);
        }
        if (compacted.isEmpty()) {
            await(
                    "The holders were not repaired",
                    () -> holders.stream().allMatch(machine -> keys.stream().allMatch(machine.disk()::isIntact)));
            users.run(new Question(Archive.RAIN, Partners.NONE, false, false, false, false, false));
        }
        world.count(compacted.isEmpty() ? "repaired from strays" : "strays of compacted batches kept");
    }

    private void moveAway(Tile tile) {
        cluster.machines().getFirst().run(catalog -> {
            TileMap map = catalog.view().tileMap();
            List<Member> next = new ArrayList<>();
            for (String site : map.federation().sites()) {
                map.federation().membersAt(site).stream()
                        .filter(node -> !map.holders(tile).contains(node))
                        .limit(2)
                        .forEach(next::add);
            }
            catalog.tileMapWriter().begin(map, Map.of(map.slotOf(tile), next), List.of(), TIMEOUT);
        });
    }

    /** Returns the pieces that have gone for that. */
    private List<PieceKey> compact(List<Machine> holders, Tile tile, List<PieceKey> keys) {
        CompactionSettings eager =
                CompactionSettings.newBuilder().setQuietMillis(0).setMany(2).build();
        requests.make("compaction setting", "", client -> client.compaction(eager));
        InterruptibleWaits.sleep(world.knobs().sweepAfter().multipliedBy(2).plusSeconds(20));
        return keys.stream()
                .filter(key -> !keysOf(holders.getFirst(), tile).contains(key))
                .toList();
    }

    private List<Machine> holdersOf(Tile tile) {
        return cluster.log().view().tileMap().holders(tile).stream()
                .map(node -> cluster.machine(node.name()))
                .toList();
    }

    private static List<PieceKey> keysOf(Machine machine, Tile tile) {
        return machine.disk().keys().stream()
                .filter(key -> key.tile().equals(tile))
                .toList();
    }

    private void await(String failure, BooleanSupplier isDone) {
        IdleTimeout time = new IdleTimeout(Duration.ofMinutes(3));
        while (!isDone.getAsBoolean()) {
            world.check(!time.isOver(), "%s", failure);
            InterruptibleWaits.sleep(Duration.ofSeconds(1));
        }
    }
}
