package org.trixel.model.error;

/**
 * Says whose problem an {@link ErrorCode} is, and so whether trying again can help. Each front end derives its own
 * status from the kind, never from the code: the command line an exit status, and gRPC a status code.
 */
public enum ErrorKind {
    /** The request, or a file or job that it carries, is malformed. */
    BAD_INPUT,
    /** The caller's token is missing or wrong. */
    UNAUTHENTICATED,
    /** The request names a dataset, job or version that does not exist, or no longer does. */
    NOT_FOUND,
    /** The request is well formed, but does not fit the dataset or the federation's limits. */
    REFUSED,
    /** Needed data, the catalog or enough capacity could not be had in time. The same request may succeed later. */
    UNAVAILABLE,
    /** The work was cancelled, or overtaken by a concurrent change. It has to be started again from the beginning. */
    ABORTED,
    /** A bug, corrupt data, or a failure of the machine. */
    INTERNAL;

    /** Whether the request itself is at fault, so that every node would refuse it alike and a retry is pointless. */
    public boolean isRefusal() {
        return switch (this) {
            case BAD_INPUT, UNAUTHENTICATED, NOT_FOUND, REFUSED -> true;
            case UNAVAILABLE, ABORTED, INTERNAL -> false;
        };
    }
}
