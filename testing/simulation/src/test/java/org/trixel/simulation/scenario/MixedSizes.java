package org.trixel.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.tile.Tilings;
import org.trixel.model.time.Calendar;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.PagesRequest;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.oracle.Change;
import org.trixel.simulation.oracle.Partners;
import org.trixel.simulation.oracle.Question;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;

/**
 * Plays {@link Scenario}s in which each grid has tiles of a size that is drawn whenever it is created, and each merger
 * draws the size that it scans by. Tiles of all sizes are split and moved.
 */
public record MixedSizes(Cluster cluster, Reshaper reshaper, Users users) {
    static void main(String[] arguments) {
        Player.playEach(
                arguments,
                director -> new Scenario(
                                cluster(
                                        director,
                                        Path.of(arguments[0]),
                                        director.world().dice().pick(List.of(3, 5))),
                                Growth::drawWithSplits,
                                (nemesis, _) -> nemesis.strike())
                        .playWithMixedSizes());
    }

    /** A long bucket lasts two days, so the archives' three have an edge of one. */
    static Cluster cluster(Host director, Path folder, int nodesPerSite) {
        return new Cluster(
                director,
                folder,
                nodesPerSite,
                new Tiling(director.world().dice().pick(List.of(0, 1, 1)), 3 * Calendar.HOUR_MILLIS));
    }

    /** The bounds of the means are too long for the middle size. */
    static TileSize drawSize(Archive archive, Dice dice) {
        return switch (archive) {
            case RAIN, CLOUD -> dice.pick(List.of(TileSize.BASE, TileSize.LONG, TileSize.LONG, TileSize.LONGEST));
            case MEANS -> dice.pick(List.of(TileSize.BASE, TileSize.LONGEST));
            case LAND, TRACK -> TileSize.BASE;
        };
    }

    void tally() {
        Tilings tilings = cluster.initialMembers().tilings();
        cluster.sockets().tap((_, _, _, message) -> {
            for (Tile tile : tilesAskedIn(message)) {
                boolean isChild = !tilings.baseOf(tile).equals(tile);
                cluster.world()
                        .count("pages of a %s %s".formatted(tilings.sizeOf(tile).label(), isChild ? "child" : "tile"));
            }
        });
    }

    /** Those whose pages it asks for, if any. */
    static List<Tile> tilesAskedIn(Object message) {
        return message instanceof PagesRequest request
                ? (request.hasKey() ? List.of(request.getKey()) : request.getStartsList())
                        .stream().map(key -> ModelWire.decode(key).tile()).toList()
                : List.of();
    }

    /** Splits and sweeps a tile while a scan waits for its pages. The ingests see to it that those are not kept already. */
    void splitBetweenReads() {
        Dice dice = cluster.world().dice();
        users.change(Change.drawIngest(Archive.RAIN, dice));
        users.change(Change.drawIngest(Archive.CLOUD, dice));
        List<Tile> asked = new ArrayList<>();
        Runnable untap = cluster.sockets().tap((_, _, _, message) -> asked.addAll(tilesAskedIn(message)));
        Runnable release = cluster.sockets().hold("ReadPages");
        try (TaskGroup taskGroup = new TaskGroup(1)) {
            taskGroup.start(
                    () -> users.run(new Question(Archive.RAIN, Partners.CELL, false, false, false, false, false)));
            InterruptibleWaits.sleep(Duration.ofSeconds(1));
            if (!asked.isEmpty()) {
                reshaper.split(dice.pick(asked));
                InterruptibleWaits.sleep(Duration.ofSeconds(8));
                cluster.world().count("split while its pages were awaited");
            }
            release.run();
            taskGroup.awaitAll();
        }
        untap.run();
    }
}
