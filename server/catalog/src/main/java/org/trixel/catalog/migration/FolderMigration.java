package org.trixel.catalog.migration;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.store.DurableFile;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.RocksStore;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.IdentityRecord;
import org.trixel.catalog.v1.Registration;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.file.FileStatus;

/**
 * Converts a node's data folder from catalog format 2 or 5 to 6. The state takes its new format in one atomic write, and
 * whatever comes before that is of no concern to the earlier release. The identity is converted last, so a start after a
 * crash does what is left.
 */
public final class FolderMigration {
    private static final Logger LOG = LoggerFactory.getLogger(FolderMigration.class);

    private FolderMigration() {}

    /** Does nothing to an empty folder, or to one of format 6 or later. */
    public static void run(Path dataFolder, String node) throws IOException {
        Path state = dataFolder.resolve("catalog/state");
        DurableFile identityFile = new DurableFile(state.resolveSibling("identity"));
        Optional<IdentityRecord> identity = identityFile.read(IdentityRecord.parser());
        // Format 6 was the first to name the node.
        if (identity.isPresent() ? !identity.get().getNode().isEmpty() : !FileStatus.exists(state)) {
            return;
        }
        try (KeyValueStore store = new RocksStore(state)) {
            migrate(store);
            // Chunks of results are computed again, since releases cut a result in different ways.
            Path chunks = dataFolder.resolve("results");
            if (FileStatus.exists(chunks)) {
                MoreFiles.deleteRecursively(chunks, RecursiveDeleteOption.ALLOW_INSECURE);
            }
            identity.ifPresent(record ->
                    identityFile.write(converted(record, ownersOfDisks(store).getOrDefault(record.getDisk(), node))));
        } catch (StoreFailure e) {
            throw new TrixelException(
                            ErrorCode.IO_FAILURE,
                            "Node %s cannot use %s: %s. See that the disk is sound, and that no other node runs there.",
                            node,
                            state,
                            e.getMessage())
                    .causedBy(e);
        }
    }

    static void migrate(KeyValueStore store) {
        Optional<Head> stored = store.get(CatalogTable.HEAD.key, Head.parser());
        if (stored.filter(head -> head.getFormat() == 2 || head.getFormat() == 5)
                .isEmpty()) {
            stored.ifPresent(StateFormat::check);
        } else {
            LOG.warn(
                    "Converting the catalog from format {} to 6. Earlier releases cannot read that.",
                    stored.get().getFormat());
            Head.Builder head = stored.get().toBuilder();
            PendingWrites last = new PendingWrites();
            if (head.getFormat() == 2) {
                Format2.convert(store, head, last);
            }
            Format5.convert(store, head.getVersion());
            last.put(CatalogTable.HEAD.key, head.setFormat(6).build());
            store.write(last);
        }
        store.sync();
    }

    private static IdentityRecord converted(IdentityRecord identity, String owner) {
        IdentityRecord.Builder next = identity.toBuilder().setNode(owner).setFormat(6);
        if (identity.hasBootstrap()) {
            next.getBootstrapBuilder().setFormat(EarlierLog.FORMAT);
        }
        return next.build();
    }

    private static Map<String, String> ownersOfDisks(KeyValueStore store) {
        Map<String, String> owners = new HashMap<>();
        Rows.forEach(store, CatalogTable.DISKS, (_, row) -> {
            Registration start = KeyValueStore.parse(row, Registration.parser());
            owners.put(start.getDisk(), start.getNode());
        });
        return owners;
    }
}
