package org.trixel.cli.tiles;

import org.trixel.cli.command.ClientCommand;
import org.trixel.protocol.v1.TileSelectionProto;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code trixel map}: shows part of the tile map as a {@link MapView}: the largest and busiest tiles, their holders,
 * and each node's share of bytes and load.
 */
@Command(
        name = "map",
        sortOptions = false,
        description = "Shows the largest and busiest tiles, who holds them, and each node's share.")
public final class MapCommand extends ClientCommand {
    @Mixin
    SelectionOptions tiles;

    @Option(names = "--limit", paramLabel = "N", description = "The most tiles to list (default: 20).")
    int limit = 20;

    @Override
    public void run() {
        TileSelectionProto selection = tiles.selection();
        MapView view = MapView.of(
                request("Asking the nodes", (client, _) -> client.tiles().map(selection, limit)));
        terminal().answer(view, view::describe);
    }
}
