package org.trixel.cli.tiles;

import java.util.List;
import java.util.Optional;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.ProgressListener;
import org.trixel.client.TileMapClient;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.MapReply;
import org.trixel.protocol.v1.TileProto;
import org.trixel.protocol.v1.TileSelectionProto;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code trixel split}: splits the selected tiles by hand, in space, in time or in both, and waits until the tile map
 * has switched to their children.
 */
@Command(
        name = "split",
        sortOptions = false,
        description = {
            "Splits the tiles of a place and a time, for all datasets, and for good.",
            "Returns when jobs and ingests use the new tiles."
        })
public final class SplitCommand extends ClientCommand {
    private static final int MAX_TILES = 1000;

    @Mixin
    SelectionOptions tiles;

    @Option(
            names = "--levels",
            paramLabel = "N",
            description = "In space, into 4^N trixels (default: 1, or 0 with --parts).")
    Optional<Integer> levels = Optional.empty();

    @Option(names = "--parts", paramLabel = "N", description = "In time, into N equal periods.")
    Optional<Integer> parts = Optional.empty();

    /** @param split the tiles as they were before */
    record Done(List<MapView.Leaf> split, int levels, int parts) {
        String describe() {
            return "Split %s into %s and %s%s."
                    .formatted(
                            HumanFormat.count(split.size(), "tile"),
                            HumanFormat.count(1L << 2 * levels, "trixel"),
                            HumanFormat.count(parts, "period"),
                            split.size() == 1 ? "" : " each");
        }
    }

    @Override
    public void run() {
        TileSelectionProto given = tiles.selection();
        TileSelectionProto selection =
                given.toBuilder().setSize(given.getSize()).build();
        if (!selection.hasTrixel() || !selection.hasTimes()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Name the tiles by a place (--trixel or --at) and a --time, or --timeless.");
        }
        Done done = request("Splitting", (client, progress) -> split(client.tiles(), selection, progress));
        terminal().answer(done, done::describe);
    }

    /** The tiles are looked up once, so that going on at another node does not split their children too. */
    private Done split(TileMapClient client, TileSelectionProto selection, ProgressListener progress) {
        int finerLevels = levels.orElse(parts.isPresent() ? 0 : 1);
        MapReply map = client.leavesToSplit(selection, MAX_TILES, finerLevels, parts.orElse(1));
        if (map.getHasMoreLeaves()) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "That names over %d tiles. Give a smaller place or a shorter time.",
                    MAX_TILES);
        }
        Done done = new Done(MapView.of(map).tiles(), finerLevels, parts.orElse(1));
        List<TileProto> named = map.getLeavesList().stream()
                .map(leaf -> leaf.getReport().getTile())
                .toList();
        client.split(named, done.levels(), done.parts(), progress);
        return done;
    }
}
