package org.trixel.catalog.state.commands;

import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.TagTable;
import org.trixel.catalog.state.tables.VersionHorizon;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.TagRecord;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Applies the commands that add and remove tags. {@link GarbageCollection} frees what a removed tag has kept. */
final class TagCommands {
    private static final int MAX_TAGS = 10_000;

    private TagCommands() {}

    /** Returns the tag's version. */
    static long change(StateTransition transition, Command.ChangeTag change) {
        return RequestIds.once(transition, change.getRequest(), () -> {
            long version = change.getRemove() ? remove(transition, change.getName()) : add(transition, change);
            if (TagTable.recordOf(transition.store(), change.getName())
                    .filter(last -> last.getChangedAt() > change.getSeenIndex())
                    .isPresent()) {
                throw new TrixelException(
                        ErrorCode.WRITE_CONFLICT,
                        "Tag '%s' was changed meanwhile. Repeat the command if need be.",
                        change.getName());
            }
            TagRecord.Builder record =
                    TagRecord.newBuilder().setChangedAt(transition.head().getIndex());
            if (!change.getRemove()) {
                record.getTagBuilder().setName(change.getName()).setSnapshot(version);
            }
            transition.pendingWrites().put(CatalogTable.TAGS.key.and(change.getName()), record.build());
            return version;
        });
    }

    private static long add(StateTransition transition, Command.ChangeTag change) {
        StoreReader store = transition.store();
        String name = change.getName();
        if (!DatasetId.isName(name)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'%s' cannot name a tag. Use up to 128 ASCII letters, digits and underscores, and do not begin with a digit.",
                    name);
        }
        TagTable.versionOf(store, name).ifPresent(version -> {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Tag '%s' names version %d already, and a tag never moves. Choose another name.",
                    name,
                    version);
        });
        if (TagTable.all(store).size() + TagTable.untaggedVersions(store).size() >= MAX_TAGS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED, "A federation can have %,d tags. Remove some.", MAX_TAGS);
        }
        long version =
                change.hasVersion() ? change.getVersion() : transition.head().getVersion();
        VersionHorizon.checkOffered(store, transition.head(), version);
        PendingWrites writes = transition.pendingWrites();

        writes.put(CatalogTable.TAGGED_VERSIONS.key.and(version), TagTable.tagsOn(store, version) + 1);
        writes.remove(CatalogTable.UNTAGGED_VERSIONS.key.and(version));
        return version;
    }

    private static long remove(StateTransition transition, String name) {
        long version = TagTable.require(transition.store(), name);
        long left = TagTable.tagsOn(transition.store(), version) - 1;
        PendingWrites writes = transition.pendingWrites();
        writes.remove(CatalogTable.TAGS.key.and(name));
        writes.put(CatalogTable.TAGGED_VERSIONS.key.and(version), left);
        if (left == 0) {
            writes.put(CatalogTable.UNTAGGED_VERSIONS.key.and(version), new byte[0]);
        }
        return version;
    }
}
