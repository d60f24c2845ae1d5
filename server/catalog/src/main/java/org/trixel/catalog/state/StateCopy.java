package org.trixel.catalog.state;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.MemberRegistry;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.MemberRegistryRecord;
import org.trixel.catalog.v1.StatePage;
import org.trixel.model.federation.Federation;

/**
 * A state transfer in progress: a peer's whole store, received file by file. The files are gathered beside this node's
 * store and checked before {@link CatalogReplica#install} swaps them in, so a transfer that breaks off changes nothing.
 * For one thread.
 */
public final class StateCopy implements AutoCloseable {
    private final KeyValueStore.Replacement replacement;

    private Optional<byte[]> members = Optional.empty();

    StateCopy(KeyValueStore store) {
        this.replacement = store.beginReplacement();
    }

    static void export(KeyValueStore store, Consumer<StatePage> pages) throws IOException {
        store.export((file, part) -> pages.accept(StatePage.newBuilder()
                .setFile(file)
                .setPart(UnsafeByteOperations.unsafeWrap(part))
                .build()));
    }

    public void add(StatePage page) throws IOException {
        replacement.append(page.getFile(), page.getPart().toByteArray());
    }

    /** Checks the whole copy, and returns its head. */
    public Head finish() throws IOException {
        List<Optional<byte[]>> rows = replacement.finish(CatalogTable.HEAD.key, CatalogTable.MEMBERS.key);
        members = rows.getLast();
        Head head = Head.parseFrom(rows.getFirst().orElseThrow(() -> new IOException("The copied state is empty")));
        StateFormat.check(head);
        return head;
    }

    /** The members that a finished copy has. */
    public Federation federation(Federation initialMembers) {
        return members.map(row -> MemberRegistry.decode(
                                KeyValueStore.parse(row, MemberRegistryRecord.parser()),
                                initialMembers.tilings().base())
                        .federation())
                .orElse(initialMembers);
    }

    void install() {
        replacement.install();
    }

    @Override
    public void close() throws IOException {
        replacement.close();
    }
}
