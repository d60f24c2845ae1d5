package org.trixel.node.rpc.admission;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.node.scheduler.memory.ParentBudget.Role;
import org.trixel.protocol.ParsedSize;
import org.trixel.protocol.rpc.NodeConnection;

/**
 * The table of the largest request of each {@link RequestClass}, and of the {@link RequestPool} that counts them.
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
    private final Function<String, RequestClass> classOfMethod;
    private final Map<RequestClass, Limit> byClass = new EnumMap<>(RequestClass.class);
    private final RequestPool parsedObjects;

    /** @param classOfMethod by the method's full name */
    public RequestLimits(long heapBytes, ParentBudget parent, Function<String, RequestClass> classOfMethod) {
        this.heapBytes = heapBytes;
        this.parent = parent;
        this.classOfMethod = classOfMethod;
        RequestPool commands = clientsPool("large requests", heapBytes / 64);
        RequestPool surveys = clientsPool("surveys of the federation", heapBytes / 32);
        for (RequestClass kind : RequestClass.values()) {
            byClass.put(kind, newLimit(kind, commands, surveys));
        }
        parsedObjects = new RequestPool(
                "requests with long lists", heapBytes / 32, maxWaiting(), parent, Role.HOLDER, /* copies= */ 1);
    }

    private Limit newLimit(RequestClass kind, RequestPool commands, RequestPool surveys) {
        return switch (kind) {
            case PING -> new Limit(1 << 10, 0, commands);
            case COMMAND -> new Limit(MIB, 0, commands);
            case LARGE_COMMAND -> new Limit(8 * MIB, 0, commands);
            case SURVEY -> new Limit(MIB, MIB / 2, surveys);
            case LARGE_SURVEY -> new Limit(MIB, 4 * MIB, surveys);
            case RESHAPING -> new Limit(MIB, MIB / 2, clientsPool("widenings and splits", heapBytes / 32));
            case JOB -> new Limit(MAX_COMMAND_BYTES, 0, clientsPool("large job texts", heapBytes / 32));
            case CELLS -> new Limit(8 * MIB, 0, clientsPool("cells", heapBytes / 16));
            case RELAYED_PARCEL -> parcels(peersPool("parcels", heapBytes / 8));
            case STORED_PARCEL ->
                parcels(new RequestPool("parcels", heapBytes / 32, maxWaiting(), parent, Role.WORKER, /* copies= */ 2));
            // Apart from the calls for jobs, which hold their requests while a client leaves its result unread.
            case MAINTENANCE ->
                new Limit(NodeConnection.MAX_MESSAGE_BYTES, 0, peersPool("requests for maintenance", heapBytes / 16));
            case PEER_CALL ->
                new Limit(NodeConnection.MAX_MESSAGE_BYTES, 0, peersPool("requests of other nodes", heapBytes / 16));
        };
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

    private static Limit parcels(RequestPool pool) {
        return new Limit(NodeConnection.MAX_MESSAGE_BYTES, 256 << 10, pool);
    }

    public Limit of(String fullMethodName) {
        return Objects.requireNonNull(byClass.get(classOfMethod.apply(fullMethodName)));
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
