package org.trixel.catalog;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.trixel.catalog.placement.VoterSeat;

/** Runs code inside one seat's Ratis, at a point that Ratis offers to tests, until it is closed. */
final class RatisHook implements AutoCloseable {
    /** Its arguments are the previous entry's place and the request. */
    static final String APPENDING = "RaftServerImpl.appendEntries";

    /** Once the entries, if there are any, are queued for the disk. */
    static final String APPENDED = "RaftServerImpl.appendEntries.logComplete";

    static final String ASKED_TO_VOTE = "RaftServerImpl.requestVote";

    /** On a leader, in the thread that serves one follower. Its argument is the request. */
    static final String SENDING = GrpcServicesImpl.GRPC_SEND_SERVER_REQUEST;

    /** The first thing that a leader asks of a newcomer. */
    static final String INSTALLING = "RaftServerImpl.installSnapshot";

    static final String STARTED = "RaftServerImpl.startComplete";
    /** Before the thread that writes the log takes its first task. Its argument is the queue of those. */
    static final String WRITER_STARTING = "SegmentedRaftLogWorker.runWorker";

    /** Ratis keeps one hook for each point in the whole process, and tests run side by side. */
    private static final Map<String, Consumer<Object[]>> HOOKS = new ConcurrentHashMap<>();

    static {
        for (String point :
                List.of(APPENDING, APPENDED, ASKED_TO_VOTE, INSTALLING, SENDING, STARTED, WRITER_STARTING)) {
            CodeInjectionForTesting.put(point, (seat, _, arguments) -> {
                HOOKS.getOrDefault(point + seat, _ -> {}).accept(arguments);
                return true;
            });
        }
    }

    private final String key;

    RatisHook(String point, VoterSeat seat, Consumer<Object[]> code) {
        this.key = point + seat.id();
        HOOKS.put(key, code);
    }

    @Override
    public void close() {
        HOOKS.remove(key);
    }
}
