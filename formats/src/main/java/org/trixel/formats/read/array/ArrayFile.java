package org.trixel.formats.read.array;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** A file of any format, seen as named arrays with attributes. Nothing here knows what the attributes mean. */
public record ArrayFile(String format, List<FileArray> arrays, Closeable resource) implements Closeable {
    @Override
    public void close() throws IOException {
        resource.close();
    }
}
