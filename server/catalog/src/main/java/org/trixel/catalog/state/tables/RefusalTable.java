package org.trixel.catalog.state.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.UUID;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Command;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Remembers that a create was refused because its dataset existed, or a drop or a delete because its dataset did not,
 * so that a repeat is refused alike. Such a request may enter the log again at any time, and must not then take effect
 * on a dataset that has been created or dropped meanwhile.
 */
public final class RefusalTable {
    private RefusalTable() {}

    public static void checkNotRefusedBefore(KeyValueStore store, Command command) {
        keyOf(command).flatMap(store::get).ifPresent(message -> {
            throw new TrixelException(codeOf(command), "%s", new String(message, UTF_8));
        });
    }

    /** The only write that a refused command makes: the record of its refusal, if that is of a kind to remember. */
    public static PendingWrites record(Command command, TrixelException refusal) {
        PendingWrites pendingWrites = new PendingWrites();
        keyOf(command)
                .filter(_ -> refusal.code() == codeOf(command))
                .ifPresent(key -> pendingWrites.put(
                        key, String.valueOf(refusal.getMessage()).getBytes(UTF_8)));
        return pendingWrites;
    }

    /** Keeps why a bulk ingest's commit was last refused, for its committer: that can be many entries after it began. */
    public static void recordCommitOf(PendingWrites pendingWrites, UUID ingest, TrixelException refusal) {
        pendingWrites.put(keyOf(ingest), (refusal.code() + " " + refusal.getMessage()).getBytes(UTF_8));
    }

    public static Optional<TrixelException> ofCommit(StoreReader store, UUID ingest) {
        return store.get(keyOf(ingest))
                .map(row -> new String(row, UTF_8).split(" ", 2))
                .map(parts -> new TrixelException(ErrorCode.valueOf(parts[0]), "%s", parts[1]));
    }

    public static StoreKey keyOf(UUID bulkIngest) {
        return CatalogTable.REFUSALS.key.and(bulkIngest.toString());
    }

    private static ErrorCode codeOf(Command command) {
        return command.hasCreate() ? ErrorCode.DATASET_EXISTS : ErrorCode.UNKNOWN_DATASET;
    }

    private static Optional<StoreKey> keyOf(Command command) {
        return switch (command.getKindCase()) {
            case CREATE ->
                key(
                        command.getCreate().getDataset().getName(),
                        command.getCreate().getRequest());
            case DROP -> key(command.getDrop().getName(), command.getDrop().getRequest());
            case DELETE ->
                key(command.getDelete().getDataset(), command.getDelete().getId());
            default -> Optional.empty();
        };
    }

    private static Optional<StoreKey> key(String dataset, String request) {
        return Optional.of(CatalogTable.REFUSALS.key.and(request + " " + dataset));
    }
}
