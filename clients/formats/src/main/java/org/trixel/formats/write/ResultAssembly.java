package org.trixel.formats.write;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultDimension;

/**
 * Puts the blocks of a job's result in their places in the output. Blocks arrive in any
 * order, because mergers finish their chunks independently, and may arrive twice after a retry.
 */
interface ResultAssembly extends Closeable {
    void add(ResultBlock block) throws IOException;

    /** Completes the output. */
    void finish() throws IOException;

    /** Starts the output, once its dimensions are known. */
    interface Opener {
        TableWriter open(List<ResultDimension> dimensions) throws IOException;
    }
}
