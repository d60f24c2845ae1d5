package org.trixel.node.rpc.admission;

import io.grpc.MethodDescriptor;
import java.util.Map;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.scheduler.memory.ParentBudget.Role;
import org.trixel.protocol.ParsedSize;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * The table of each RPC method's largest request, and of the {@link RequestPool} that its requests are counted in.
 *
 * <p>A request waits only for requests in later pools (Ingest for Relay, and Relay for Store), so full pools cannot
 * deadlock across nodes. Requests that have crossed a link, and the nodes' calls for jobs and maintenance, which nest
 * more freely, are refused rather than kept waiting. The catalog's calls are in no pool, so nothing here can keep them
 * out.
 */
public final class RequestLimits {
    /** Smaller requests never wait. They are bounded by the number of calls. */
    static final int MIN_COUNTED_BYTES = 32 << 10;

    private static final int MIB = 1 << 20;
    /** A little over the largest command that the catalog takes, whose own refusal says more. */
    private static final int MAX_COMMAND_BYTES = 33 * MIB;

    private static final int HEAP_BYTES_A_CALL = 512 << 10;

    /**
     * @param maxBytes of one message
     * @param minBytes that a message is counted as, for the work that even a small one starts
     */
    public record Limit(int maxBytes, int minBytes, RequestPool pool) {
        /** Whether a message of that size is too small to count. */
        public boolean isFree(long size) {
            return Math.max(size, minBytes) < MIN_COUNTED_BYTES;
        }
    }

    private final long heapBytes;
    private final ParentBudget parent;
    private final Map<String, Limit> byMethod;
    private final Limit otherClientCalls;
    private final Limit otherPeerCalls;
    private final RequestPool parsedObjects;

    public RequestLimits(long heapBytes, ParentBudget parent) {
        this.heapBytes = heapBytes;
        this.parent = parent;
        RequestPool commands = clientsPool("large requests", heapBytes / 64);
        Limit job = new Limit(MAX_COMMAND_BYTES, 0, clientsPool("large job texts", heapBytes / 32));
        // These small requests each make a call to every node, and a map's replies are long.
        RequestPool surveys = clientsPool("surveys of the federation", heapBytes / 32);
        Limit reshaping = new Limit(MIB, MIB / 2, clientsPool("widenings and splits", heapBytes / 32));
        // Apart from the calls for jobs, which hold their requests for as long as a client leaves its result unread.
        Limit maintenance =
                new Limit(NodeConnection.MAX_MESSAGE_BYTES, 0, peersPool("requests for maintenance", heapBytes / 16));
        byMethod = Map.ofEntries(
                entry(ClientsGrpc.getStatusMethod(), new Limit(MIB, MIB / 2, surveys)),
                entry(ClientsGrpc.getChangeMembersMethod(), new Limit(MIB, MIB / 2, surveys)),
                entry(ClientsGrpc.getRecoverMethod(), new Limit(MIB, MIB / 2, surveys)),
                entry(ClientsGrpc.getShowMapMethod(), new Limit(MIB, 4 * MIB, surveys)),
                entry(ClientsGrpc.getAlterDatasetMethod(), reshaping),
                entry(ClientsGrpc.getSplitTilesMethod(), reshaping),
                entry(
                        PeersGrpc.getRelayMethod(),
                        parcels(NodeConnection.MAX_MESSAGE_BYTES, peersPool("parcels", heapBytes / 8))),
                entry(
                        PeersGrpc.getStoreMethod(),
                        parcels(
                                NodeConnection.MAX_MESSAGE_BYTES,
                                new RequestPool(
                                        "parcels",
                                        heapBytes / 32,
                                        maxWaiting(),
                                        parent,
                                        Role.WORKER,
                                        /* copies= */ 2))),
                entry(PeersGrpc.getCopyMethod(), maintenance),
                entry(PeersGrpc.getExtractMethod(), maintenance),
                entry(PeersGrpc.getGiveReceiptsMethod(), maintenance),
                entry(PeersGrpc.getProveCompletenessMethod(), maintenance),
                entry(PeersGrpc.getBackfillMethod(), maintenance),
                entry(PeersGrpc.getBuildCompactedMethod(), maintenance),
                entry(ClientsGrpc.getIngestMethod(), new Limit(8 * MIB, 0, clientsPool("cells", heapBytes / 16))),
                entry(ClientsGrpc.getCreateDatasetMethod(), new Limit(8 * MIB, 0, commands)),
                entry(ClientsGrpc.getExplainMethod(), job),
                entry(ClientsGrpc.getSubmitMethod(), job),
                entry(ClientsGrpc.getFetchMethod(), job),
                entry(ClientsGrpc.getPingMethod(), new Limit(1 << 10, 0, commands)));
        otherClientCalls = new Limit(MIB, 0, commands);
        otherPeerCalls =
                new Limit(NodeConnection.MAX_MESSAGE_BYTES, 0, peersPool("requests of other nodes", heapBytes / 16));
        parsedObjects = new RequestPool(
                "requests with long lists", heapBytes / 32, maxWaiting(), parent, Role.HOLDER, /* copies= */ 1);
    }

    /** A client's request is on the heap as it came, and as it is parsed or passed on. */
    private RequestPool clientsPool(String contents, long bytes) {
        return new RequestPool(contents, bytes, maxWaiting(), parent, Role.HOLDER, /* copies= */ 2);
    }

    private RequestPool peersPool(String contents, long bytes) {
        return new RequestPool(contents, bytes, /* maxWaiting= */ 0, parent, Role.WORKER, /* copies= */ 1);
    }

    private int maxWaiting() {
        return maxCalls() / 2;
    }

    private static Map.Entry<String, Limit> entry(MethodDescriptor<?, ?> method, Limit limit) {
        return Map.entry(method.getFullMethodName(), limit);
    }

    private static Limit parcels(int maxBytes, RequestPool pool) {
        return new Limit(maxBytes, 256 << 10, pool);
    }

    public Limit of(String fullMethodName) {
        return byMethod.getOrDefault(
                fullMethodName,
                fullMethodName.startsWith(ClientsGrpc.SERVICE_NAME) ? otherClientCalls : otherPeerCalls);
    }

    /** For what {@link ParsedSize} estimates. It is the last pool that a client's request waits for. */
    RequestPool parsedObjects() {
        return parsedObjects;
    }

    long maxParsedBytes() {
        return heapBytes / 8;
    }

    /** Of all clients together, pings aside. */
    int maxCalls() {
        return (int) (heapBytes / HEAP_BYTES_A_CALL);
    }
}
