package org.trixel.model.error;

/**
 * Why a request failed. The names are stable: they cross the wire, and scripts read them from {@code --json}. Each code
 * has an {@link ErrorKind}, which says whose problem it is.
 */
public enum ErrorCode {
    BAD_ARGUMENT(ErrorKind.BAD_INPUT),
    BAD_FILE(ErrorKind.BAD_INPUT),
    BAD_JOB(ErrorKind.BAD_INPUT),
    BAD_TOKEN(ErrorKind.UNAUTHENTICATED),
    /** The token is good, but its user lacks a right. */
    FORBIDDEN(ErrorKind.REFUSED),
    /** A holder was sent a piece that differs from the one that has its key, or whose ingest has committed. */
    BAD_PIECE(ErrorKind.BAD_INPUT),
    UNKNOWN_DATASET(ErrorKind.NOT_FOUND),
    UNKNOWN_JOB(ErrorKind.NOT_FOUND),
    /** Its user cancelled the job, for good. */
    JOB_CANCELLED(ErrorKind.NOT_FOUND),
    UNKNOWN_SNAPSHOT(ErrorKind.NOT_FOUND),
    /** The version is no longer kept, or is older than a dataset that was dropped and created again. */
    EXPIRED_SNAPSHOT(ErrorKind.NOT_FOUND),
    DATASET_EXISTS(ErrorKind.REFUSED),
    /** A file's variables, units, grid or geometry differ from its dataset's. */
    SCHEMA_MISMATCH(ErrorKind.REFUSED),
    HALO_TOO_NARROW(ErrorKind.REFUSED),
    LIMIT_EXCEEDED(ErrorKind.REFUSED),
    /** No node that holds some needed cells answered in time. */
    DATA_UNAVAILABLE(ErrorKind.UNAVAILABLE),
    /** The catalog did not answer in time. A write that was under way has happened wholly or not at all. */
    CATALOG_UNAVAILABLE(ErrorKind.UNAVAILABLE),
    /** Too few nodes are up to make the copies that an acknowledgement promises. */
    TOO_FEW_COPIES(ErrorKind.UNAVAILABLE),
    /** A node has no room for more pieces, though others may; or the voters have none for the catalog to grow in. */
    DISK_FULL(ErrorKind.UNAVAILABLE),
    NODE_UNREACHABLE(ErrorKind.UNAVAILABLE),
    /** Too many jobs, calls or bytes are waiting at a node. Another may have room. */
    OVERLOADED(ErrorKind.UNAVAILABLE),
    /**
     * The units that a write would replace or remove have changed since the version that its client saw. Nothing was
     * done.
     */
    WRITE_CONFLICT(ErrorKind.UNAVAILABLE),
    /** The catalog refused a commit since its halo, receipts or lease are out of date. A new attempt may succeed. */
    STALE_INGEST(ErrorKind.ABORTED),
    /** The tile map has changed since a change to it was planned. */
    STALE_MAP(ErrorKind.ABORTED),
    /** Another request cancelled or replaced the widening of a halo before it was finished. */
    WIDENING_CANCELLED(ErrorKind.ABORTED),
    CORRUPT_DATA(ErrorKind.INTERNAL),
    IO_FAILURE(ErrorKind.INTERNAL),
    CANCELLED(ErrorKind.ABORTED),
    INTERNAL(ErrorKind.INTERNAL);

    private final ErrorKind kind;

    ErrorCode(ErrorKind kind) {
        this.kind = kind;
    }

    public ErrorKind kind() {
        return kind;
    }

    /** Whether the caller lacks a right, or a good token. */
    public boolean isDenial() {
        return this == BAD_TOKEN || this == FORBIDDEN;
    }

    /** Whether the request itself is at fault, so that every node would refuse it alike. */
    public boolean isRefusal() {
        return kind.isRefusal();
    }
}
