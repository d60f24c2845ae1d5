package org.trixel.catalog.state.tables;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.TagRecord;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.VersionTag;

/**
 * Reads the tags, which name versions and keep them. A tagged version is an island behind the {@link VersionHorizon}: only
 * the units that it holds are kept for it, so a tag that stays for years keeps nothing that was ingested later.
 */
public final class TagTable {
    private TagTable() {}

    public static Optional<Long> versionOf(StoreReader store, String name) {
        return recordOf(store, name)
                .filter(TagRecord::hasTag)
                .map(record -> record.getTag().getSnapshot());
    }

    public static Optional<TagRecord> recordOf(StoreReader store, String name) {
        return store.get(CatalogTable.TAGS.key.and(name), TagRecord.parser());
    }

    public static long require(StoreReader store, String name) {
        return versionOf(store, name)
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.UNKNOWN_SNAPSHOT,
                        "'%s' names no snapshot: there is no such tag. 'trixel tag list' shows them.",
                        name));
    }

    /** In order of name. */
    public static List<VersionTag> all(StoreReader store) {
        List<TagRecord> tags = new ArrayList<>();
        store.scan(
                CatalogTable.TAGS.key,
                CatalogTable.TAGS.key.end(),
                (_, row) -> tags.add(KeyValueStore.parse(row, TagRecord.parser())));
        return tags.stream().filter(TagRecord::hasTag).map(TagRecord::getTag).toList();
    }

    public static long tagsOn(StoreReader store, long version) {
        return store.number(CatalogTable.TAGGED_VERSIONS.key.and(version)).orElse(0L);
    }

    /** Whether a version has a tag, or had one when a job that is still kept was confirmed. */
    public static boolean isKept(StoreReader store, long version) {
        return store.get(CatalogTable.TAGGED_VERSIONS.key.and(version)).isPresent();
    }

    /** Whether {@link #isKept} holds of some version from {@code first} on, and before {@code end}. */
    public static boolean keepsAny(StoreReader store, long first, long end) {
        List<Long> found = new ArrayList<>();
        store.scan(
                CatalogTable.TAGGED_VERSIONS.key.and(first),
                CatalogTable.TAGGED_VERSIONS.key.and(end),
                (key, _) -> !found.add(key.numberFromEnd(0)));
        return !found.isEmpty();
    }

    /** All versions of which {@link #isKept} holds. */
    public static NavigableSet<Long> keptVersions(StoreReader store) {
        return versionsIn(store, CatalogTable.TAGGED_VERSIONS);
    }

    /** Likewise, for an entry. One of an earlier format must not be charged for looking. */
    public static NavigableSet<Long> keptVersions(StateTransition transition) {
        return transition.hasUsers() ? keptVersions(transition.store()) : new TreeSet<>();
    }

    /** The versions that have lost their last tag, and that garbage collection has not finished with. */
    public static NavigableSet<Long> untaggedVersions(StoreReader store) {
        return versionsIn(store, CatalogTable.UNTAGGED_VERSIONS);
    }

    private static NavigableSet<Long> versionsIn(StoreReader store, CatalogTable table) {
        NavigableSet<Long> versions = new TreeSet<>();
        store.scan(table.key, table.key.end(), (key, _) -> versions.add(key.numberFromEnd(0)));
        return versions;
    }

    /** The first of some versions that holds a unit, given by its place in a batch, which has since been hidden. */
    public static Optional<Long> firstHolding(NavigableSet<Long> versions, BatchRecord batch, int place) {
        long added = batch.getOriginsCount() > 0 ? batch.getOrigins(place).getVersion() : batch.getVersion();
        return Optional.ofNullable(versions.ceiling(added)).filter(version -> version < batch.getHiddenAt(place));
    }

    /** Whether any version from the horizon on, or one of some before it, holds a unit. */
    public static boolean isNeeded(long horizon, NavigableSet<Long> versions, BatchRecord batch, int place) {
        long hiddenAt = batch.getHiddenAt(place);
        return hiddenAt == 0
                || hiddenAt > horizon
                || firstHolding(versions, batch, place).isPresent();
    }
}
