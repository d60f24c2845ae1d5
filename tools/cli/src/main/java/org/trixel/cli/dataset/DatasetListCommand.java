package org.trixel.cli.dataset;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.command.SnapshotOption;
import org.trixel.cli.terminal.HumanFormat;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code trixel dataset list}. Of a dataset that the user may not read, it shows only the name and the owner. */
@Command(name = "list", description = "Lists the datasets.")
final class DatasetListCommand extends ClientCommand {
    record Unreadable(String name, String owner, boolean restricted) {}

    @Mixin
    SnapshotOption snapshot;

    @Override
    public void run() {
        SortedMap<String, Record> views = new TreeMap<>();
        SortedMap<String, List<String>> rows = new TreeMap<>();
        request("Asking the catalog", (client, _) -> {
                    client.unreadableDatasets().forEach((name, owner) -> {
                        views.put(name, new Unreadable(name, owner, true));
                        rows.put(name, List.of(name, "restricted by " + owner, "", "", "", ""));
                    });
                    return client.survey(Optional.empty(), snapshot.get());
                })
                .stream()
                .map(DatasetView::of)
                .forEach(view -> {
                    views.put(view.name(), view);
                    rows.put(view.name(), view.row());
                });
        terminal()
                .answer(
                        Map.of("datasets", views.values()),
                        () -> HumanFormat.list("datasets", DatasetView.HEADINGS, rows.values().stream()));
    }
}
