package org.trixel.catalog.state;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.trixel.catalog.store.Store;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.StatePage;

/** Another node's whole state, gathered in a file so that a transfer which breaks off changes nothing. */
public final class StateCopy implements AutoCloseable {
    private static final int PAGE_BYTES = 1 << 20;

    private final Path file;
    private final OutputStream output;
    private long index = -1;

    StateCopy(Path file) throws IOException {
        this.file = file;
        this.output = new BufferedOutputStream(Files.newOutputStream(file));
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
        page.writeDelimitedTo(output);
    }

    long index() {
        return index;
    }

    void replace(Store store) throws IOException {
        output.close();
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            store.replaceWith(Iterators.concat(new AbstractIterator<Iterator<StatePage.Row>>() {
                @Override
                protected Iterator<StatePage.Row> computeNext() {
                    try {
                        StatePage page = StatePage.parseDelimitedFrom(input);
                        return page == null ? endOfData() : page.getRowsList().iterator();
                    } catch (IOException e) {
                        throw new StoreFailure(e);
                    }
                }
            }));
        }
    }

    @Override
    public void close() throws IOException {
        output.close();
        Files.deleteIfExists(file);
    }
}
