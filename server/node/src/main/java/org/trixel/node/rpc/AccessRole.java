package org.trixel.node.rpc;

/**
 * The least privilege that a caller needs for an RPC method. A role is named when the method is registered in {@link
 * RpcRoutes}, and {@link AuthInterceptor} enforces it. Each role also admits the callers of the roles after it.
 */
public enum AccessRole {
    /** Anyone who has the federation's access token. */
    CLIENT,
    /** A client that also has the loader's token. */
    BULK_LOADER,
    /** The federation's own nodes. */
    PEER;

    boolean admits(Principal caller) {
        return switch (caller) {
            case Principal.Client _ -> this == CLIENT;
            case Principal.BulkLoader _ -> this == CLIENT || this == BULK_LOADER;
            case Principal.Peer _ -> true;
        };
    }
}
