package org.trixel.client;

import org.trixel.model.error.ErrorCode;

/** The one table from an error to what a client does about it. */
enum Remedy {
    /** Every node would answer alike. */
    NONE,
    /** The node is dead or frozen. */
    REPLACE_NODE,
    /** Another node may have room, or this one later. */
    ANOTHER_NODE,
    /** A node that answers, but cannot reach the others, is likely cut off along with its whole site. */
    ANOTHER_SITE,
    /** The node has waited for the cells already. Only if it is cut off can another do better. */
    ANOTHER_SITE_IF_CUT_OFF,
    /** The request rested on a state that has changed, so that is read again. */
    READ_AGAIN,
    /** The ingest's attempt is void, so its cells are sent again. */
    SEND_AGAIN;

    static Remedy of(ErrorCode code) {
        return switch (code) {
            case NODE_UNREACHABLE -> REPLACE_NODE;
            case OVERLOADED -> ANOTHER_NODE;
            case CATALOG_UNAVAILABLE, TOO_FEW_COPIES, DISK_FULL -> ANOTHER_SITE;
            case DATA_UNAVAILABLE -> ANOTHER_SITE_IF_CUT_OFF;
            case WRITE_CONFLICT -> READ_AGAIN;
            case STALE_INGEST -> SEND_AGAIN;
            default -> NONE;
        };
    }

    boolean isFailover() {
        return this == REPLACE_NODE || this == ANOTHER_NODE || this == ANOTHER_SITE;
    }
}
