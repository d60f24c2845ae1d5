package org.trixel.simulation.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.simulation.machine.Cluster;

/**
 * A scripted race: splits a tile after a merger has asked for it, and before its holder serves the request. Jobs
 * otherwise end too soon for that to happen by chance.
 */
record Overtaking(Cluster cluster, Reshaper reshaper) {
    private static final Duration TO_ASK = Duration.ofSeconds(1);
    private static final Duration TO_SWITCH_AND_SWEEP = Duration.ofSeconds(8);

    void during(Runnable job) {
        List<Tile> asked = new ArrayList<>();
        Runnable untap = cluster.sockets().tap((_, _, _, message) -> {
            if (message instanceof ScanRequest request) {
                request.getTilesList().forEach(tile -> asked.add(ModelWire.decode(tile)));
            }
        });
        Runnable release = cluster.sockets().hold("Scan");
        try (TaskGroup taskGroup = new TaskGroup(1)) {
            taskGroup.start(job);
            InterruptibleWaits.sleep(TO_ASK);
            List<Tile> chosen = cluster.world().dice().shuffled(asked).stream()
                    .filter(tile -> !tile.isTimeless())
                    .map(cluster.log().view().tileMap()::around)
                    .limit(1)
                    .toList();
            for (Tile tile : chosen) {
                reshaper.split(tile);
                InterruptibleWaits.sleep(TO_SWITCH_AND_SWEEP);
            }
            release.run();
            taskGroup.awaitAll();
            if (chosen.stream().anyMatch(tile -> asked.stream().anyMatch(part -> isPartOf(tile, part)))) {
                cluster.world().count("job went on with the leaves of a tile");
            }
        }
        untap.run();
    }

    private static boolean isPartOf(Tile tile, Tile part) {
        return tile.contains(part) && !tile.equals(part);
    }
}
