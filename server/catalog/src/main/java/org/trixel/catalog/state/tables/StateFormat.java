package org.trixel.catalog.state.tables;

import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Head;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;

/**
 * The federation's format: one number, kept in the catalog, that fixes which log entries and stored formats are in use,
 * and what each entry does. A release runs a range of formats, so that it can work beside an earlier one, and only
 * {@code trixel upgrade finalize} raises the number. A node refuses a store, or a peer's copy, outside its range: if it
 * misread the state, it could take live pieces for released ones and remove them.
 */
public final class StateFormat {
    /** The first that this release runs. Earlier ones are migrated before the node starts. */
    public static final int OLDEST = 6;

    /** The newest format of the oldest release that may run beside this one. */
    public static final int KNOWN_TO_ALL = 8;

    /**
     * That of a new federation. It rises, once in a release, with any change to {@link CatalogTable}, to the stored
     * messages or to the rows that an entry writes.
     */
    public static final int NEWEST = Feature.NEWEST_FORMAT;

    /** A bootstrap record without a format has this one. */
    private static final int FIRST_RECORDED = 6;

    private StateFormat() {}

    /** The format in which a catalog's log begins. */
    public static int atFounding(Bootstrap bootstrap) {
        return Math.max(FIRST_RECORDED, bootstrap.getFormat());
    }

    public static void check(Head head) {
        check(head.getFormat());
    }

    public static void check(int format) {
        if (format < OLDEST || format > NEWEST) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The catalog's state has format %d, but this Trixel reads formats %d to %d. Run the release that wrote it.",
                    format,
                    OLDEST,
                    NEWEST);
        }
    }

    /** @param feature the subject of the refusal's sentence, such as "Adding a user" */
    public static void require(int needed, int inForce, String feature) {
        if (inForce < needed) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "%s needs format %d, and the federation still has format %d. Once every node runs the new release, an"
                            + " operator must run 'trixel upgrade finalize'.",
                    feature,
                    needed,
                    inForce);
        }
    }
}
