package org.trixel.cli.access;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.cli.command.ClientCommand;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.model.result.SnapshotName;
import org.trixel.protocol.v1.VersionTag;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trixel tag}: names versions, and keeps them whatever the retention. */
@Command(
        name = "tag",
        description = "Names versions and keeps them, so that an analysis can be run again.",
        subcommands = {TagCommand.Add.class, TagCommand.Remove.class, TagCommand.ListAll.class})
public final class TagCommand {
    record View(String name, long snapshot) {
        static View of(VersionTag tag) {
            return new View(tag.getName(), tag.getSnapshot());
        }

        List<String> row() {
            return List.of(name, Long.toString(snapshot));
        }
    }

    @Command(name = "add", description = "Tags a version, and keeps it until the tag is removed. For operators.")
    static final class Add extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "Letters, digits and underscores, as for a dataset.")
        String name;

        @Option(names = "--snapshot", paramLabel = "N", description = "The version (default: the newest).")
        Optional<String> snapshot = Optional.empty();

        @Override
        public void run() {
            View tag = View.of(request(
                    "Tagging", (client, _) -> client.versions().addTag(name, snapshot.map(SnapshotName::parse))));
            terminal().answer(tag, () -> "Tag %s names version %d.".formatted(name, tag.snapshot()));
        }
    }

    @Command(name = "remove", description = "Removes a tag. Its version then expires like any other. For operators.")
    static final class Remove extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "The tag.")
        String name;

        @Override
        public void run() {
            View tag = View.of(
                    request("Removing the tag", (client, _) -> client.versions().removeTag(name)));
            terminal().answer(tag, () -> "Removed tag %s of version %d.".formatted(name, tag.snapshot()));
        }
    }

    @Command(name = "list", description = "Lists the tags.")
    static final class ListAll extends ClientCommand {
        @Override
        public void run() {
            List<View> tags = request(
                            "Asking the catalog",
                            (client, _) -> client.versions().tags())
                    .stream()
                    .map(View::of)
                    .toList();
            terminal()
                    .answer(
                            Map.of("tags", tags),
                            () -> HumanFormat.list(
                                    "tags",
                                    List.of("NAME", "SNAPSHOT"),
                                    tags.stream().map(View::row)));
        }
    }
}
