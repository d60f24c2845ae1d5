package org.trixel.formats.write;

import java.io.Closeable;
import java.io.IOException;

/** Writes the groups of a {@link ResultTable} in one format. They come in row-major order, each once. */
interface TableWriter extends Closeable {
    /** Takes {@code values[entry][group]}, for the groups from {@code from} on. It does not keep the arrays. */
    void append(double[][] values, int from) throws IOException;

    /** Called after the last group. */
    void finish() throws IOException;
}
