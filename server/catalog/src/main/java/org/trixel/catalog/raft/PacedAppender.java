package org.trixel.catalog.raft;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.raft.workarounds.ConfirmedVotes;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * The leader's sender of log entries to one voter, with Nagle's algorithm while the leader is starved of processor
 * time: as long as an append is unanswered, later entries wait, and then share one message. A leader's cost is in
 * messages, not entries. Ratis sends each voter two for each write, and more heartbeats the later their answers come,
 * so without this a leader that falls behind stays behind. Its thread is woken only when there is something to send.
 */
final class PacedAppender extends GrpcLogAppender {
    private static final TimeDuration READINESS_POLL = TimeDuration.valueOf(10, TimeUnit.MILLISECONDS);

    /** Ratis's own loses a signal that comes just before the wait, and counts on more to follow. */
    private static final class LastingSignal extends AwaitForSignal {
        private final Semaphore signals = new Semaphore(0);

        LastingSignal() {
            super("appender");
        }

        @Override
        public boolean await(long time, TimeUnit unit) throws InterruptedException {
            boolean isSignalled = signals.tryAcquire(time, unit);
            signals.drainPermits();
            return isSignalled;
        }

        @Override
        public void signal() {
            signals.release();
        }
    }

    private final LocalHealth health;
    private final AwaitForSignal signal = new LastingSignal();

    PacedAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower, LocalHealth health) {
        super(server, state, follower);
        this.health = health;
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        return ConfirmedVotes.transportOf(getServer().getRaftServer());
    }

    @Override
    public AwaitForSignal getEventAwaitForSignal() {
        return signal;
    }

    /** Ratis calls this for every voter whenever any voter answers: some 300 times for a write. */
    @Override
    public void notifyLogAppender() {
        if (isRunning() && shouldSendAppendEntries()) {
            super.notifyLogAppender();
        }
    }

    @Override
    public boolean hasAppendEntries() {
        return super.hasAppendEntries() && !holdsBack();
    }

    /** Ratis also asks for one when it has no entries to send, and takes null for an answer. */
    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
            throws RaftLogIOException {
        AppendEntriesRequestProto request = nextRequest(callId, heartbeat);
        if (request != null) {
            // Its commit index counts this leader's own copy of the entries.
            ((RatisStateMachine) getServer().getStateMachine()).promises().recordSynced();
        }
        return request;
    }

    private @Nullable AppendEntriesRequestProto nextRequest(long callId, boolean heartbeat) throws RaftLogIOException {
        if (!heartbeat && !holdsBack()) {
            return super.newAppendEntriesRequest(callId, false);
        }
        // Ratis would send a voter whose window is full a heartbeat in place of each entry.
        return getHeartbeatWaitTimeMs() <= 0 ? super.newAppendEntriesRequest(callId, true) : null;
    }

    /** Ratis would double the rate of heartbeats while one is unanswered, though TCP loses none. */
    @Override
    public long getHeartbeatWaitTimeMs() {
        long periodMillis = getServer().properties().minRpcTimeoutMs() / 2;
        long sinceLastMillis = getFollower().getLastHeartbeatSendTime().elapsedTimeMs();
        return Math.max(super.getHeartbeatWaitTimeMs(), periodMillis - sinceLastMillis);
    }

    /** Ratis polls a connection that is not ready at this rate: by default, 1,000 times a second for a frozen voter. */
    @Override
    protected TimeDuration getWaitTimeMin() {
        return READINESS_POLL;
    }

    private boolean holdsBack() {
        return health.isStarved() && hasPendingDataRequests();
    }
}
