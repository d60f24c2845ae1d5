package org.trixel.catalog.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.RightsTable;
import org.trixel.catalog.state.tables.UserTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.v1.Command;
import org.trixel.model.federation.Feature;
import org.trixel.protocol.v1.AuditEvent;
import org.trixel.protocol.v1.RightsChange;
import org.trixel.protocol.v1.UserChange;

/**
 * The catalog's users, their rights to datasets, and the audit. Reads may be behind the log. Writes behave as those of
 * {@code Catalog} do, and need an {@link Authorship}. Thread-safe.
 */
public final class AccessRegistry {
    private static final int EVENTS_A_PAGE = 10_000;

    private final KeyValueStore store;
    private final StateView view;
    private final CommandLog log;

    AccessRegistry(KeyValueStore store, StateView view, CommandLog log) {
        this.store = store;
        this.view = view;
        this.log = log;
    }

    public UserTable users() {
        return view.users();
    }

    public RightsTable rights() {
        return new RightsTable(store);
    }

    /** The index of the latest entry that changed a user, changed a right or cancelled a job. */
    public long changedAt() {
        return Math.max(view.head().getAccessChangedAt(), view.head().getUsersChangedAt());
    }

    /** The next page of the audit, oldest first. */
    public List<AuditEvent> eventsAfter(long number) {
        List<AuditEvent> page = new ArrayList<>();
        store.scan(CatalogTable.AUDIT.key.and(number).end(), CatalogTable.AUDIT.key.end(), (_, row) -> {
            page.add(KeyValueStore.parse(row, AuditEvent.parser()));
            return page.size() < EVENTS_A_PAGE;
        });
        return page;
    }

    /** Returns the index of the entry that added the user's token. */
    public long change(UserChange change, Duration timeout) {
        return log.write(Command.newBuilder().setChangeUser(change).build(), timeout);
    }

    public void change(RightsChange change, Duration timeout) {
        log.write(Command.newBuilder().setChangeRights(change).build(), timeout);
    }

    /** Enters in the audit a change that no command of its author has made, such as a recovery. Once for each id. */
    public void note(String request, Duration timeout) {
        if (Feature.USERS.isIn(view.format())) {
            log.write(Command.newBuilder().setNote(request).build(), timeout);
        }
    }
}
