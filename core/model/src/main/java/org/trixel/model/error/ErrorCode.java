package org.trixel.model.error;

/** Why a request failed. The names are stable: they cross the wire, and scripts read them from {@code --json}. */
public enum ErrorCode {
    BAD_ARGUMENT(2),
    BAD_FILE(2),
    BAD_JOB(2),
    BAD_TOKEN(2),
    /** A loader sent a piece that is malformed, claims what is not so, or differs from one that it sent before. */
    BAD_PIECE(2),
    /** A loader's commit does not match the pieces that nodes verified and stored for it. */
    BAD_MANIFEST(2),
    UNKNOWN_DATASET(2),
    UNKNOWN_JOB(2),
    UNKNOWN_SNAPSHOT(2),
    /** The version is no longer kept, or is older than a dataset that was dropped and created again. */
    EXPIRED_SNAPSHOT(2),
    DATASET_EXISTS(2),
    /** A file's variables, units, grid or geometry differ from its dataset's. */
    SCHEMA_MISMATCH(2),
    HALO_TOO_NARROW(2),
    LIMIT_EXCEEDED(2),
    /** No node that holds some needed cells answered in time. */
    DATA_UNAVAILABLE(3),
    /** The catalog did not answer in time. A write that was under way has happened wholly or not at all. */
    CATALOG_UNAVAILABLE(3),
    /** Too few nodes are up to make the copies that an acknowledgement promises. */
    TOO_FEW_COPIES(3),
    /** A node has no room for more pieces, though others may; or the voters have none for the catalog to grow in. */
    DISK_FULL(3),
    NODE_UNREACHABLE(3),
    /** Too many jobs, calls or bytes are waiting at a node. Another may have room. */
    OVERLOADED(3),
    /** What a write would replace or remove has changed since the version that its client saw. Nothing was done. */
    WRITE_CONFLICT(3),
    /** The catalog refused a commit since its halo, receipts or lease are out of date. A new attempt may succeed. */
    STALE_INGEST(1),
    /** The tile map has changed since a change to it was planned. */
    STALE_MAP(1),
    /** Another request cancelled or replaced the widening of a halo before it was finished. */
    WIDENING_CANCELLED(1),
    CORRUPT_DATA(1),
    IO_FAILURE(1),
    CANCELLED(1),
    INTERNAL(1);

    private final int exitStatus;

    ErrorCode(int exitStatus) {
        this.exitStatus = exitStatus;
    }

    public int exitStatus() {
        return exitStatus;
    }

    /** Whether the request itself is at fault, so that every node would refuse it alike. */
    public boolean isRefusal() {
        return exitStatus == 2;
    }
}
