package org.trixel.node.ingest;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.protocol.v1.IngestRequest;

/** Shuts out the clients whose readers of files are known to misread, once the upgrade is final. */
public final class EarlierReaders {
    private EarlierReaders() {}

    /** For a request that was made from a file or an array. */
    public static void check(IngestRequest.Reader reader, int format) {
        if (reader == IngestRequest.Reader.UNSTATED && Feature.PRESENT_READERS.isIn(format)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Clients before release 0.5.0 misread some files and arrays, so nothing was changed. Upgrade the"
                            + " client. A program with a reader of its own sets 'reader' to CHECKED in its request.");
        }
    }
}
