package org.trixel.cli.tiles;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.Durations;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.MapReply;
import org.trixel.protocol.v1.NodeLoadReport;
import org.trixel.protocol.v1.SplitSettingsProto;
import org.trixel.protocol.v1.SplitShapeProto;

/**
 * The answer of {@code trixel map}: some leaves of the tile map, and each node's share. The components' names are the
 * keys of the JSON answer; {@code map.proto} explains them.
 */
record MapView(
        long index,
        int tileLevel,
        String bucket,
        long splits,
        int pendingSplits,
        int pendingMoves,
        Settings splitting,
        List<Leaf> tiles,
        boolean hasMoreTiles,
        List<Node> nodes) {

    record Settings(boolean on, long floorBytes, String floorLoad, String interval) {
        static Settings of(SplitSettingsProto settings) {
            return new Settings(
                    settings.getOn(),
                    settings.getFloorBytes(),
                    Durations.format(settings.getFloorLoadMillis()),
                    Durations.format(settings.getIntervalMillis()));
        }

        String describe() {
            return "%s, with floors of %s and a load of %s, and an interval of %s"
                    .formatted(on ? "on" : "off", HumanFormat.bytes(floorBytes), floorLoad, interval);
        }
    }

    record SplitShape(int levels, int parts) {
        static SplitShape of(SplitShapeProto shape) {
            return new SplitShape(shape.getLevels(), shape.getParts());
        }
    }

    record Leaf(
            long trixel,
            int level,
            String start,
            String end,
            int slot,
            List<String> holders,
            long bytes,
            double load,
            @Nullable SplitShape pendingSplit,
            List<String> movingTo) {
        static final List<String> HEADINGS =
                List.of("TRIXEL", "LEVEL", "START", "END", "BYTES", "LOAD", "SLOT", "HOLDERS", "PENDING");

        static Leaf of(MapReply.Leaf leaf) {
            Tile tile = ModelWire.decode(leaf.getReport().getTile());
            return new Leaf(
                    tile.trixel().id(),
                    tile.trixel().level(),
                    tile.isTimeless()
                            ? ""
                            : Calendar.STANDARD.format(tile.period().start()),
                    tile.isTimeless()
                            ? ""
                            : Calendar.STANDARD.format(tile.period().end()),
                    leaf.getSlot(),
                    leaf.getHoldersList(),
                    leaf.getReport().getBytes(),
                    leaf.getReport().getLoad(),
                    leaf.hasPendingSplit() ? SplitShape.of(leaf.getPendingSplit()) : null,
                    leaf.getMovingToList());
        }

        List<String> cells() {
            String split =
                    pendingSplit == null ? "" : "split in " + (pendingSplit.parts() << 2 * pendingSplit.levels());
            String move = movingTo.isEmpty() ? "" : " move to " + String.join(",", movingTo);
            return List.of(
                    String.valueOf(trixel),
                    String.valueOf(level),
                    start,
                    end,
                    HumanFormat.bytes(bytes),
                    seconds(load),
                    String.valueOf(slot),
                    String.join(",", holders),
                    (split + move).strip());
        }
    }

    record Node(
            String name,
            String site,
            boolean up,
            long tiles,
            long bytes,
            double load,
            long arrivingBytes,
            long bytesStored,
            double scanSeconds) {
        static final List<String> HEADINGS = List.of("NODE", "SITE", "TILES", "BYTES", "LOAD", "ARRIVING");

        static Node of(MapReply.Node node) {
            NodeLoadReport report = node.getReport();
            return new Node(
                    node.getName(),
                    node.getSite(),
                    node.hasReport(),
                    report.getTiles(),
                    report.getBytes(),
                    report.getLoad(),
                    report.getArrivingBytes(),
                    report.getBytesStored(),
                    report.getScanSeconds());
        }

        List<String> cells() {
            String arriving = arrivingBytes == 0 ? "" : HumanFormat.bytes(arrivingBytes);
            return up
                    ? List.of(name, site, HumanFormat.count(tiles), HumanFormat.bytes(bytes), seconds(load), arriving)
                    : List.of(name, site, "DOWN", "", "", "");
        }
    }

    static MapView of(MapReply map) {
        return new MapView(
                map.getIndex(),
                map.getTileLevel(),
                Durations.format(map.getBucketMillis()),
                map.getSplits(),
                map.getPendingSplits(),
                map.getPendingMoves(),
                Settings.of(map.getSplitting()),
                map.getLeavesList().stream().map(Leaf::of).toList(),
                map.getHasMoreLeaves(),
                map.getNodesList().stream().map(Node::of).toList());
    }

    String describe() {
        String listed = tiles.isEmpty()
                ? "No such tile holds data. With --time, empty ones are listed too."
                : table(Leaf.HEADINGS, tiles.stream().map(Leaf::cells));
        String pending =
                HumanFormat.count(pendingSplits, "split") + ", " + HumanFormat.count(pendingMoves, "slot move");
        return String.join(
                "\n\n",
                listed + (hasMoreTiles ? "\nThere are more: see --limit." : ""),
                table(Node.HEADINGS, nodes.stream().map(Node::cells)),
                HumanFormat.table(List.of(
                        List.of(
                                "tiles",
                                "level %d by %s, and %s"
                                        .formatted(tileLevel, bucket, HumanFormat.count(splits, "split"))),
                        List.of("pending", pending),
                        List.of("splitting", splitting.describe()))));
    }

    private static String table(List<String> headings, Stream<List<String>> rows) {
        return HumanFormat.table(Stream.concat(Stream.of(headings), rows).toList());
    }

    private static String seconds(double load) {
        return String.format(Locale.ROOT, "%.2f s", load);
    }
}
