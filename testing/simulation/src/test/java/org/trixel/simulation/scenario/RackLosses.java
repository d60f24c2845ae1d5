package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.World;

/**
 * Plays {@link Scenario}s at sites whose nodes stand in two or three unequal racks, which are named at the founding or
 * during the storm. Members change, or nodes are made up for. Afterwards a rack fails at every site at once.
 */
public final class RackLosses {
    private final Cluster cluster;
    private final World world;
    private final Requests requests;
    private final Users users;
    private final int racks;
    private long checkedIndex = -1;

    RackLosses(Cluster cluster, Requests requests, Users users, int racks) {
        this.cluster = cluster;
        this.requests = requests;
        this.users = users;
        this.racks = racks;
        world = cluster.world();
    }

    static void main(String[] arguments) {
        Iterator<String> seeds = List.of(arguments).listIterator(2);
        Player.playEach(arguments, director -> {
            // By the seed, so that any three schedules in a row have each kind.
            long kind = Long.parseLong(seeds.next()) % 3;
            Dice dice = director.world().dice();
            int racks = dice.pick(List.of(2, 3));
            boolean namesLate = kind == 0;
            boolean heals = kind == 2;
            Cluster cluster = new Cluster(
                    director,
                    Path.of(arguments[0]),
                    5,
                    new Tiling(0, Calendar.DAY_MILLIS),
                    node -> namesLate ? "" : rackOf(node, racks));
            Scenario scenario = heals
                    ? new Scenario(cluster, Growth::drawWithSameMembers, (nemesis, _) -> nemesis.strikeDuringHealing())
                    : new Scenario(cluster, Growth::drawWithChangeOfMembers, (nemesis, _) -> nemesis.strike());
            scenario.playWithRacks(racks, namesLate, heals);
        });
    }

    private static String rackOf(Member node, int racks) {
        return "r" + Integer.parseInt(node.name().substring(node.site().length())) % racks;
    }

    /** Names the racks of all members that have none, repeating each command until it has worked. */
    void name() {
        for (Machine machine : cluster.members()) {
            Member node = machine.member();
            while (federation().settingsOf(node).rack().isEmpty()) {
                requests.make(
                        "rack", node, client -> client.members().setRack(List.of(node.name()), rackOf(node, racks)));
                InterruptibleWaits.sleep(Duration.ofMillis(200));
                world.count("rack named late");
            }
        }
    }

    void checkApartIfMoved() {
        TileMap map = cluster.log().view().tileMap();
        if (map.index() == checkedIndex) {
            return;
        }
        checkedIndex = map.index();
        for (int slot = 0; slot < TileMap.SLOTS; slot++) {
            List<Member> holders = map.holdersOfSlot(slot);
            long distinct = holders.stream()
                    .map(node -> node.site() + rackOf(node, racks))
                    .distinct()
                    .count();
            world.check(distinct == holders.size(), "Slot %s has two holders in one rack: %s", slot, holders);
        }
    }

    /** The first rack has two of a site's founders at most, so the catalog keeps its majority. */
    void loseARackAtEachSite() {
        checkApartIfMoved();
        List<Runnable> restarts = cluster.members().stream()
                .filter(machine -> rackOf(machine.member(), racks).equals("r0"))
                .map(machine -> machine.stop(true))
                .toList();
        users.change(Change.drawIngest(Archive.RAIN, world.dice()));
        IntStream.range(0, 3).forEach(_ -> users.run(Question.draw(world.dice())));
        world.count("a rack lost at each site");
        restarts.forEach(Runnable::run);
    }

    private Federation federation() {
        return cluster.log().view().federation();
    }
}
