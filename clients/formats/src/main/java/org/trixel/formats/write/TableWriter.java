package org.trixel.formats.write;

import java.io.Closeable;
import java.io.IOException;
import org.trixel.model.result.ResultTable;

/**
 * Encodes the values of a {@link ResultTable} in one file format. The caller supplies each group exactly once, in
 * row-major order.
 */
interface TableWriter extends Closeable {
    /** Takes {@code values[entry][group]}, for the groups from {@code from} on. It does not keep the arrays. */
    void append(double[][] values, int from) throws IOException;

    /** Called after the last group. */
    void finish() throws IOException;
}
