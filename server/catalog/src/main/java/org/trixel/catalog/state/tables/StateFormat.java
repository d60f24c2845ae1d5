package org.trixel.catalog.state.tables;

import org.trixel.catalog.v1.Head;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The format version of the stored state. A node refuses a store, or a peer's copy, in any other format: if it misread
 * the state, it could take live pieces for released ones and remove them.
 */
public final class StateFormat {
    /**
     * Rises with any change to {@link CatalogTable}, to the stored messages or to what entries do that older code would
     * misread.
     */
    public static final int CURRENT = 6;

    private StateFormat() {}

    public static void check(Head head) {
        check(head.getFormat());
    }

    public static void check(int format) {
        if (format != CURRENT) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The catalog's state has format %d, but this Trixel reads format %d. Run the release that wrote it.",
                    format,
                    CURRENT);
        }
    }
}
