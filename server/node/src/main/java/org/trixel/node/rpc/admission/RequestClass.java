package org.trixel.node.rpc.admission;

/** The kinds of request that {@link RequestLimits} tells apart. Each route names the kind of its own requests. */
public enum RequestClass {
    PING,
    /** A client's small request. */
    COMMAND,
    /** A client's request that may hold a whole grid's coordinates. */
    LARGE_COMMAND,
    /** A small request that makes a call to every node. */
    SURVEY,
    /** A survey whose replies are long. */
    LARGE_SURVEY,
    /** A small request that has pieces rewritten, and lasts until they are. */
    RESHAPING,
    /** A job's text and regions. */
    JOB,
    /** A slab of an ingest. */
    CELLS,
    /** A parcel that the callee passes on. */
    RELAYED_PARCEL,
    /** A parcel that the callee stores. */
    STORED_PARCEL,
    /** A node's call for repair or the like, which calls for jobs must not keep out. */
    MAINTENANCE,
    /** Any other call of a node. */
    PEER_CALL
}
