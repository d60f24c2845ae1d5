package org.trixel.catalog.state;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.TagTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.model.user.UserNames;
import org.trixel.protocol.v1.VersionInfo;
import org.trixel.protocol.v1.VersionTag;

/**
 * Lists the versions that can be read, and keeps their tags. Reads may be behind the log. Writes behave as those of
 * {@code Catalog} do. Thread-safe.
 */
public final class VersionRegistry {
    private static final int VERSIONS_A_PAGE = 10_000;

    private final KeyValueStore store;
    private final StateView view;
    private final CommandLog log;

    VersionRegistry(KeyValueStore store, StateView view, CommandLog log) {
        this.store = store;
        this.view = view;
        this.log = log;
    }

    /** The next page of the versions that a change made, and that a new job may ask for. Oldest first. */
    public List<VersionInfo> readableAfter(long version) {
        Head head = view.head();
        long oldest = head.getExpiry().getOldestVersion();
        SortedSet<Long> page = tags().stream()
                .map(VersionTag::getSnapshot)
                .filter(tagged -> version < tagged && 0 < tagged && tagged < oldest)
                .collect(Collectors.toCollection(TreeSet::new));
        if (version < head.getVersion()) {
            StoreKey made = CatalogTable.VERSION_HISTORIES.key;
            store.scan(
                    made.and(Longs.max(1, version + 1, oldest)),
                    made.and(head.getVersion() + 1),
                    (key, _) -> page.add(key.numberFromEnd(0)) && page.size() < VERSIONS_A_PAGE);
        }
        return page.stream().map(this::describe).toList();
    }

    private VersionInfo describe(long version) {
        return store.get(CatalogTable.VERSION_AUTHORS.key.and(version), VersionInfo.parser())
                .orElseGet(() -> VersionInfo.newBuilder()
                        .setVersion(version)
                        .setUser(UserNames.SHARED)
                        .build());
    }

    /** In order of name. */
    public List<VersionTag> tags() {
        return TagTable.all(store);
    }

    /** Refuses an unknown tag with {@code UNKNOWN_SNAPSHOT}. */
    public long tagged(String name) {
        return TagTable.require(store, name);
    }

    /** Returns the tag's version. */
    public long change(Command.ChangeTag change, Duration timeout) {
        return log.write(Command.newBuilder().setChangeTag(change).build(), timeout);
    }
}
