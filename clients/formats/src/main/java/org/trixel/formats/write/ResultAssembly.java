package org.trixel.formats.write;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.trixel.model.result.ResultBlock;

/** Puts blocks that come in any order, and perhaps twice, into the order that a {@link TableWriter} needs. */
interface ResultAssembly extends Closeable {
    void add(ResultBlock block) throws IOException;

    /** Completes the output. */
    void finish() throws IOException;

    /** Starts the output, once its dimensions are known. */
    interface Opener {
        TableWriter open(List<ResultDimension> dimensions) throws IOException;
    }
}
