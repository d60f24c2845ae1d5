package org.trixel.catalog.state;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.trixel.catalog.store.Store;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.StatePage;

/** Another node's whole state, gathered beside the store so that a transfer which breaks off changes nothing. */
public final class StateCopy implements AutoCloseable {
    private static final int PAGE_BYTES = 1 << 20;

    private final Store.Replacement replacement;
    private long index = -1;

    StateCopy(Store store) {
        this.replacement = store.beginReplacement();
    }

    static void export(Store store, Consumer<StatePage> pages) {
        StatePage.Builder page = StatePage.newBuilder();
        AtomicInteger bytes = new AtomicInteger();
        store.scan(Table.HEAD.key, Table.RECENT_ENTRIES.key, (key, value) -> {
            StatePage.Row row = StatePage.Row.newBuilder()
                    .setKey(key.toByteString())
                    .setValue(UnsafeByteOperations.unsafeWrap(value))
                    .build();
            page.addRows(row);
            if (bytes.addAndGet(row.getSerializedSize()) >= PAGE_BYTES) {
                pages.accept(page.build());
                page.clear();
                bytes.set(0);
            }
            return true;
        });
        pages.accept(page.build());
    }

    public void add(StatePage page) throws IOException {
        if (page.getRowsCount() > 0 && page.getRows(0).getKey().equals(Table.HEAD.key.toByteString())) {
            Head head = Head.parseFrom(page.getRows(0).getValue());
            Format.check(head);
            index = head.getIndex();
        }
        page.getRowsList()
                .forEach(row -> replacement.add(
                        row.getKey().toByteArray(), row.getValue().toByteArray()));
    }

    long index() {
        return index;
    }

    void install() {
        replacement.install();
    }

    @Override
    public void close() {
        replacement.close();
    }
}
