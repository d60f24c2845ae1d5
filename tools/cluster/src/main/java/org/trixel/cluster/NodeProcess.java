package org.trixel.cluster;

import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.membership.RestartNeeded;
import org.trixel.catalog.peer.FormerMember;
import org.trixel.http.HttpPort;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.Node;
import org.trixel.node.process.Logging;

/**
 * The entry point of a node's process: it starts one {@link Node} and its {@link HttpPort} from a configuration file, and
 * closes them on SIGTERM or Ctrl-C. {@code trixel node} runs it in the foreground, and a local cluster starts one JVM
 * with it for each node.
 */
public final class NodeProcess {
    /** Tells a local cluster that the node has left the federation. */
    static final int STATUS_AFTER_LEAVING = 4;

    private NodeProcess() {}

    /** Returns when the node stops. A signal that ends the JVM closes it in good order. */
    public static void run(Path config) {
        try {
            Node node = Node.start(config);
            Thread hook = new Thread(() -> stop(node), "stop");
            Runtime.getRuntime().addShutdownHook(hook);
            try (var _ = new HttpPort(node.access())) {
                node.awaitStop();
            } catch (TrixelException e) {
                if (!(e.getCause() instanceof RestartNeeded)) {
                    throw e;
                }
                Runtime.getRuntime().removeShutdownHook(hook);
                node.close();
                run(config);
            }
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.IO_FAILURE, "The node cannot start: %s", e).causedBy(e);
        }
    }

    /** All work under way now fails, in the libraries too. That is no news, and would bury the lines before it. */
    private static void stop(Node node) {
        LoggerFactory.getLogger(NodeProcess.class).info("The node is stopping.");
        node.handOver();
        Logging.end();
        node.close();
    }

    static void main(String[] arguments) {
        Logging.forServer();
        try {
            run(Path.of(arguments[0]));
        } catch (RuntimeException | Error e) {
            if (e instanceof TrixelException refusal && refusal.code().isRefusal()) {
                System.err.println(refusal.getMessage());
            } else {
                e.printStackTrace();
            }
            // Threads that a failed start left behind would keep the process alive, and seemingly well.
            System.exit(e.getCause() instanceof FormerMember ? STATUS_AFTER_LEAVING : 1);
        }
    }
}
