package org.trixel.node;

import java.io.IOException;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** One running node. */
public final class Node implements AutoCloseable {
    private Node() {}

    /** Returns once the node listens; it joins the catalog in the background. */
    public static Node start(NodeConfig config) throws IOException {
        throw new TrixelException(ErrorCode.INTERNAL, "The node is not assembled yet.");
    }

    /** Blocks until the node has stopped. */
    public void awaitStop() {}

    @Override
    public void close() {}
}
